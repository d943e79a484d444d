#include "base/check.h"
#include "base/logging.h"
#include "base/units.h"
#include "kv/server.h"
#include "program/runtime.h"
#include "replication/record_format.h"

namespace walwitness {
namespace {

/// A smaller limit could leave no memory for one connection and its reply.
constexpr uint64_t kMinClientMemoryBytes = 64 * kKiB;

struct ProgramOptions {
  ServerOptions process;
  kv::ServerOptions server;
};

Status run_server(ProgramOptions options) {
  const BackgroundLogging logging;
  DatabaseNodeOptions& node = options.server.node;
  node.name = options.process.name;
  node.zone = options.process.zone;
  node.failure_domain = options.process.failure_domain;
  RETURN_IF_ERROR(check_listen_address(options.process, options.server.listen_address));
  RETURN_IF_ERROR(check_listen_address(options.process, node.listen_address));
  RETURN_IF_ERROR(
      check_advertised_address(options.process, node.listen_address, node.advertise_address));
  node.client_address = derive_advertised_address(
      options.server.listen_address, node.client_address,
      node.advertise_address.empty() ? node.listen_address : node.advertise_address);
  if (options.server.client_memory_bytes < kMinClientMemoryBytes) {
    return make_error(ErrorCode::kInvalidArgument, "--client-memory must be at least {}",
                      format_size(kMinClientMemoryBytes));
  }
  ASSIGN_OR_RETURN(const auto runtime, Runtime::create(options.process));
  RETURN_IF_ERROR(runtime->check_certificate_name(node.name, node.stream));
  ASSIGN_OR_RETURN(Registry * registry, runtime->get_registry());
  ASSIGN_OR_RETURN(const auto server,
                   kv::Server::open(runtime->get_loop(), *registry, options.server,
                                    [&](const Error& error) { runtime->stop(make_error(error)); }));
  log_info("node {} of stream {} accepts clients on {}", node.name, node.stream,
           server->get_address());
  return runtime->run();
}

void add_options(CLI::App& program) {
  auto options = std::make_shared<ProgramOptions>();
  DatabaseNodeOptions& node = options->server.node;
  add_server_options(program, options->process);
  program.add_option("--stream", node.stream, "Stream that holds this database's log")->required();
  program
      .add_option("--data-directory", node.data_directory, "Directory of the log and checkpoints")
      ->required();
  program.add_option("--listen", options->server.listen_address, "HOST:PORT for Redis clients")
      ->capture_default_str();
  program.add_option("--peer-listen", node.listen_address, "HOST:PORT for other nodes")
      ->capture_default_str();
  add_advertise_option(program, "--advertise", node.advertise_address,
                       "HOST:PORT at which other nodes reach --peer-listen");
  add_advertise_option(program, "--advertise-client", node.client_address,
                       "HOST:PORT at which clients reach --listen");
  add_size_option(program, "--log-capacity", node.log_capacity_bytes,
                  "Disk space of the log (default: from the available space)");
  add_size_option(program, "--log-spare-size", node.log_spare_bytes,
                  "Log space that is kept written in advance");
  add_size_option(program, "--checkpoint-interval", node.checkpoint_interval_bytes,
                  "Least amount of log between checkpoints");
  add_choice_option<Compression>(
      program, "--compression", [&node](Compression choice) { node.writer.compression = choice; },
      get_compression_names(),
      "auto (default): LZ4 for the commits that arrive while others are in flight; zstd: the same "
      "with zstd; lz4: also for a lone commit");
  add_size_option(program, "--client-memory", options->server.client_memory_bytes,
                  "Memory for all clients' requests and replies; beyond it, the largest client is "
                  "disconnected");
  add_duration_option(
      program, "--busy-timeout", node.busy_timeout,
      "How long a primary may compute without answering before it counts as failed");
  add_duration_option(program, "--commit-timeout", options->server.commit_timeout,
                      "How long a request waits before it is answered with TIMEOUT. In a lasting "
                      "overload, writes are refused with OVERLOADED instead");
  add_duration_option(program, "--stall-timeout", node.stall_timeout,
                      "How long a primary's disk may block commits before it requests a failover");
  set_action(program, [options] { return run_server(*options); });
}

}  // namespace
}  // namespace walwitness

int main(int argument_count, char** arguments) {
  return walwitness::run_program(argument_count, arguments, "walkv",
                                 "A Redis-protocol store that commits through a witness",
                                 walwitness::add_options);
}
