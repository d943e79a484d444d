#pragma once

#include <map>

#include "protocol/client_limits.h"
#include "walwitness/lifetime.h"

namespace walwitness {

inline constexpr std::string_view kHttpOk = "200 OK";
inline constexpr std::string_view kHttpForbidden = "403 Forbidden";
inline constexpr std::string_view kHttpNotFound = "404 Not Found";
inline constexpr std::string_view kHttpUnavailable = "503 Service Unavailable";

/// Answers one HTTP/1 GET, HEAD or OPTIONS request per connection, with plain text.
class HttpServer {
 public:
  static constexpr size_t kMaxConnectionCount = 256;
  static constexpr size_t kMaxRequestBytes = 8 * kKiB;
  /// Covers the handshake, the request and the response.
  static constexpr Duration kConnectionTimeout = std::chrono::seconds(10);

  /// Does nothing once the connection or the server is gone.
  using Reply = std::function<void(std::string_view status, std::string body)>;
  using Handler = std::function<void(const Connection&, std::string_view path, const Reply&)>;

  HttpServer(EventLoop& loop, Handler handler) : loop_(loop), handler_(std::move(handler)) {}

  Status listen(Network& network, const std::string& address);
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
  void remove_client(uint64_t client_id);

  EventLoop& loop_;
  Handler handler_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, Client> clients_;
  ClientMemory response_memory_{32 * kMiB};
  uint64_t last_client_id_ = 0;
  Lifetime lifetime_;
};

/// Returns the path in the first line of `request`, without the query, or nullopt unless the line
/// is a request that HttpServer answers.
std::optional<std::string_view> parse_request_path(std::string_view request);

}  // namespace walwitness
