#pragma once

#include <atomic>

#include "metrics/http_server.h"
#include "postgres_agent/role_probe.h"

namespace walwitness::postgres {

/// Answers a load balancer's health checks with 200 or 503, at the paths that Patroni uses. The
/// answers hold no data, so the listener has no TLS.
class RoleServer {
 public:
  RoleServer(EventLoop& loop, std::filesystem::path data_directory);

  Status listen(const std::string& address) {
    return server_.listen(loop_.get_plain_network(), address);
  }
  std::string get_address() const { return server_.get_address(); }
  /// When a request last found the server to be the primary. Any thread may read it.
  const std::atomic<TimePoint>& get_primary_time() const { return primary_time_; }

 private:
  void handle_request(std::string_view path, const HttpServer::Reply& reply);

  EventLoop& loop_;
  std::atomic<TimePoint> primary_time_{TimePoint::min()};
  RoleProbe probe_;
  HttpServer server_;
};

}  // namespace walwitness::postgres
