#include "tests/simulation/postgres/faults.h"

#include "postgres_control/node/statements.h"

#include "tests/simulation/postgres/session.h"

namespace walwitness::simulation {

using namespace std::chrono_literals;
using enum PostgresNode::Type;

PostgresFaults::PostgresFaults(Deployment& deployment, bool has_returning_witnesses)
    : deployment_(deployment),
      world_(deployment.world),
      random_(world_.get_random()),
      has_returning_witnesses_(has_returning_witnesses),
      interval_(random_.draw_element({300ms, 1000ms, 2500ms})),
      trigger_probability_(random_.draw_element({0.0, 0.2, 0.6})) {}

void PostgresFaults::start() {
  is_running_ = true;
  schedule_fault();
  if (deployment_.store) {
    deployment_.store->start_faults([this] {
      if (!is_running_ || !has_recovered()) return false;
      damage_row_ = deployment_.oracle.get_newest_row();
      return true;
    });
  }
  deployment_.on_record_changed = [this] {
    if (!random_.draw_bool(trigger_probability_)) return;
    const Duration max_delay = random_.draw_element({5ms, 30ms, 300ms});
    world_.schedule(random_.draw_duration({{}, max_delay}), [this] { inject_fault(); });
  };
}

void PostgresFaults::schedule_fault() {
  world_.schedule(random_.draw_duration({{}, 2 * interval_}), [this] {
    inject_fault();
    if (is_running_) schedule_fault();
  });
}

Duration PostgresFaults::draw_duration() {
  return random_.draw_duration({{}, random_.draw_element({100ms, 1500ms, 6000ms})});
}

/// Prefers the nodes that the stream depends on.
PostgresNode& PostgresFaults::draw_node() {
  const StreamRecord& record = deployment_.record;
  const std::string& next_primary =
      record.pending ? record.pending->primary : record.active.primary.name;
  const std::string name = random_.draw_element<std::string>(
      {next_primary, record.active.primary.name,
       random_.draw_element(list_witnesses(record.active)).name,
       random_.draw_element(record.active.replicas).name,
       random_.draw_element(deployment_.list_nodes(kController))->get_name(),
       random_.draw_element(deployment_.list_nodes(kWitness))->get_name()});
  return *deployment_.find_node(name);
}

void PostgresFaults::inject_fault() {
  PostgresNode& node = draw_node();
  if (!is_running_ || !node.is_running()) return;
  std::vector<Fault> faults = list_process_faults();
  if (node.type == kDatabase && random_.draw_bool()) faults = list_server_faults();
  if (deployment_.record.active.has_parallel_flush && node.type == kDatabase &&
      !node.server->recovery && random_.draw_bool(0.4)) {
    faults = list_unflushed_wal_faults();
  }
  if (node.type != kController && has_recovered() && random_.draw_bool(0.3)) {
    faults = list_damage_faults();
  }
  const auto [name, inject] = random_.draw_element(faults);
  deployment_.report.add_trace("fault: {} on {}", name, node.get_name());
  deployment_.report.add_count(fmt::format("fault: {}", name));
  inject(node);
}

void PostgresFaults::stop_node(PostgresNode& node) {
  node.restart_time = world_.get_time() + draw_duration();
  if (node.is_running()) node.process->crash();
}

void PostgresFaults::isolate_node(PostgresNode& node, double link_probability) {
  const Duration duration = draw_duration();
  std::vector<const Machine*> peers{&deployment_.operator_process.get_machine()};
  for (const PostgresNode& peer : deployment_.nodes) peers.push_back(&peer.machine);
  for (const Machine* peer : peers) {
    if (peer == &node.machine || !random_.draw_bool(link_probability)) continue;
    if (link_probability == 1 || random_.draw_bool(0.8))
      world_.get_fabric().block(node.machine, *peer);
    world_.get_fabric().block(*peer, node.machine);
    world_.schedule(duration,
                    [this, &node, peer] { world_.get_fabric().heal(node.machine, *peer); });
  }
}

std::vector<PostgresFaults::Fault> PostgresFaults::list_process_faults() {
  return {{"crash", [this](PostgresNode& node) { stop_node(node); }},
          {"power loss",
           [this](PostgresNode& node) {
             node.machine.lose_power();
             stop_node(node);
           }},
          {"pause",
           [this](PostgresNode& node) {
             node.process->pause();
             world_.schedule(draw_duration(), [process = node.process] { process->resume(); });
           }},
          {"isolation", [this](PostgresNode& node) { isolate_node(node, 1); }},
          {"partial partition", [this](PostgresNode& node) { isolate_node(node, 0.5); }},
          {"connection reset",
           [this](PostgresNode& node) {
             for (const PostgresNode& peer : deployment_.nodes) {
               if (&peer != &node)
                 world_.get_fabric().reset_connections(node.machine, peer.machine);
             }
           }},
          {"command", [this](PostgresNode& node) {
             if (node.type == kWitness) return deployment_.move_stream(node.get_name());
             deployment_.promote({kPostgresStream, node.type == kDatabase ? node.get_name() : ""});
           }}};
}

std::vector<PostgresFaults::Fault> PostgresFaults::list_server_faults() {
  const auto set_flag = [this](bool ServerBehavior::* flag) {
    return [this, flag](PostgresNode& node) {
      node.behavior.*flag = true;
      world_.schedule(2 * draw_duration(), [&node, flag] {
        node.behavior.*flag = false;
        // Whoever corrects the configuration files also reloads them.
        if (Server* server = node.find_server()) server->reload_settings();
      });
    };
  };
  return {{"ignored reloads", set_flag(&ServerBehavior::ignores_reloads)},
          {"recovery conflict", set_flag(&ServerBehavior::is_replay_blocked)},
          {"paused replay", set_flag(&ServerBehavior::is_replay_paused)},
          {"disk stall",
           [this](PostgresNode& node) {
             node.behavior.disk_resume_time = world_.get_time() + draw_duration();
           }},
          {"stalled sessions",
           [this](PostgresNode& node) {
             for (Session& session : node.server->sessions) {
               if (random_.draw_bool()) session.stall_until(world_.get_time() + draw_duration());
             }
           }},
          {"checkpoint",
           [this](PostgresNode& node) {
             node.server->create_checkpoint();
             old_files_[node.get_name()] = *node.files;
           }},
          {"segment switch", [](PostgresNode& node) {
             if (!node.server->recovery) node.server->insert_record({WalRecord::Kind::kSwitch});
           }}};
}

/// A stall of the disk lets the witnesses get WAL that the primary has not flushed at the crash.
std::vector<PostgresFaults::Fault> PostgresFaults::list_unflushed_wal_faults() {
  const auto after_stall = [this](const std::function<void(PostgresNode&)>& inject) {
    return [this, inject](PostgresNode& node) {
      const Duration stall = random_.draw_duration({{}, 300ms});
      node.behavior.disk_resume_time = world_.get_time() + stall + 1ms;
      node.server->commit_row(100);
      world_.schedule(stall, [&node, inject, process = node.process] {
        if (process->is_alive() && !process->is_paused()) inject(node);
      });
    };
  };
  std::vector<Fault> faults = {
      {"backend crash", after_stall([](PostgresNode& node) {
         node.process->run_in_process([&] { node.server->crash_backend(); });
       })},
      {"crash with unflushed WAL", after_stall([this](PostgresNode& node) { stop_node(node); })}};
  // Without an agent, such a primary is like one with an old disk, and needs a standby.
  const auto lose_unflushed_wal = [this](PostgresNode& node) {
    const bool has_standby = has_recovered();
    stop_node(node);
    if (!has_standby) return;
    record_damage(node);
    deployment_.report.add_count("total: records lost", node.files->sent_records.size());
    node.files->sent_records.clear();
  };
  faults.push_back({"loss of unflushed WAL", after_stall(lose_unflushed_wal)});
  faults.push_back({"power loss of the primary and its witnesses",
                    after_stall([this, lose_unflushed_wal](PostgresNode& node) {
                      lose_unflushed_wal(node);
                      for (const Member& witness : list_witnesses(deployment_.record.active)) {
                        PostgresNode& host = *deployment_.find_node(witness.name);
                        host.machine.lose_power();
                        stop_node(host);
                      }
                    })});
  return faults;
}

void PostgresFaults::record_damage(const PostgresNode& node) {
  damage_row_ = deployment_.oracle.get_newest_row();
  if (const Member* witness = find_witness(deployment_.record.active, node.get_name())) {
    damaged_witnesses_.push_back(*witness);
  }
}

void PostgresFaults::erase_node(PostgresNode& node) {
  record_damage(node);
  node.machine.lose_power();
  node.machine.get_disk().restore_image({});
  node.files.reset();
  stop_node(node);
}

void PostgresFaults::postpone_witness(PostgresNode& node) {
  record_damage(node);
  node.machine.lose_power();
  node.restart_time = world_.get_time() + random_.draw_duration({2s, 12s});
}

std::vector<PostgresFaults::Fault> PostgresFaults::list_damage_faults() {
  return {{"empty disk", [this](PostgresNode& node) { erase_node(node); }},
          {"old disk",
           [this](PostgresNode& node) {
             if (node.type != kDatabase) return erase_node(node);
             const auto [entry, is_new] = old_files_.try_emplace(node.get_name(), *node.files);
             if (is_new) return;
             record_damage(node);
             stop_node(node);
             node.files = entry->second;
           }},
          {"loss of the primary and its witnesses", [this](PostgresNode&) {
             const Configuration active = deployment_.record.active;
             // The standby that is cut off last can have log that the new primary lacks.
             for (const Member& replica : active.replicas) {
               if (random_.draw_bool()) isolate_node(*deployment_.find_node(replica.name), 1);
             }
             erase_node(*deployment_.find_node(active.primary.name));
             for (const Member& witness : list_witnesses(active)) {
               PostgresNode& host = *deployment_.find_node(witness.name);
               has_returning_witnesses_ ? postpone_witness(host) : erase_node(host);
             }
             deployment_.allows_data_loss = true;
           }}};
}

bool PostgresFaults::has_recovered() {
  const StreamRecord& record = deployment_.record;
  const RowOracle& oracle = deployment_.oracle;
  const auto is_listed = [&](const Member& damaged) {
    const Member* witness = find_witness(record.active, damaged.name);
    return witness && witness->incarnation == damaged.incarnation;
  };
  const auto is_current = [&](const PostgresNode* node) {
    const Server* server = node->find_server();
    if (!server || (server != deployment_.find_primary() && !node->files->is_standby)) return false;
    // A restarted standby can be below the point at which its log has left the history.
    if (node->files->settings.contains("primary_slot_name") &&
        node->files->settings.at("primary_slot_name") == postgres::kDivergedSlotName) {
      return false;
    }
    const uint64_t row = server->position.last_row;
    return row > damage_row_ && oracle.is_ancestor(std::min(row, oracle.get_confirmed_row()),
                                                   std::max(row, oracle.get_confirmed_row()));
  };
  return !record.pending && record.active.previous_witnesses.empty() &&
         oracle.get_confirmed_row() > damage_row_ &&
         std::ranges::none_of(damaged_witnesses_, is_listed) &&
         std::ranges::all_of(deployment_.list_nodes(kDatabase), is_current);
}

}  // namespace walwitness::simulation
