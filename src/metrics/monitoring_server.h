#pragma once

#include <map>

#include "metrics/metric_writer.h"
#include "walwitness/event_loop.h"
#include "walwitness/lifetime.h"

namespace walwitness {

/// What a process reports. Callbacks run on the server's loop.
struct MonitoringSource {
  std::function<void(Callback<MetricWriter>)> collect_metrics;
  /// An error says why the process cannot do its job now.
  std::function<void(Callback<void>)> check_readiness;
};

/// Answers GET /metrics, /healthz and /readyz, one HTTP request per connection. It listens on the
/// loop's network, so it has the TLS rules and the certificate reload of every other listener.
class MonitoringServer {
 public:
  static constexpr size_t kMaxConnectionCount = 256;
  static constexpr size_t kMaxRequestBytes = 8 * kKiB;
  /// Covers the handshake, the request and the response.
  static constexpr Duration kConnectionTimeout = std::chrono::seconds(10);

  MonitoringServer(EventLoop& loop, MonitoringSource source)
      : loop_(loop), source_(std::move(source)) {}

  Status listen(const std::string& address);
  std::string get_address() const { return listener_->get_address(); }

 private:
  struct Client {
    std::unique_ptr<Connection> connection;
    std::unique_ptr<Timer> timer;
    std::string request;
    bool is_request_complete = false;
  };

  void accept_connection(std::unique_ptr<Connection> connection);
  void receive_data(uint64_t client_id, std::string_view data);
  void handle_request(uint64_t client_id);
  void send_response(uint64_t client_id, std::string_view status, std::string body);
  void send_result(uint64_t client_id, Result<std::string> body);

  EventLoop& loop_;
  MonitoringSource source_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, Client> clients_;
  uint64_t last_client_id_ = 0;
  Lifetime lifetime_;
};

/// Returns the path in the first line of `request`, without the query, or nullopt unless the line
/// is an HTTP/1 GET request.
std::optional<std::string_view> parse_request_path(std::string_view request);

}  // namespace walwitness
