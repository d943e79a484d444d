#include "base/units.h"
#include "cli/commands.h"
#include "cli/operator_runner.h"
#include "postgres_control/commands/commands.h"

namespace walwitness {
namespace {

constexpr const char* kCapDescription =
    "Log that the host keeps for the slowest replica; 0 derives it from the host's capacity";
constexpr const char* kRequireReplicaFlags = "--require-replica,!--no-require-replica";
constexpr const char* kRequireReplicaDescription =
    "Whether commits wait while no replica is usable (default: they do)";

CLI::Option* add_witnesses_option(CLI::App& command, uint64_t& witness_count) {
  return command
      .add_option("--witnesses", witness_count,
                  "Log hosts per stream. With 2, a commit needs either one (default: 1)")
      ->check(CLI::Range(size_t{1}, kMaxWitnessCount));
}

void add_create_command(CLI::App& group) {
  CLI::App& command =
      *group.add_subcommand("create", "Create a stream, and wait until it is active");
  auto request = std::make_shared<CreateStreamRequest>();
  command.add_option("STREAM", request->stream, "Name of the stream")->required();
  command
      .add_option("--primary", request->primary, "Running database node with an empty directory")
      ->required();
  command.add_option("--replica", request->replicas, "Registered database node; repeatable")
      ->allow_extra_args(false);
  add_stream_options(command, *request);
  set_operator_action(command, [request](Operator& commands, Callback<void> on_done) {
    commands.create_stream(*request, print_configuration(std::move(on_done)));
  });
}

void add_set_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("set", "Change a stream's limits while it runs");
  auto values = std::make_shared<CreateStreamRequest>();
  command.add_option("STREAM", values->stream, "Name of the stream")->required();
  const CLI::Option* cap =
      add_size_option(command, "--cap", values->retention_cap_bytes, kCapDescription);
  const CLI::Option* require_replica =
      command.add_flag(kRequireReplicaFlags, values->require_replica, kRequireReplicaDescription);
  const CLI::Option* auto_failover =
      command.add_flag("--auto-failover,!--no-auto-failover")
          ->description("Whether controllers promote a replica (default: they do)");
  const CLI::Option* witnesses = add_witnesses_option(command, values->witness_count);
  const CLI::Option* parallel_flush = add_parallel_flush_flag(command, values->has_parallel_flush);
  set_operator_action(command, [=](Operator& commands, Callback<void> on_done) {
    if (cap->empty() && require_replica->empty() && auto_failover->empty() && witnesses->empty() &&
        parallel_flush->empty()) {
      return on_done(
          make_error(ErrorCode::kInvalidArgument,
                     "pass --cap, --witnesses, --[no-]require-replica, --[no-]auto-failover or "
                     "--[no-]parallel-flush"));
    }
    SetStreamRequest request{values->stream};
    if (!cap->empty()) request.retention_cap_bytes = values->retention_cap_bytes;
    if (!require_replica->empty()) request.require_replica = values->require_replica;
    if (!auto_failover->empty()) request.is_auto_failover_enabled = auto_failover->as<bool>();
    if (!witnesses->empty()) request.witness_count = values->witness_count;
    if (!parallel_flush->empty()) request.has_parallel_flush = values->has_parallel_flush;
    commands.set_stream(request, print_configuration(std::move(on_done)));
  });
}

void add_delete_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "delete", "Stop a stream and discard its log on the log hosts; databases keep their data");
  auto stream = std::make_shared<std::string>();
  command.add_option("STREAM", *stream, "Name of the stream")->required();
  auto force = std::make_shared<bool>();
  command.add_flag("--force", *force, "Detach PostgreSQL even if its primary is unreachable");
  set_blocking_action(command, [stream, force](postgres::ClusterClient& client) {
    return postgres::delete_stream(client, *stream, *force);
  });
}

void add_discard_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand(
      "discard-orphaned",
      "Delete the log that an override dropped from the history; it can hold acknowledged commits");
  auto stream = std::make_shared<std::string>();
  command.add_option("STREAM", *stream, "Name of the stream")->required();
  set_operator_action(command, [stream](Operator& commands, Callback<void> on_done) {
    commands.discard_orphaned_log(*stream, [stream, on_done](const Result<uint64_t>& byte_count) {
      if (!byte_count) return on_done(make_error(byte_count.error()));
      fmt::print("deleted {} of orphaned log of stream {}\n", format_size(*byte_count), *stream);
      on_done({});
    });
  });
}

std::shared_ptr<ReplicaRequest> add_replica_options(CLI::App& command, bool has_force_flag) {
  auto request = std::make_shared<ReplicaRequest>();
  command.add_option("STREAM", request->stream, "Name of the stream")->required();
  command.add_option("NODE", request->replica, "Name of the database node")->required();
  if (has_force_flag) {
    command.add_flag("--force", request->force, "Proceed even if no other replica is usable");
  }
  return request;
}

void add_set_replica_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("set", "Change how a failover chooses a node");
  const auto request = add_replica_options(command, false);
  auto priority = std::make_shared<int64_t>();
  command
      .add_option("--priority", *priority,
                  "Higher is preferred, and 0 is never promoted automatically (default: 1)")
      ->required()
      ->check(CLI::Range(int64_t{0}, int64_t{UINT32_MAX}));
  set_operator_action(command, [request, priority](Operator& commands, Callback<void> on_done) {
    commands.set_stream({.stream = request->stream,
                         .priorities = {{request->replica, static_cast<uint32_t>(*priority)}}},
                        print_configuration(std::move(on_done)));
  });
}

void add_resync_command(CLI::App& program) {
  CLI::App& command = *program.add_subcommand(
      "resync", "Replace a replica's state with a snapshot, and wait until it is current");
  const auto request = add_replica_options(command, true);
  const CLI::Option* no_wait =
      command.add_flag("--no-wait")
          ->description("Return once the replica has accepted the request");
  set_operator_action(command, [request, no_wait](Operator& commands, Callback<void> on_done) {
    commands.resync_replica(*request, [=, &commands](const Status& status) {
      if (!status || no_wait->as<bool>()) return on_done(status);
      commands.wait_for_replica(*request, on_done);
    });
  });
}

}  // namespace

// A commit then waits for the slower of the two disks, and not for both in turn, which gives about
// 1.5 times the commits/s of a closed loop. It is off by default, because a primary that loses
// power and starts without an agent cannot stay the primary, and commits wait for a failover. Turn
// it on where flushes dominate a commit's latency and every node has an agent. See
// journal/parallel-flush.md.
CLI::Option* add_parallel_flush_flag(CLI::App& command, bool& has_parallel_flush) {
  return command.add_flag(
      "--parallel-flush,!--no-parallel-flush", has_parallel_flush,
      "Whether a PostgreSQL primary sends WAL during its own flush (default: it does not)");
}

void add_stream_options(CLI::App& command, CreateStreamRequest& request) {
  command.add_option("--log-host", request.log_host,
                     "Default: the least loaded host in the primary's zone");
  add_witnesses_option(command, request.witness_count);
  add_size_option(command, "--cap", request.retention_cap_bytes, kCapDescription);
  command.add_flag(kRequireReplicaFlags, request.require_replica, kRequireReplicaDescription);
}

void add_stream_commands(CLI::App& program) {
  CLI::App& group = *program.add_subcommand("stream", "Create, change and delete streams");
  group.require_subcommand(1);
  add_create_command(group);
  add_set_command(group);
  add_delete_command(group);
  add_discard_command(group);
}

void add_replica_commands(CLI::App& program) {
  CLI::App& group =
      *program.add_subcommand("replica", "Add, change and remove a stream's replicas");
  group.require_subcommand(1);
  CLI::App& add = *group.add_subcommand("add", "Add a registered node, which then catches up");
  set_operator_action(
      add, [request = add_replica_options(add, false)](Operator& commands, Callback<void> on_done) {
        commands.add_replica(*request, print_configuration(std::move(on_done)));
      });
  CLI::App& remove = *group.add_subcommand("remove", "Remove a replica and release its log");
  set_operator_action(remove, [request = add_replica_options(remove, true)](
                                  Operator& commands, Callback<void> on_done) {
    commands.remove_replica(*request, print_configuration(std::move(on_done)));
  });
  CLI::App& wait = *group.add_subcommand("wait", "Show a replica's progress until it is current");
  set_operator_action(wait, [request = add_replica_options(wait, false)](Operator& commands,
                                                                         Callback<void> on_done) {
    commands.wait_for_replica(*request, std::move(on_done));
  });
  add_set_replica_command(group);
  add_resync_command(program);
}

}  // namespace walwitness
