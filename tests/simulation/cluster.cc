#include "tests/simulation/cluster.h"

#include <algorithm>

#include "base/check.h"

namespace walwitness::simulation {
namespace {

using namespace std::chrono_literals;

constexpr DurationRange kSupervisorInterval{5ms, 60ms};
constexpr Duration kRestartDelay = 300ms;

std::string get_zone_name(const Node& node) {
  return fmt::format("zone-{}", node.zone_index);
}

}  // namespace

Cluster::Cluster(World& world, Report& report, const Scenario& scenario)
    : world_(world),
      report_(report),
      scenario_(scenario),
      client_machine_(world.add_machine("clients")) {
  world.get_fabric().options = scenario.fabric;
  for (size_t zone_index = 0; zone_index < scenario.zone_count; ++zone_index) {
    for (size_t index = 0; index < scenario.host_count + (zone_index == 0 ? 1 : 0); ++index) {
      add_node(NodeType::kWitness, fmt::format("host-{}{}", zone_index, index), zone_index, index);
    }
  }
  for (size_t index = 0; index < scenario.controller_count; ++index) {
    add_node(NodeType::kController, fmt::format("controller-{}", index),
             index % scenario.zone_count, index);
  }
  add_node(NodeType::kOperator, "operator-0", 0);
  add_node(NodeType::kOperator, "operator-1", scenario.zone_count - 1);
  world.schedule({}, [this] { supervise_nodes(); });
}

Node& Cluster::add_node(NodeType type, const std::string& name, size_t zone_index,
                        std::optional<size_t> domain_index) {
  Machine& machine = world_.add_machine(name);
  machine.get_disk().options.latency = scenario_.disk_latency;
  for (const Node& other : nodes_) {
    if (other.zone_index == zone_index) continue;
    world_.get_fabric().set_latency(machine, other.machine, scenario_.cross_zone_latency);
  }
  Node& node = nodes_.emplace_back(Node{type, zone_index, machine});
  if (domain_index && scenario_.failure_domain_count > 0) {
    node.failure_domain =
        fmt::format("domain-{}{}", zone_index, *domain_index % scenario_.failure_domain_count);
  }
  return node;
}

Stream& Cluster::add_stream(const std::string& name) {
  Random& random = world_.get_random();
  Stream& stream = streams_.emplace_back();
  stream.name = stream.history.stream = name;
  stream.require_replica = random.draw_bool(0.9);
  const size_t node_count = random.draw_element({2, 3, 3, 4});
  for (size_t index = 0; index < node_count; ++index) {
    Node& node = add_node(NodeType::kDatabase, fmt::format("db-{}-{}", streams_.size() - 1, index),
                          index % scenario_.zone_count, streams_.size() + index);
    node.stream = &stream;
    stream.nodes.push_back(&node);
    stream.history.node_names.push_back(node.get_name());
  }
  return stream;
}

std::vector<Node*> Cluster::list_nodes(NodeType type) {
  std::vector<Node*> nodes;
  for (Node& node : nodes_) {
    if (node.type == type) nodes.push_back(&node);
  }
  return nodes;
}

Node* Cluster::find_node(std::string_view name) {
  const auto found = std::ranges::find(nodes_, name, &Node::get_name);
  return found == nodes_.end() ? nullptr : &*found;
}

std::vector<Stream*> Cluster::list_live_streams() {
  std::vector<Stream*> streams;
  for (Stream& stream : streams_) {
    if (!stream.is_retired) streams.push_back(&stream);
  }
  return streams;
}

Stream* Cluster::find_stream(SystemId system_id) {
  const auto found = std::ranges::find(
      streams_, system_id, [](const Stream& stream) { return stream.record.active.system_id; });
  return found == streams_.end() ? nullptr : &*found;
}

std::vector<Node*> Cluster::list_members(const Stream& stream) {
  const Configuration& active = stream.record.active;
  std::vector<Node*> members{find_node(active.primary.name)};
  for (const Member& replica : active.replicas) members.push_back(find_node(replica.name));
  return members;
}

std::vector<Node*> Cluster::list_witness_hosts(const Stream& stream) {
  std::vector<Node*> hosts;
  for (const Member& witness : list_witnesses(stream.record.active)) {
    hosts.push_back(find_node(witness.name));
  }
  return hosts;
}

void Cluster::supervise_nodes() {
  for (Node& node : nodes_) {
    if (!node.is_running() && node.restart_time <= world_.get_time()) start_node(node);
  }
  world_.schedule(world_.get_random().draw_duration(kSupervisorInterval),
                  [this] { supervise_nodes(); });
}

void Cluster::start_node(Node& node) {
  const uint64_t torn_write_count = node.machine.get_disk().counters.torn_write_count;
  if (std::exchange(node.torn_write_count, torn_write_count) != torn_write_count)
    node.torn_write_start_time = world_.get_time();
  report_.add_trace("start {}", node.get_name());
  node.process = &node.machine.start_process();
  node.program = &node.process->own(std::make_unique<Program>());
  node.start_time = world_.get_time();
  node.process->run_in_process([&] {
    Status status;
    if (node.type == NodeType::kWitness) status = start_witness(node);
    if (node.type == NodeType::kDatabase) status = start_database(node);
    if (node.type == NodeType::kController) {
      ControllerOptions options = scenario_.controller;
      options.name = node.get_name();
      if (store) store->configure_controller(options);
      node.program->controller =
          create_controller(node.process->get_loop(), node.process->get_registry(), options);
    }
    if (!status) handle_failure(node, status.error());
  });
}

Status Cluster::start_witness(Node& node) {
  WitnessOptions options = scenario_.witness;
  options.name = node.get_name();
  options.zone = get_zone_name(node);
  options.failure_domain = node.failure_domain;
  options.listen_address = node.get_name() + std::string(kPeerPort);
  if (store) store->configure_witness(options, *node.process);
  WitnessLoops loops{.control = &node.process->get_loop()};
  const auto add_loop = [&] {
    return scenario_.is_witness_loop_shared ? loops.control : &node.process->add_loop();
  };
  std::generate_n(std::back_inserter(loops.shards), scenario_.shard_count, add_loop);
  std::generate_n(std::back_inserter(loops.devices), options.data_directories.size(), add_loop);
  std::generate_n(std::back_inserter(loops.forwarders), scenario_.shard_count / 2, add_loop);
  ASSIGN_OR_RETURN(node.program->witness,
                   create_witness(loops, &node.process->get_registry(), options,
                                  [this, &node](const Status& status) {
                                    if (!status) handle_failure(node, status.error());
                                  }));
  return {};
}

Status Cluster::start_database(Node& node) {
  kv::ServerOptions options = scenario_.database;
  options.listen_address = node.get_name() + std::string(kClientPort);
  options.node.name = node.get_name();
  options.node.stream = node.stream->name;
  options.node.zone = get_zone_name(node);
  options.node.failure_domain = node.failure_domain;
  options.node.listen_address = node.get_name() + std::string(kPeerPort);
  ASSIGN_OR_RETURN(
      node.program->database,
      kv::Server::open(node.process->get_loop(), node.process->get_registry(), options,
                       [this, &node](const Error& error) { handle_failure(node, error); }));
  return {};
}

Task Cluster::create_exit_task(Node& node, Task on_exited) {
  return [this, &node, process = node.process, on_exited = std::move(on_exited)] {
    world_.schedule({}, [&node, process, on_exited] {
      if (!process->is_alive()) return;
      process->run_in_process([&] { *node.program = {}; });
      process->crash();
      on_exited();
    });
  };
}

void Cluster::handle_failure(Node& node, const Error& error) {
  if (!node.is_running()) return;
  report_.add_trace("{} exits: {}", node.get_name(), error);
  report_.add_count("exit: " + get_message_template(fmt::format("{}", error)));
  // A node of a deleted stream exits at every start once the name is in use again.
  const int backoff = node.stream != nullptr && node.stream->record.is_deleted ? 30 : 1;
  node.restart_time = std::max(node.restart_time, world_.get_time() + backoff * kRestartDelay);
  create_exit_task(node, [] {})();
}

void Cluster::stop_node(Node& node, Task on_stopped) {
  if (!node.is_running()) return;
  node.process->get_loop().post([&node, exit_process = create_exit_task(node, on_stopped)] {
    if (node.program->witness) {
      node.program->witness->shut_down([exit_process](const Status&) { exit_process(); });
    } else if (node.program->controller) {
      node.program->controller->stop(exit_process);
    } else {
      exit_process();
    }
  });
}

void Cluster::collect_statistics() {
  for (const Node* node : list_nodes(NodeType::kWitness)) {
    if (node->get_witness() == nullptr) continue;
    node->get_witness()->collect_metrics([this](const Result<WitnessMetrics>& metrics) {
      if (!metrics) return;
      for (const JournalStatistics& journal : metrics->journals) {
        report_.add_count("witness: has compacted", journal.compacted_bytes > 0);
        report_.add_count("witness: has found damage", journal.damaged_range_count > 0);
      }
      for (const StreamStatus& stream : metrics->status.streams) {
        report_.add_count("witness: is backfilling", stream.is_backfilling);
        for (const std::string& reason : {stream.throttle_reason, stream.unprotected_reason}) {
          report_.add_count("witness: " + get_message_template(reason), !reason.empty());
        }
      }
    });
  }
}

}  // namespace walwitness::simulation
