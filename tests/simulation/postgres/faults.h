#pragma once

#include "tests/simulation/postgres/deployment.h"

namespace walwitness::simulation {

/// Injects faults at random times, and just after changes of the stream's record. A machine loses
/// data only after the stream has recovered from the last such loss.
class PostgresFaults {
 public:
  PostgresFaults(Deployment& deployment, bool has_returning_witnesses);

  void start();
  /// Injects no further fault. Those in effect end by themselves.
  void stop() { is_running_ = false; }

 private:
  using Fault = std::pair<std::string_view, std::function<void(PostgresNode&)>>;

  std::vector<Fault> list_process_faults();
  std::vector<Fault> list_server_faults();
  std::vector<Fault> list_unflushed_wal_faults();
  std::vector<Fault> list_damage_faults();
  void schedule_fault();
  void inject_fault();
  PostgresNode& draw_node();
  Duration draw_duration();
  void stop_node(PostgresNode& node);
  void isolate_node(PostgresNode& node, double link_probability);
  void erase_node(PostgresNode& node);
  /// The witness keeps its disk, and returns once the operator has usually run an override.
  void postpone_witness(PostgresNode& node);
  void record_damage(const PostgresNode& node);
  bool has_recovered();

  Deployment& deployment_;
  World& world_;
  Random& random_;
  bool has_returning_witnesses_;
  Duration interval_;
  double trigger_probability_;
  bool is_running_ = false;
  /// The newest row, and the witnesses, at the last loss of data.
  uint64_t damage_row_ = 0;
  std::vector<Member> damaged_witnesses_;
  std::map<std::string, ServerFiles> old_files_;
};

}  // namespace walwitness::simulation
