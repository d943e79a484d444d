#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/monitoring.h"
#include "cli/operator_runner.h"
#include "io/socket_address.h"
#include "metrics/sources.h"
#include "protocol/colocation.h"
#include "registry/feature_level.h"
#include "registry/member_monitor.h"

namespace walwitness {
namespace {

/// A healthy primary can be silent for one keepalive interval.
constexpr Duration kMinFailureTimeout = 2 * kKeepaliveInterval;
constexpr Duration kMaxFailureTimeout = std::chrono::minutes(10);

struct ControllerCommandOptions {
  ServerOptions server;
  ControllerOptions controller;
  std::string metrics_address;
  std::vector<std::string> etcd_failure_domains;
  bool is_auto_failover_disabled = false;
};

/// See ControllerRecord::machine_names.
std::vector<std::string> list_machine_names(const std::vector<std::string>& etcd_urls) {
  std::vector<std::string> names = list_interface_hosts();
  names.push_back(get_local_host_name());
  std::set<std::string> etcd_hosts;
  for (const std::string& url : etcd_urls) {
    const std::string address = etcd::get_url_address(url);
    etcd_hosts.insert(address.substr(0, address.rfind(':')));
  }
  if (etcd_hosts.size() == 1) names.push_back(*etcd_hosts.begin());
  return names;
}

/// Parses entries of the form HOST[:PORT]=ZONE/DOMAIN.
Result<std::map<std::string, std::string>> parse_etcd_failure_domains(
    const std::vector<std::string>& entries) {
  std::map<std::string, std::string> domains;
  for (const std::string& entry : entries) {
    const size_t host_end = entry.find('=');
    const std::string host = entry.substr(0, host_end);
    const std::string domain = host_end == std::string::npos ? "" : entry.substr(host_end + 1);
    if (host.empty() || host.find('/') != std::string::npos || domain.empty() ||
        !validate_failure_domain(domain)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--etcd-failure-domain '{}' must be HOST[:PORT]=ZONE/DOMAIN", entry);
    }
    if (!domains.emplace(host, domain).second) {
      return make_error(ErrorCode::kInvalidArgument, "--etcd-failure-domain names {} twice", host);
    }
  }
  return domains;
}

Status run_controller(ControllerCommandOptions options) {
  const BackgroundLogging logging;
  const Duration timeout = options.controller.failure_timeout;
  if (timeout < kMinFailureTimeout || timeout > kMaxFailureTimeout) {
    return make_error(ErrorCode::kInvalidArgument, "--failure-timeout {} is outside {} to {}",
                      format_duration(timeout), format_duration(kMinFailureTimeout),
                      format_duration(kMaxFailureTimeout));
  }
  options.controller.name = options.server.name;
  options.controller.machine_names = list_machine_names(options.server.etcd_urls);
  options.controller.failure_domain =
      qualify_failure_domain(options.server.zone, options.server.failure_domain);
  ASSIGN_OR_RETURN(options.controller.registry_failure_domains,
                   parse_etcd_failure_domains(options.etcd_failure_domains));
  options.controller.is_auto_failover_enabled = !options.is_auto_failover_disabled;
  ASSIGN_OR_RETURN(const auto runtime, Runtime::create(options.server));
  ASSIGN_OR_RETURN(Registry* const registry, runtime->get_registry());
  options.controller.reconfiguration.driver_factories = get_driver_factories(*registry);
  check_leader_release(*registry, [&](const Status& status) { runtime->stop(status); });
  const auto controller = create_controller(runtime->get_loop(), *registry, options.controller);
  ASSIGN_OR_RETURN(const auto monitoring,
                   start_monitoring(*runtime, options.server, options.metrics_address,
                                    create_controller_source(*controller, *registry)));
  log_info("controller {} started: failure_timeout={} auto_failover={}", options.server.name,
           format_duration(timeout), options.controller.is_auto_failover_enabled);
  return runtime->run([&] { controller->stop([&] { runtime->stop(); }); });
}

}  // namespace

void add_controller_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "controller", "Detect failures and reconfigure streams; run one in each region");
  auto options = std::make_shared<ControllerCommandOptions>();
  add_server_options(command, options->server);
  add_monitoring_option(command, options->metrics_address);
  command
      .add_option(
          "--etcd-failure-domain", options->etcd_failure_domains,
          "The failure domain of an etcd member whose machine has no other node; repeatable")
      ->type_name("HOST[:PORT]=ZONE/DOMAIN");
  command.add_flag("--no-auto-failover", options->is_auto_failover_disabled,
                   "Leave promotion and the replacement of log hosts to the operator");
  add_duration_option(command, "--failure-timeout", options->controller.failure_timeout,
                      "Silence after which a primary has failed; a log host gets a quarter more");
  set_action(command, [options] { return run_controller(*options); });
}

}  // namespace walwitness
