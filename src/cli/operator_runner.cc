#include "cli/operator_runner.h"

#include <fmt/format.h>
#include <pwd.h>
#include <unistd.h>

#include "base/check.h"
#include "io/socket_address.h"
#include "io/tls_context.h"
#include "operator/status_format.h"
#include "postgres_control/commands/cluster_client.h"
#include "postgres_control/postgres_driver.h"

namespace walwitness {
namespace {

using RuntimeAction = std::function<Status(Runtime&, Registry&, const OperatorOptions&)>;

/// Returns the common name of the certificate, or USER@HOST without one.
std::string get_actor(const Runtime& runtime) {
  if (runtime.get_tls_context()) return runtime.get_tls_context()->pin_common_name();
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread runs yet.
  const passwd* user = getpwuid(getuid());
  return fmt::format("{}@{}", user ? user->pw_name : std::to_string(getuid()),
                     get_local_host_name());
}

void set_runtime_action(CLI::App& command, RuntimeAction action) {
  auto runtime_options = std::make_shared<RuntimeOptions>();
  auto options = std::make_shared<OperatorOptions>();
  add_runtime_options(command, *runtime_options);
  add_duration_option(command, "--retry-timeout", options->retry_timeout,
                      "How long to retry after conflicts and unreachable nodes");
  options->on_progress = [](const std::string& message) {
    fmt::print(stderr, "{}\n", replace_control_characters(message));
  };
  set_action(command, [runtime_options, options, action = std::move(action)]() -> Status {
    ASSIGN_OR_RETURN(const auto runtime, Runtime::create(*runtime_options));
    ASSIGN_OR_RETURN(Registry* const registry, runtime->get_registry());
    options->reconfiguration.driver_factories = get_driver_factories(*registry);
    options->reconfiguration.actor = get_actor(*runtime);
    return action(*runtime, *registry, *options);
  });
}

}  // namespace

DriverFactories get_driver_factories(Registry& registry) {
  return {{DatabaseKind::kPostgres, [&registry](EventLoop& loop) {
             return postgres::create_postgres_driver(loop, registry);
           }}};
}

void set_operator_action(CLI::App& command, OperatorAction action) {
  set_runtime_action(command, [action = std::move(action)](Runtime& runtime, Registry& registry,
                                                           const OperatorOptions& options) {
    const auto commands = create_operator(runtime.get_loop(), registry, options);
    action(*commands, [&](const Status& status) { runtime.stop(status); });
    return runtime.run([&] {
      runtime.stop(make_error(
          ErrorCode::kUnavailable,
          "interrupted; a resync continues, and a controller finishes any term that was claimed"));
    });
  });
}

void set_blocking_action(CLI::App& command,
                         std::function<Status(postgres::ClusterClient&)> action) {
  set_runtime_action(command, [action = std::move(action)](Runtime& runtime, Registry& registry,
                                                           const OperatorOptions& options) {
    postgres::ClusterClient client(dynamic_cast<SystemLoop&>(runtime.get_loop()), registry,
                                   options);
    return action(client);
  });
}

Callback<Configuration> print_configuration(Callback<void> on_done) {
  return [on_done = std::move(on_done)](const Result<Configuration>& active) {
    if (!active) return on_done(make_error(active.error()));
    std::vector<std::string> replicas;
    for (const Member& replica : active->replicas) replicas.push_back(replica.name);
    std::string mirrors;
    for (const Member& mirror : active->mirrors) mirrors += " mirror=" + mirror.name;
    fmt::print("stream={} term={} primary={} log_host={} replicas={}{}\n", active->stream,
               active->term, active->primary.name, active->witness.name, fmt::join(replicas, ","),
               mirrors);
    on_done({});
  };
}

}  // namespace walwitness
