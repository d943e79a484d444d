#include "cli/monitoring.h"

#include "base/check.h"
#include "base/logging.h"
#include "io/tls_context.h"

namespace walwitness {

void add_monitoring_option(CLI::App& command, std::string& address) {
  command.add_option("--metrics-listen", address, "HOST:PORT for /metrics, /healthz and /readyz");
}

Result<std::unique_ptr<MonitoringServer>> start_monitoring(Runtime& runtime,
                                                           const ServerOptions& options,
                                                           const std::string& address,
                                                           MonitoringSource source) {
  if (address.empty()) return std::unique_ptr<MonitoringServer>();
  RETURN_IF_ERROR(check_listen_address(options, address));
  const auto add_process_metrics = [name = options.name, zone = options.zone,
                                    tls = runtime.get_tls_context()](MetricWriter& writer) {
    writer.add_gauge("node_info", "Always 1; the labels describe the process.", 1,
                     {{"name", name}, {"zone", zone}, {"version", WALWITNESS_VERSION}});
    if (!tls) return;
    writer.add_gauge("certificate_expiry_timestamp_seconds",
                     "Unix time at which the loaded certificate or its CA expires.",
                     tls->get_expiry_time());
  };
  source.collect_metrics = [add_process_metrics, collect_metrics = source.collect_metrics](
                               const Callback<MetricWriter>& on_done) {
    collect_metrics([add_process_metrics, on_done](Result<MetricWriter> writer) {
      if (writer) add_process_metrics(*writer);
      on_done(std::move(writer));
    });
  };
  auto server = std::make_unique<MonitoringServer>(runtime.get_loop(), std::move(source));
  RETURN_IF_ERROR(server->listen(address));
  log_info("metrics are on {}", server->get_address());
  return server;
}

}  // namespace walwitness
