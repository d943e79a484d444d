#pragma once

#include "metrics/http_server.h"
#include "metrics/metric_writer.h"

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
  MonitoringServer(EventLoop& loop, MonitoringSource source);

  Status listen(const std::string& address) { return server_.listen(loop_.get_network(), address); }
  std::string get_address() const { return server_.get_address(); }

 private:
  void handle_request(const Connection& connection, std::string_view path,
                      const HttpServer::Reply& reply) const;

  EventLoop& loop_;
  MonitoringSource source_;
  HttpServer server_;
};

}  // namespace walwitness
