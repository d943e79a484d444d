#pragma once

#include <curl/curl.h>

#include <map>
#include <mutex>
#include <thread>

#include "walwitness/event_loop.h"
#include "walwitness/lifetime.h"

namespace walwitness::etcd {

struct HttpRequest {
  std::string url;
  std::string body;
  Duration connect_timeout{};
  /// 0 means none.
  Duration timeout{};
  /// If false, the request is sent at most once.
  bool is_idempotent = true;
  /// Value of the Authorization header, if not empty.
  std::string token;
};

struct HttpResponse {
  /// Set if no complete response arrived: kTimeout, kUnavailable or kLimitExceeded.
  std::optional<Error> error;
  /// False only if no byte of the request left this process.
  bool was_sent = false;
  long status = 0;
  std::string body;
};

/// Makes concurrent POST requests on one background thread. Methods and handlers run on the loop's
/// thread, and a handler may cancel its request or destroy the client. With TLS, up to 96
/// requests to one server share a connection of HTTP/2, so that a burst needs few handshakes. Each
/// stream of lines has a connection of its own.
class HttpClient {
 public:
  using RequestId = uint64_t;
  struct Handlers {
    /// Optional. Receives each complete line of the body, which on_done then omits.
    std::function<void(const std::string& line)> on_line;
    std::function<void(HttpResponse response)> on_done;
  };

  /// The files of `tls` are read again for every connection.
  HttpClient(EventLoop& loop, std::optional<TlsFiles> tls);
  ~HttpClient();

  /// Never returns 0.
  RequestId start_request(HttpRequest request, Handlers handlers);
  /// Has no effect on a finished request.
  void cancel_request(RequestId request_id);

 private:
  struct Transfer;
  /// Each transfer holds a reference to its pool.
  using ConnectionPools = std::vector<std::shared_ptr<CURLSH>>;

  /// Runs `command` on the background thread, as do all methods below it.
  void post_command(Task command);
  void run_transfers(const std::stop_token& stop_token);
  void add_transfer(RequestId request_id, HttpRequest request, bool is_streaming);
  std::shared_ptr<CURLSH> choose_connection_pool(const std::string& url);
  void set_connection_options(Transfer& transfer);
  bool receive_body(Transfer& transfer, std::string_view data);
  void finish_transfer(CURL* handle, CURLcode result);

  EventLoop& loop_;
  const std::optional<TlsFiles> tls_;
  std::map<RequestId, std::shared_ptr<Handlers>> handlers_;
  RequestId last_request_id_ = 0;

  std::mutex mutex_;
  std::vector<Task> commands_;

  CURLM* multi_ = nullptr;
  std::map<RequestId, std::unique_ptr<Transfer>> transfers_;
  /// By HOST:PORT. A server's pools are replaced when a request fails on one of their connections:
  /// they may be silently dead, or lead through a load balancer to the member that failed.
  std::map<std::string, ConnectionPools> connection_pools_;

  Lifetime lifetime_;
  std::jthread thread_;
};

/// Checks that `url` is http:// or https://, followed by a host and an optional port.
Status validate_url(const std::string& url);
bool are_all_https(const std::vector<std::string>& urls);

}  // namespace walwitness::etcd
