// The part of FaultInjector that defines the fault kinds.
#include "tests/simulation/fault_injector.h"

namespace walwitness::simulation {

using namespace std::chrono_literals;

std::vector<FaultInjector::Fault> FaultInjector::list_process_faults() {
  return {
      {"crash", 3, [this](Node& node, Duration duration) { kill_node(node, duration, false); }},
      {"power loss", 3, [this](Node& node, Duration duration) { kill_node(node, duration, true); }},
      {"zone power loss", 1,
       [this](Node& node, Duration duration) {
         for (Node& other : cluster_.get_nodes()) {
           if (other.zone_index != node.zone_index) continue;
           kill_node(other, random_.draw_duration({{}, duration}), true);
         }
       }},
      {"crash in a disk operation", 3,
       [this](Node& node, Duration duration) {
         Disk& disk = node.machine.get_disk();
         // A crash first aims the trigger at recovery.
         if (random_.draw_bool(0.3)) kill_node(node, {}, random_.draw_bool());
         disk.set_mutation_trigger(random_.draw_below(12), [this, &node, duration] {
           cluster_.get_report().add_trace("fault: {} fails in a disk operation", node.get_name());
           kill_node(node, duration, random_.draw_bool(0.7));
         });
         schedule_undo(1min, [&disk] { disk.set_mutation_trigger(0, {}); });
       }},
      {"clean restart", 2,
       [this](Node& node, Duration duration) {
         cluster_.stop_node(node, [this, &node, duration] {
           if (is_active_) kill_node(node, duration, random_.draw_bool());
         });
       }},
      {"pause", 3,
       [this](Node& node, Duration duration) {
         if (node.type == NodeType::kOperator) console_.pause_commands(duration);
         node.process->pause();
         schedule_undo(duration, [process = node.process] { process->resume(); });
       }},
  };
}

std::vector<FaultInjector::Fault> FaultInjector::list_network_faults() {
  return {
      {"partition", 2,
       [this](Node& node, Duration duration) {
         const Node& peer = draw_peer(node);
         block_link(node, peer, duration);
         block_link(peer, node, duration);
       }},
      {"one-way partition", 2,
       [this](Node& node, Duration duration) { block_link(node, draw_peer(node), duration); }},
      {"isolation", 3,
       [this](Node& node, Duration duration) {
         // The node, and possibly one peer, can reach only each other and the clients.
         const Node& peer = random_.draw_bool() ? node : draw_peer(node);
         for (const Node* isolated : std::array<const Node*, 2>{&node, &peer}) {
           for (const Node& other : cluster_.get_nodes()) {
             if (&other == &node || &other == &peer) continue;
             block_link(*isolated, other, duration);
             block_link(other, *isolated, duration);
           }
           RegistryServer& registry = world_.get_registry_server();
           registry.set_partitioned(isolated->machine, true);
           schedule_undo(duration, [&registry, isolated] {
             registry.set_partitioned(isolated->machine, false);
           });
         }
       }},
      {"connection reset", 1,
       [this](Node& node, Duration) {
         world_.get_fabric().reset_connections(node.machine, draw_peer(node).machine);
       }},
      {"return of the primary after a seal", 1,
       [this](Node& node, Duration) {
         if (const Stream* stream = draw_stream(node)) return_primary_after_seal(*stream);
       }},
  };
}

/// Isolates the primary. Once its witness is sealed, it reaches that witness alone, and the
/// controller stalls before it can apply the next term.
void FaultInjector::return_primary_after_seal(const Stream& stream) {
  constexpr Duration kIsolation = 4s;
  const Node& primary = *cluster_.find_node(stream.record.active.primary.name);
  const Node& witness = *cluster_.find_node(stream.record.active.witness.name);
  for (const Node& other : cluster_.get_nodes()) {
    if (&other != &primary && &other != &witness) block_link(other, primary, kIsolation);
  }
  RegistryServer& registry = world_.get_registry_server();
  registry.set_partitioned(primary.machine, true);
  schedule_undo(kIsolation, [&] { registry.set_partitioned(primary.machine, false); });
  const uint64_t undo_id = next_undo_id_;
  block_link(primary, witness, kIsolation);
  world_.get_fabric().reset_connections(primary.machine, witness.machine);
  on_controller_step_[&witness] = [this, undo_id](Node& controller) {
    world_.schedule({}, [this, undo_id, process = controller.process] {
      if (!run_undo(undo_id)) return;
      process->pause();
      schedule_undo(1s, [process] { process->resume(); });
    });
  };
}

std::vector<FaultInjector::Fault> FaultInjector::list_disk_faults() {
  return {
      {"write errors", 2,
       [this](Node& node, Duration duration) {
         Disk& disk = node.machine.get_disk();
         disk.options.write_error_probability = random_.draw_element({0.02, 0.3, 1.0});
         schedule_undo(duration, [this, &node, &disk, count = disk.counters.injected_error_count] {
           disk.options.write_error_probability = 0;
           // A witness does not use a failed device again until the operator restarts it.
           if (node.type == NodeType::kWitness && disk.counters.injected_error_count > count) {
             kill_node(node, {}, random_.draw_bool(0.3));
           }
         });
       }},
      {"full disk", 2,
       [this](Node& node, Duration duration) {
         Disk& disk = node.machine.get_disk();
         disk.options.capacity_bytes = disk.get_used_bytes() + random_.draw_below(32 * kKiB);
         schedule_undo(duration,
                       [&disk] { disk.options.capacity_bytes = DiskOptions().capacity_bytes; });
       }},
      {"slow disk", 2,
       [this](Node& node, Duration duration) {
         Disk& disk = node.machine.get_disk();
         disk.options.latency = {5ms, random_.draw_element({50ms, 1500ms})};
         schedule_undo(duration, [this, &disk] {
           disk.options.latency = cluster_.get_scenario().disk_latency;
         });
       }},
  };
}

std::vector<FaultInjector::Fault> FaultInjector::list_registry_faults() {
  RegistryServer& registry = world_.get_registry_server();
  return {
      {"registry outage", 1,
       [&](Node&, Duration duration) {
         registry.set_available(false);
         schedule_undo(duration, [&] { registry.set_available(true); });
       }},
      {"registry partition", 1,
       [&](Node& node, Duration duration) {
         registry.set_partitioned(node.machine, true);
         schedule_undo(duration, [&] { registry.set_partitioned(node.machine, false); });
       }},
      {"registry errors", 1,
       [&](Node&, Duration duration) {
         registry.options.failure_probability = random_.draw_element({0.1, 0.5});
         schedule_undo(duration, [&] { registry.options.failure_probability = 0; });
       }},
      {"delayed watches", 1,
       [&](Node&, Duration duration) {
         registry.options.watch_delay = {{}, duration};
         schedule_undo(2 * duration, [&] { registry.options.watch_delay = {}; });
       }},
      {"lease expiry", 1, [&](Node&, Duration) { registry.expire_leases(); }},
  };
}

std::vector<FaultInjector::Fault> FaultInjector::list_damage_faults() {
  return {
      {"bit flip", 2, std::bind_front(&DamageInjector::flip_bit, &damage_)},
      {"file deletion", 2, std::bind_front(&DamageInjector::delete_file, &damage_)},
      {"read errors", 1, std::bind_front(&DamageInjector::fail_reads, &damage_)},
      {"old disk", 3, std::bind_front(&DamageInjector::restore_old_disk, &damage_)},
      {"empty disk", 2, std::bind_front(&DamageInjector::erase_disk, &damage_)},
      {"machine loss", 1, std::bind_front(&DamageInjector::destroy_machine, &damage_)},
      {"registry rollback", 2,
       [this](Node& node, Duration duration) {
         // The nodes that know a stream's newest term would expose the rollback.
         if (const Stream* stream = draw_stream(node); stream && random_.draw_bool(0.7)) {
           const Configuration& active = stream->record.active;
           for (Node* member : cluster_.list_members(*stream)) {
             const bool is_primary = member->get_name() == active.primary.name;
             if (is_primary || random_.draw_bool()) kill_node(*member, 2 * duration, true);
           }
           for (Node* host : cluster_.list_witness_hosts(*stream)) {
             if (random_.draw_bool(0.8)) kill_node(*host, 2 * duration, true);
           }
           for (Node* controller : cluster_.list_nodes(NodeType::kController)) {
             kill_node(*controller, {}, false);
           }
         }
         damage_.roll_back_registry(duration);
       }},
      {"registry rollback to absent nodes", 2,
       [this](Node& node, Duration) {
         if (Stream* stream = draw_stream(node)) roll_back_unnoticed(*stream);
       }},
      {"resync", 1, std::bind_front(&DamageInjector::resync_replica, &damage_)},
  };
}

/// The witness and one replica miss a term. They return to a registry that has lost it, while the
/// stream's other nodes and the witness of that term are down.
void FaultInjector::roll_back_unnoticed(Stream& stream) {
  const Configuration& active = stream.record.active;
  if (active.replicas.empty() || damage_.get_lost_node() != nullptr) return;
  constexpr Duration kAbsence = 2500ms;
  Node* replica = cluster_.find_node(active.replicas.front().name);
  Node* witness = cluster_.find_node(active.witness.name);
  damage_.copy_registry();
  for (Node* node : {replica, witness}) kill_node(*node, kAbsence, false);
  world_.schedule(kAbsence - 1ms, [=, this, &stream] {
    if (!is_active_ || !stream.is_active() || damage_.get_lost_node() != nullptr) return;
    std::vector<Node*> nodes = cluster_.list_witness_hosts(stream);
    nodes.insert(nodes.end(), stream.nodes.begin(), stream.nodes.end());
    for (Node* node : nodes) {
      if (node != replica && node != witness) kill_node(*node, 2 * kAbsence, true);
    }
    for (Node* node : cluster_.list_nodes(NodeType::kController)) kill_node(*node, {}, false);
    damage_.roll_back_registry(kAbsence);
  });
}

/// Stalls the command after its request to the witness, while another replica stops following the
/// log.
void FaultInjector::remove_replica_slowly(const Stream& stream, Duration duration) {
  const std::vector<Member>& replicas = stream.record.active.replicas;
  if (replicas.size() < 2) return;
  const size_t index = random_.draw_below(replicas.size());
  console_.toggle_replica(*cluster_.find_node(replicas[index].name));
  Node* other = cluster_.find_node(replicas[(index + 1) % replicas.size()].name);
  on_command_step_ = [=, this] {
    if (!is_active_ || other == damage_.get_lost_node()) return;
    console_.pause_commands(duration);
    kill_node(*other, duration, false);
  };
}

std::vector<FaultInjector::Fault> FaultInjector::list_operator_commands() {
  const auto for_stream = [this](std::function<void(Stream&)> run_command) {
    return [this, run_command = std::move(run_command)](Node& node, Duration) {
      if (Stream* stream = draw_stream(node)) run_command(*stream);
    };
  };
  const auto draw_host = [this] {
    return random_.draw_element(cluster_.list_nodes(NodeType::kWitness));
  };
  std::vector<Fault> commands = {
      {"promote", 3, for_stream([this](const Stream& stream) {
         const Node* target = random_.draw_element(stream.nodes);
         console_.promote({stream.name, random_.draw_bool() ? target->get_name() : ""});
       })},
      {"move", 3, for_stream([this, draw_host](const Stream& stream) {
         console_.move_stream(stream, *draw_host());
       })},
      {"drain", 1,
       [this, draw_host](Node&, Duration duration) {
         console_.drain_host(*draw_host());
         schedule_undo(duration, [this] { console_.cancel_commands(); });
       }},
      {"replica change", 2, for_stream([this](const Stream& stream) {
         console_.toggle_replica(*random_.draw_element(stream.nodes));
       })},
      {"slow replica removal", 2,
       [this](Node& node, Duration duration) {
         if (const Stream* stream = draw_stream(node)) remove_replica_slowly(*stream, duration);
       }},
      {"cap change", 1, for_stream([this](const Stream& stream) {
         console_.set_retention_cap(stream, draw_retention_cap(random_));
       })},
      {"stream re-creation", 1, for_stream([this](Stream& stream) {
         if (cluster_.get_streams().size() <= cluster_.get_scenario().stream_count &&
             !damage_.is_registry_rolled_back()) {
           console_.recreate_stream(stream);
         }
       })},
  };
  if (cluster_.get_scenario().failure_domain_count == 0) return commands;
  commands.push_back({"evacuation", 3, [this](const Node& node, Duration) {
                        if (!node.failure_domain.empty()) console_.evacuate(node.failure_domain);
                      }});
  return commands;
}

Node& FaultInjector::delay_witness(const Stream& stream, Duration duration) {
  Node& host = *random_.draw_element(cluster_.list_witness_hosts(stream));
  block_link(*cluster_.find_node(stream.record.active.primary.name), host, duration);
  return host;
}

/// Each starts while some commits are on only one witness, and before a controller reacts to that.
std::vector<FaultInjector::Fault> FaultInjector::list_witness_faults() {
  using Action = std::function<void(Stream&, Node & delayed_host, Duration)>;
  const auto after_delay = [this](Action run_action) {
    return [this, run_action = std::move(run_action)](Node& node, Duration duration) {
      Stream* stream = draw_stream(node);
      if (stream == nullptr || stream->record.active.mirrors.empty()) return;
      const Duration lag = random_.draw_duration({10ms, 300ms});
      Node& host = delay_witness(*stream, lag + random_.draw_duration({{}, duration}));
      world_.schedule(lag, [=, this, &host] {
        if (is_active_ && !stream->is_retired) run_action(*stream, host, duration);
      });
    };
  };
  const auto get_primary = [this](const Stream& stream) -> Node& {
    return *cluster_.find_node(stream.record.active.primary.name);
  };
  return {
      {"witness count", 2,
       [this](Node& node, Duration duration) {
         const Stream* stream = draw_stream(node);
         if (stream == nullptr) return;
         const uint64_t witness_count = stream->record.active.witness_count;
         console_.set_witness_count(*stream, 3 - witness_count);
         world_.schedule(duration, [=, this] {
           if (is_active_ && !stream->is_retired)
             console_.set_witness_count(*stream, witness_count);
         });
       }},
      {"fault of the primary while a witness lags", 3,
       after_delay([=, this](Stream& stream, Node&, Duration duration) {
         Node& primary = get_primary(stream);
         if (&primary == damage_.get_lost_node()) return;
         const uint64_t choice = random_.draw_below(4);
         if (choice == 0) damage_.restore_old_disk(primary, duration);
         if (choice == 1) damage_.erase_disk(primary, duration);
         if (choice == 2) kill_node(primary, duration, random_.draw_bool());
         if (choice == 3) inject_fault(primary);
       })},
      {"fault of a witness while another lags", 3,
       after_delay([this](Stream& stream, Node& delayed_host, Duration) {
         for (Node* host : cluster_.list_witness_hosts(stream)) {
           if (host != &delayed_host) return inject_fault(*host);
         }
       })},
      {"removal while a witness lags", 2,
       after_delay([this](Stream& stream, Node&, Duration duration) {
         if (random_.draw_bool()) return console_.set_witness_count(stream, 1);
         console_.drain_host(*random_.draw_element(cluster_.list_witness_hosts(stream)));
         schedule_undo(duration, [this] { console_.cancel_commands(); });
       })},
      {"alternating lag", 2,
       [this](Node& node, Duration duration) {
         const Stream* stream = draw_stream(node);
         for (Duration offset{}; stream != nullptr && offset < duration;) {
           const Duration lag = random_.draw_duration({20ms, 300ms});
           world_.schedule(std::exchange(offset, offset + lag), [=, this] {
             if (is_active_ && !stream->record.active.mirrors.empty()) delay_witness(*stream, lag);
           });
         }
       }},
      {"partition between witnesses", 1,
       [this](Node& node, Duration duration) {
         const Stream* stream = draw_stream(node);
         if (stream == nullptr || stream->record.active.mirrors.empty()) return;
         const std::vector<Node*> hosts = cluster_.list_witness_hosts(*stream);
         block_link(*hosts[0], *hosts[1], duration);
       }},
  };
}

}  // namespace walwitness::simulation
