#include "metrics/monitoring_server.h"

#include "base/check.h"
#include "protocol/identity.h"

namespace walwitness {
namespace {

Status authorize_request(const Connection& connection, std::string_view path) {
  ASSIGN_OR_RETURN(const Identity identity, parse_identity(connection.get_peer_name()));
  return path == "/metrics" ? authorize_monitoring(identity) : Status();
}

void send_result(const HttpServer::Reply& reply, Result<std::string> body) {
  if (body) return reply(kHttpOk, std::move(*body));
  reply(kHttpUnavailable, body.error().message + "\n");
}

}  // namespace

MonitoringServer::MonitoringServer(EventLoop& loop, MonitoringSource source)
    : loop_(loop),
      source_(std::move(source)),
      server_(loop, std::bind_front(&MonitoringServer::handle_request, this)) {}

void MonitoringServer::handle_request(const Connection& connection, std::string_view path,
                                      const HttpServer::Reply& reply) const {
  if (const Status status = authorize_request(connection, path); !status) {
    return reply(kHttpForbidden, status.error().message + "\n");
  }
  if (path == "/healthz") return send_result(reply, "ok\n");
  if (path == "/readyz") {
    return source_.check_readiness([reply](const Status& status) {
      send_result(reply, status ? Result<std::string>("ready\n") : make_error(status.error()));
    });
  }
  if (path == "/metrics") {
    return source_.collect_metrics([reply](const Result<MetricWriter>& metrics) {
      if (!metrics) return send_result(reply, make_error(metrics.error()));
      send_result(reply, metrics->get_text());
    });
  }
  reply(kHttpNotFound, "the paths are /metrics, /healthz and /readyz\n");
}

}  // namespace walwitness
