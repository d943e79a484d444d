#include "tests/simulation/fault_injector.h"

#include <algorithm>

namespace walwitness::simulation {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(Cluster& cluster, OperatorConsole& console, DamageInjector& damage)
    : cluster_(cluster),
      world_(cluster.get_world()),
      random_(world_.get_random()),
      console_(console),
      damage_(damage) {
  // Swarm testing: with few kinds enabled, each occurs often enough to reach its deep states.
  const double probability = random_.draw_element({0.15, 0.3, 0.7});
  while (faults_.empty()) {
    for (const std::vector<Fault>& group :
         {list_process_faults(), list_network_faults(), list_disk_faults(), list_registry_faults(),
          list_damage_faults(), list_operator_commands(), list_witness_faults()}) {
      for (const Fault& fault : group) {
        if (random_.draw_bool(probability)) faults_.insert(faults_.end(), fault.weight, fault);
      }
    }
  }
}

void FaultInjector::start() {
  is_active_ = true;
  inject_periodically();
}

void FaultInjector::heal() {
  is_active_ = false;
  for (const auto& [undo_id, undo] : std::exchange(undo_tasks_, {})) undo();
  console_.cancel_commands();
  // The registry can still apply a write that a killed `drain` command has sent.
  const auto& options = world_.get_registry_server().options;
  world_.schedule(2 * (options.latency.maximum + options.request_timeout),
                  [this] { console_.cancel_drains(); });
}

void FaultInjector::inject_periodically() {
  const Duration delay = random_.draw_duration({{}, 2 * cluster_.get_scenario().fault_interval});
  world_.schedule(delay, [this] {
    if (!is_active_) return;
    inject_fault(draw_node());
    inject_periodically();
  });
}

void FaultInjector::handle_step(Node& source, Node& target) {
  if (is_active_ && random_.draw_bool(0.03)) damage_.copy_registry();
  if (on_command_step_ && source.type == NodeType::kOperator) {
    world_.schedule({}, std::exchange(on_command_step_, {}));
  }
  if (source.type == NodeType::kController) {
    if (const auto entry = on_controller_step_.extract(&target)) entry.mapped()(source);
  }
  if (!is_active_ || !random_.draw_bool(cluster_.get_scenario().triggered_fault_probability))
    return;
  trigger_fault(*random_.draw_element({&source, &target, &target, &draw_node()}),
                "total: faults during a reconfiguration or resync");
}

void FaultInjector::handle_edit(Stream& stream, Node& host) {
  if (!is_active_) return;
  // The registry has not finished its write yet.
  if (random_.draw_bool(0.2)) world_.schedule({}, [this] { damage_.copy_registry(); });
  if (!random_.draw_bool(cluster_.get_scenario().edit_fault_probability)) return;
  Node* primary = cluster_.find_node(stream.record.active.primary.name);
  Node* witness = random_.draw_element(cluster_.list_witness_hosts(stream));
  Node* controller = random_.draw_element(cluster_.list_nodes(NodeType::kController));
  trigger_fault(*random_.draw_element({primary, primary, &host, witness, controller}),
                "total: faults during an add or a removal");
}

void FaultInjector::trigger_fault(Node& node, std::string_view counter) {
  // A command's messages are steps too, so triggered commands could multiply without end.
  if (++triggered_fault_count_ > kMaxTriggeredFaultCount) return;
  const Duration max_delay = random_.draw_element<Duration>({100us, 3ms, 30ms});
  world_.schedule(random_.draw_duration({{}, max_delay}), [this, &node, counter] {
    if (!is_active_) return;
    cluster_.get_report().add_count(std::string(counter));
    inject_fault(node);
  });
}

void FaultInjector::inject_fault(Node& node) {
  if (&node == damage_.get_lost_node() || node.process == nullptr) return;
  const Fault fault = random_.draw_element(faults_);
  const Duration duration = random_.draw_duration(
      random_.draw_element<DurationRange>({{1ms, 200ms}, {200ms, 2s}, {1500ms, 6s}}));
  cluster_.get_report().add_trace("fault: {} {} for {}ms", fault.name, node.get_name(),
                                  duration / 1ms);
  cluster_.get_report().add_count("fault: " + fault.name);
  fault.inject(node, duration);
}

Node& FaultInjector::draw_node() {
  const Stream& stream = cluster_.get_streams()[random_.draw_below(cluster_.get_streams().size())];
  const uint64_t choice = random_.draw_below(4);
  if (choice == 0 || !stream.is_active()) {
    return cluster_.get_nodes()[random_.draw_below(cluster_.get_nodes().size())];
  }
  if (choice == 1) return *random_.draw_element(stream.nodes);
  if (choice == 2) return *cluster_.find_node(stream.record.active.primary.name);
  return *random_.draw_element(cluster_.list_witness_hosts(stream));
}

Node& FaultInjector::draw_peer(const Node& node) {
  while (true) {
    Node& peer = draw_node();
    if (&peer != &node) return peer;
  }
}

Stream* FaultInjector::draw_stream(const Node& node) {
  std::vector<Stream*> streams = cluster_.list_live_streams();
  std::erase_if(streams, [](const Stream* stream) { return !stream->is_active(); });
  if (std::ranges::count(streams, node.stream) > 0) return node.stream;
  return streams.empty() ? nullptr : random_.draw_element(streams);
}

void FaultInjector::kill_node(Node& node, Duration downtime, bool is_power_lost) {
  if (node.process == nullptr) return;
  delay_restart(node, downtime);
  if (is_power_lost) node.machine.lose_power();
  if (node.type == NodeType::kOperator) console_.kill_commands();
  node.process->crash();
}

void FaultInjector::delay_restart(Node& node, Duration downtime) {
  node.restart_time = std::max(node.restart_time, world_.get_time() + downtime);
  schedule_undo(downtime, [this, &node] {
    if (!is_active_ && &node != damage_.get_lost_node()) node.restart_time = {};
  });
}

void FaultInjector::block_link(const Node& source, const Node& target, Duration duration) {
  world_.get_fabric().block(source.machine, target.machine);
  schedule_undo(duration, [&] { world_.get_fabric().unblock(source.machine, target.machine); });
}

void FaultInjector::schedule_undo(Duration duration, Task undo) {
  undo_tasks_[next_undo_id_] = std::move(undo);
  world_.schedule(duration, [this, undo_id = next_undo_id_++] { run_undo(undo_id); });
}

bool FaultInjector::run_undo(uint64_t undo_id) {
  const auto entry = undo_tasks_.extract(undo_id);
  if (entry) entry.mapped()();
  return !entry.empty();
}

}  // namespace walwitness::simulation
