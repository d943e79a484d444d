#include <cstdlib>

#include "base/check.h"
#include "base/logging.h"
#include "cli/commands.h"
#include "cli/node_options.h"
#include "postgres_agent/node_supervisor.h"
#include "postgres_agent/role_server.h"
#include "program/runtime.h"

namespace walwitness {
namespace {

struct AgentOptions {
  RuntimeOptions runtime;
  postgres::RejoinRequest node;
  std::string http_address;
};

Status run_agent(const AgentOptions& options) {
  RETURN_IF_ERROR(validate_name("stream", options.node.stream));
  RETURN_IF_ERROR(validate_name("node", options.node.node));
  const postgres::DataDirectory directory = postgres::make_data_directory(options.node);
  RETURN_IF_ERROR(directory.check_owner());
  // A repair blocks, so it has its own loop and thread.
  ASSIGN_OR_RETURN(const auto repair_runtime, Runtime::create(options.runtime));
  RETURN_IF_ERROR(repair_runtime->check_certificate_name(options.node.node, options.node.stream));
  ASSIGN_OR_RETURN(Registry* const registry, repair_runtime->get_registry());
  ASSIGN_OR_RETURN(const auto runtime, Runtime::create(RuntimeOptions{}));
  postgres::RoleServer server(runtime->get_loop(), directory.get_path());
  if (!options.http_address.empty()) RETURN_IF_ERROR(server.listen(options.http_address));
  log_info("the agent of node {} of stream {} has started", options.node.node, options.node.stream);

  std::thread([&] {
    const OperatorOptions operator_options{
        .on_progress = [](const std::string& message) { log_info("{}", message); }};
    postgres::ClusterClient client(dynamic_cast<SystemLoop&>(repair_runtime->get_loop()), *registry,
                                   operator_options);
    postgres::NodeSupervisor supervisor(client, options.node, server.get_primary_time());
    for (;;) supervisor.supervise_node();
  }).detach();
  // A repair may be interrupted at any step, and its programs end with this process.
  std::_Exit(runtime->run() ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

void add_agent_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "agent", "Keep the node on this machine running, and answer a load balancer's checks");
  auto options = std::make_shared<AgentOptions>();
  add_config_option(command);
  command.add_option("--stream", options->node.stream, "Name of the stream")->required();
  command.add_option("--name", options->node.node, "Name of the node")->required();
  command.add_option("--http-listen", options->http_address,
                     "HOST:PORT for /primary, /replica and /health, without TLS");
  add_node_options(command, options->node);
  add_runtime_options(command, options->runtime);
  set_action(command, [options] { return run_agent(*options); });
}

}  // namespace walwitness
