#include "tests/simulation/operator_console.h"

#include <algorithm>

namespace walwitness::simulation {
namespace {

constexpr Duration kRepeatInterval = std::chrono::milliseconds(100);

}  // namespace

OperatorConsole::OperatorConsole(Cluster& cluster, std::function<void(Stream&)> on_stream_added)
    : cluster_(cluster),
      random_(cluster.get_world().get_random()),
      on_stream_added_(std::move(on_stream_added)) {}

Operator& OperatorConsole::start_command() {
  Machine& machine = random_.draw_element(cluster_.list_nodes(NodeType::kOperator))->machine;
  Process& process = *processes_.emplace_back(&machine.start_process());
  return process.own(
      create_operator(process.get_loop(), process.get_registry(),
                      {.reconfiguration = cluster_.get_scenario().controller.reconfiguration}));
}

template <typename T>
Callback<T> OperatorConsole::create_callback(std::string command, Task on_succeeded) {
  cluster_.get_report().add_trace("command: {}", command);
  return [=, &report = cluster_.get_report(), process = processes_.back()](Result<T> result) {
    report.add_trace("command: {}: {}", command,
                     result ? "success" : fmt::format("{}", result.error()));
    report.add_count(fmt::format("command: {} {}", get_message_template(command),
                                 result ? "success" : get_error_name(result.error().code)));
    if (result && on_succeeded) on_succeeded();
    process->crash();
  };
}

void OperatorConsole::repeat_command(Task start, std::function<bool()> is_done, Task on_done,
                                     const Process* previous) {
  cluster_.get_world().schedule(kRepeatInterval, [=, this] {
    if (is_done()) return on_done();
    const bool is_running = previous != nullptr && previous->is_alive();
    if (!is_running) start();
    repeat_command(start, is_done, on_done, is_running ? previous : processes_.back());
  });
}

void OperatorConsole::create_stream(const std::string& name) {
  Stream& stream = cluster_.add_stream(name);
  on_stream_added_(stream);
  CreateStreamRequest request{.stream = name,
                              .primary = stream.nodes.front()->get_name(),
                              .retention_cap_bytes = draw_retention_cap(random_),
                              .require_replica = stream.require_replica};
  if (random_.draw_bool(cluster_.get_scenario().two_witness_probability)) request.witness_count = 2;
  for (size_t index = 1; index < stream.nodes.size(); ++index) {
    if (index > 1 && random_.draw_bool(0.15)) continue;
    request.replicas.push_back(stream.nodes[index]->get_name());
  }
  repeat_command(
      [this, request] {
        Operator& commands = start_command();
        creation_processes_[request.stream] = processes_.back();
        commands.create_stream(request, create_callback<Configuration>("create " + request.stream));
      },
      [&stream] { return stream.is_active() || stream.is_retired; }, [] {});
}

void OperatorConsole::recreate_stream(Stream& stream) {
  stream.is_retired = true;
  // A creation that is still retrying would succeed again after the deletion.
  if (Process* creation = creation_processes_[stream.name]) creation->crash();
  repeat_command(
      [this, &stream] {
        Operator& commands = start_command();
        commands.delete_stream(stream.name, create_callback<void>("delete " + stream.name));
      },
      [&stream] { return stream.record.is_deleted; },
      [this, &stream] {
        // A command for the old stream would otherwise act on the new one.
        kill_commands();
        create_stream(stream.name);
      });
}

void OperatorConsole::promote(PromoteRequest request) {
  cluster_.has_forced_promotion |= request.trust_disk || request.allow_data_loss;
  Operator& commands = start_command();
  commands.promote(request, create_callback<Configuration>(
                                fmt::format("promote {} {}{}{}", request.stream, request.primary,
                                            request.trust_disk ? " --trust-disk" : "",
                                            request.allow_data_loss ? " --allow-data-loss" : "")));
}

void OperatorConsole::evacuate(const std::string& failure_domain) {
  Operator& commands = start_command();
  commands.evacuate({.failure_domain = failure_domain},
                    create_callback<std::vector<StreamEvacuation>>("evacuate " + failure_domain));
}

void OperatorConsole::move_stream(const Stream& stream, const Node& host) {
  Operator& commands = start_command();
  commands.move_stream(
      stream.name, host.get_name(),
      create_callback<Configuration>(fmt::format("move {} {}", stream.name, host.get_name())));
}

bool OperatorConsole::admit_vote_change(const std::string& host, bool is_draining) {
  if (std::ranges::none_of(cluster_.list_live_streams(), &Stream::is_rolled_back)) return true;
  const bool is_reported = std::ranges::any_of(
      cluster_.get_world().get_registry_server().read("", Registry::Match::kPrefix),
      [](const RegistryEntry& entry) { return !decode_rollback_reason(entry).empty(); });
  const bool is_admitted = is_reported || rollback_votes_->admit_change(host, is_draining);
  cluster_.get_report().add_count(
      fmt::format("rollback: {} {} {} the report", is_draining ? "drain" : "drain cancellation",
                  is_admitted ? "admitted" : "omitted", is_reported ? "after" : "before"));
  return is_admitted;
}

void OperatorConsole::drain_host(const Node& host) {
  if (!admit_vote_change(host.get_name(), /*is_draining=*/true)) return;
  Operator& commands = start_command();
  commands.drain_host(host.get_name(), create_callback<void>("drain " + host.get_name()));
}

void OperatorConsole::toggle_replica(const Node& node) {
  const ReplicaRequest request{node.stream->name, node.get_name()};
  Operator& commands = start_command();
  if (find_member(node.stream->record.active.replicas, node.get_name()) == nullptr) {
    commands.add_replica(request, create_callback<Configuration>("add " + node.get_name()));
  } else {
    commands.remove_replica(request, create_callback<Configuration>("remove " + node.get_name()));
  }
}

void OperatorConsole::set_retention_cap(const Stream& stream, uint64_t cap_bytes) {
  Operator& commands = start_command();
  commands.set_stream(
      {.stream = stream.name, .retention_cap_bytes = cap_bytes},
      create_callback<Configuration>(fmt::format("set {} cap={}", stream.name, cap_bytes)));
}

void OperatorConsole::set_witness_count(const Stream& stream, uint64_t witness_count) {
  Operator& commands = start_command();
  commands.set_stream({.stream = stream.name, .witness_count = witness_count},
                      create_callback<Configuration>(
                          fmt::format("set {} --witnesses {}", stream.name, witness_count)));
}

void OperatorConsole::resync_replica(const Node& node, Task on_accepted) {
  Operator& commands = start_command();
  commands.resync_replica(
      {node.stream->name, node.get_name()},
      create_callback<void>("resync " + node.get_name(), std::move(on_accepted)));
}

void OperatorConsole::recover_registry(Task on_recovered) {
  const auto is_recovered = std::make_shared<bool>();
  repeat_command(
      [this, is_recovered] {
        Operator& commands = start_command();
        commands.recover_registry({},
                                  create_callback<void>("recover", [=] { *is_recovered = true; }));
      },
      [is_recovered] { return *is_recovered; }, std::move(on_recovered));
}

void OperatorConsole::pause_commands(Duration duration) {
  for (Process* process : processes_) {
    if (!process->is_alive()) continue;
    process->pause();
    cluster_.get_world().schedule(duration, [process] { process->resume(); });
  }
}

void OperatorConsole::kill_commands() {
  for (Process* process : processes_) process->crash();
}

void OperatorConsole::cancel_commands() {
  kill_commands();
  cancel_drains();
}

void OperatorConsole::cancel_drains() {
  RegistryServer& registry = cluster_.get_world().get_registry_server();
  for (const RegistryEntry& entry : registry.read(kDrainKeyPrefix, Registry::Match::kPrefix)) {
    if (!admit_vote_change(entry.key.substr(kDrainKeyPrefix.size()), /*is_draining=*/false))
      continue;
    std::ignore = registry.write({.key = entry.key});
  }
}

}  // namespace walwitness::simulation
