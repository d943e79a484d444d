#pragma once

#include <map>

#include "tests/simulation/damage_injector.h"

namespace walwitness::simulation {

/// Injects a random subset of the fault kinds, at random times and at the steps of reconfigurations
/// and resyncs. Any number of faults that destroy no durable data can overlap.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, OperatorConsole& console, DamageInjector& damage);

  void start();
  /// Injects nothing more, and ends every fault except the loss of a machine.
  void heal();
  /// May inject a fault at one of the two nodes of a step.
  void handle_step(Node& source, Node& target);
  /// May inject a fault at the primary, a witness or a controller, after an edit that adds or
  /// removes the witness on `host`.
  void handle_edit(Stream& stream, Node& host);

 private:
  static constexpr size_t kMaxTriggeredFaultCount = 500;

  struct Fault {
    std::string name;
    /// Relative frequency among the enabled faults.
    size_t weight;
    std::function<void(Node& node, Duration duration)> inject;
  };

  std::vector<Fault> list_process_faults();
  std::vector<Fault> list_network_faults();
  std::vector<Fault> list_disk_faults();
  std::vector<Fault> list_registry_faults();
  std::vector<Fault> list_damage_faults();
  std::vector<Fault> list_operator_commands();
  std::vector<Fault> list_witness_faults();

  void inject_periodically();
  /// Injects a fault shortly, unless too many have been triggered.
  void trigger_fault(Node& node, std::string_view counter);
  void inject_fault(Node& node);
  /// Prefers primaries and their witnesses.
  Node& draw_node();
  Node& draw_peer(const Node& node);
  /// Returns an active stream that uses `node` if there is one, another one, or nullptr.
  Stream* draw_stream(const Node& node);
  void kill_node(Node& node, Duration downtime, bool is_power_lost);
  void remove_replica_slowly(const Stream& stream, Duration duration);
  void return_primary_after_seal(const Stream& stream);
  void roll_back_unnoticed(Stream& stream);
  /// Cuts one listed witness off from the primary, so that the others alone receive the log.
  Node& delay_witness(const Stream& stream, Duration duration);
  void delay_restart(Node& node, Duration downtime);
  void block_link(const Node& source, const Node& target, Duration duration);
  /// Runs `undo` after `duration`, or in `heal` if that is earlier.
  void schedule_undo(Duration duration, Task undo);
  /// Returns false if the task has already run.
  bool run_undo(uint64_t undo_id);

  Cluster& cluster_;
  World& world_;
  Random& random_;
  OperatorConsole& console_;
  DamageInjector& damage_;
  std::vector<Fault> faults_;
  bool is_active_ = false;
  size_t triggered_fault_count_ = 0;
  /// Runs once, after the next step of an operator's command.
  Task on_command_step_;
  /// Each runs once, after the next step that a controller takes on the node.
  std::map<const Node*, std::function<void(Node& controller)>> on_controller_step_;
  std::map<uint64_t, Task> undo_tasks_;
  uint64_t next_undo_id_ = 0;
};

}  // namespace walwitness::simulation
