#pragma once

#include "postgres/process_sample.h"
#include "postgres_control/node/node_session.h"
#include "postgres_control/readiness/setting_checks.h"
#include "protocol/readiness_messages.h"
#include "registry/schema.h"
#include "walwitness/registry.h"

namespace walwitness::postgres {

/// Runs DatabaseDriver::check_readiness on one node, over a connection of its own, or inspect_node,
/// over one of a pool. With a configuration of term 0, the node is about to be attached, and
/// check_nodes checks its settings.
class ReadinessCheck {
 public:
  /// `on_done` may destroy the check.
  ReadinessCheck(EventLoop& loop, Registry& registry, SessionPool& shared_sessions,
                 bool is_inspection, Configuration configuration, Member node,
                 std::vector<NodeRecord> hosts, Duration timeout, Callback<NodeReadiness> on_done);

  bool has_unverified_log() const { return standby_state_ && standby_state_->has_unverified_log; }

 private:
  /// One thing that a failover would do or rely on.
  struct Step {
    /// Completes "it cannot ...", if the query fails.
    std::string action;
    std::string fix;
    /// Returns one row for each problem.
    std::string query;
    /// If not empty, the problems concern only this log host.
    std::string host;
  };

  void open_session();
  void handle_state(const NodeState& state);
  void read_fingerprint(const NodeState& state);
  void check_postmaster(const ProcessSample& first, const Task& on_done);
  void read_settings();
  void plan_steps(const NodeState& state);
  void plan_tablespace_markers();
  void plan_login(const NodeState& state, const NodeRecord& host);
  void run_next_step();
  void check_patroni();
  void refresh_failover_slots(bool should_update_copies);
  void check_failover_slots();
  void wait_for_replay();
  void add_problem(std::string problem);
  void handle_failure(const Error& error);

  EventLoop& loop_;
  Registry& registry_;
  const Configuration configuration_;
  const Member node_;
  const std::vector<NodeRecord> hosts_;
  /// The primary's answer, in the form of kFailoverSlotsSetting.
  std::optional<std::string> failover_slots_;
  /// The arguments of check_slot_copies, until that has run. Only if the standby has logical slots.
  std::optional<NodeSettings> slot_copy_settings_;
  std::string original_slots_;
  /// Until then the check waits for the primary's list of slots.
  TimePoint slot_list_deadline_;
  const Duration timeout_;
  Callback<NodeReadiness> on_done_;
  NodeReadiness findings_;
  /// See SettingFindings. Added to the findings last.
  std::string restart_problem_;
  /// The first one is running. Empty until the node has answered.
  std::deque<Step> steps_;
  /// The first answer of an attached standby, which must replay to its end_lsn by the deadline.
  std::optional<NodeState> standby_state_;
  TimePoint replay_deadline_;
  const bool is_inspection_;
  SessionPool own_sessions_;
  SessionPool& sessions_;
  NodeSession* session_ = nullptr;
  Lifetime lifetime_;
};

}  // namespace walwitness::postgres
