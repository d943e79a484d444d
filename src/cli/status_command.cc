#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/check.h"
#include "cli/commands.h"
#include "cli/operator_runner.h"
#include "operator/status_format.h"
#include "registry/permission_probe.h"

namespace walwitness {
namespace {

struct StatusOptions {
  RuntimeOptions runtime;
  OperatorOptions commands;
  std::vector<std::string> streams;
  bool needs_problem = false;
  bool is_check = false;
  bool is_json = false;
  bool is_watching = false;
  Duration interval = std::chrono::seconds(1);
};

Status print_status(const ClusterStatus& full_status, const StatusOptions& options) {
  ASSIGN_OR_RETURN(const ClusterStatus status,
                   filter_status(full_status, options.streams, options.needs_problem));
  const bool must_clear_screen = options.is_watching && !options.is_json && isatty(STDOUT_FILENO);
  const std::string text = (must_clear_screen ? "\033[H\033[2J" : "") +
                           (options.is_json ? format_status_json : format_status_table)(status);
  if (std::fputs(text.c_str(), stdout) < 0 || std::fflush(stdout) != 0) {
    return make_error(ErrorCode::kIoError, "cannot write to standard output");
  }
  if (options.is_check && !status.registry.rollback_reason.empty()) {
    return make_error(ErrorCode::kDataLoss, "etcd has lost writes");
  }
  const size_t problem_count = std::ranges::count_if(status.streams, has_problem);
  if (!options.is_check) return {};
  if (problem_count > 0)
    return make_error(ErrorCode::kUnavailable, "streams with a problem: {}", problem_count);
  for (const HostSummary& host : status.hosts) {
    if (host.orphans.empty()) continue;
    return make_error(ErrorCode::kUnavailable, "the deleted stream {} has orphaned log",
                      host.orphans.front().stream);
  }
  return {};
}

Status run_status(StatusOptions options) {
  ASSIGN_OR_RETURN(const auto runtime, Runtime::create(options.runtime));
  ASSIGN_OR_RETURN(Registry* const registry, runtime->get_registry());
  options.commands.reconfiguration.driver_factories = get_driver_factories(*registry);
  const auto commands = create_operator(runtime->get_loop(), *registry, options.commands);
  std::optional<etcd::PermissionProbe> probe;
  if (runtime->get_tls_context() && !options.runtime.is_insecure) {
    probe.emplace(runtime->get_loop(), options.runtime.etcd_urls, options.runtime.tls,
                  options.commands.status_timeout,
                  [](const std::string& message) { fmt::print(stderr, "{}\n", message); });
  }
  std::unique_ptr<Timer> timer;
  const auto on_status = [&](const Result<ClusterStatus>& status) {
    const Status printed = status ? print_status(*status, options) : make_error(status.error());
    if (!options.is_watching || (status && !printed)) {
      const Task stop = [&runtime, printed] { runtime->stop(printed); };
      return probe ? probe->wait_until_done(stop) : stop();
    }
    if (!status) fmt::print(stderr, "{}\n", status.error());
    timer->start(options.interval);
  };
  timer = runtime->get_loop().create_timer([&] { commands->get_status(on_status); });
  timer->start({});
  return runtime->run([&] {
    runtime->stop(options.is_watching ? Status{}
                                      : make_error(ErrorCode::kUnavailable, "interrupted"));
  });
}

}  // namespace

void add_status_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand("status", "Show the streams, replicas and log hosts");
  auto options = std::make_shared<StatusOptions>();
  add_runtime_options(command, options->runtime);
  command.add_flag("--json", options->is_json, "Print one line of JSON");
  command.add_option("STREAM", options->streams, "Show only these streams");
  command.add_flag(
      "--problems", options->needs_problem,
      "Show only streams that do not serve, are throttled or unprotected, or have a missing or "
      "distant witness, a replica that is not promotable or does not catch up, a node that needs a "
      "restart, an error of the WAL archive or the object store, or orphaned log");
  CLI::Option* check = command.add_flag(
      "--check", options->is_check,
      "Exit with status 1 if a stream has such a problem, or etcd has lost writes");
  command.add_flag("--watch", options->is_watching, "Repeat until interrupted")->excludes(check);
  add_duration_option(command, "--interval", options->interval, "Delay between repetitions");
  add_duration_option(command, "--timeout", options->commands.status_timeout,
                      "How long to wait for each node");
  options->commands.on_progress = [](const std::string& message) {
    fmt::print(stderr, "{}\n", replace_control_characters(message));
  };
  set_action(command, [options] { return run_status(*options); });
}

}  // namespace walwitness
