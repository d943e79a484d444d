#pragma once

#include <atomic>

#include "controller/backoff.h"
#include "postgres_agent/blocked_standby.h"
#include "postgres_agent/log_reporter.h"
#include "postgres_agent/progress_publisher.h"
#include "postgres_agent/repair_policy.h"
#include "postgres_agent/restart_lock.h"
#include "postgres_control/rejoin/lock_file.h"
#include "postgres_control/rejoin/rejoin.h"

namespace walwitness::postgres {

/// Keeps the node on this machine running, and rejoins it when it needs that. Every method blocks.
/// It has no state that a restart may not lose, except a file that marks a server which it stopped.
class NodeSupervisor {
 public:
  /// `primary_time` is that of the RoleServer.
  NodeSupervisor(ClusterClient& client, RejoinRequest request,
                 const std::atomic<TimePoint>& primary_time);

  /// Observes the node, makes at most one repair, and waits for the next review.
  void supervise_node();

 private:
  void observe_and_repair();
  ServerState observe_server();
  void observe_stream(NodeObservation& node);
  void find_defect(const Configuration& active, NodeObservation& node);
  void find_unusable_slot_copy(const Configuration& active, const StreamStatus& witness,
                               NodeObservation& node);
  bool is_stalled_at(const std::string& position);
  bool is_recovery_stalled_at(const std::string& position);
  bool is_serving_locally();
  Status answer_backups();
  Status run_repair(const RepairAction& action);
  Status complete_wal();
  Status wait_for_witness();
  Status start_server();
  void set_progress(std::string text);
  TimePoint get_time() const { return client_.get_loop().get_time(); }

  ClusterClient& client_;
  const RejoinRequest request_;
  const std::atomic<TimePoint>& primary_time_;
  const DataDirectory directory_;
  /// Exists from before the agent stops the server until the server runs again.
  const std::filesystem::path repair_marker_;
  BlockedStandby blocked_standby_;
  ProgressPublisher publisher_;
  LogReporter log_reporter_{client_, directory_, request_.node};
  RestartLock restart_lock_{client_, request_.node};
  Backoff backoff_;
  std::string progress_;
  /// The last one that was read.
  std::optional<Configuration> configuration_;
  TimePoint next_stream_check_time_;
  TimePoint next_barrier_check_time_;
  std::optional<LockFile> lock_file_;
  /// Since when the server has accepted connections.
  std::optional<TimePoint> ready_time_;
  /// Since when the standby's replay, or the consumer of a slot that it lacks, has been at
  /// stall_position_.
  std::optional<TimePoint> stall_time_;
  std::string stall_position_;
  ProcessSample recovery_sample_;
  /// The failover slots for which the standby was rejoined since a standby was last promotable.
  std::string copied_slots_;
  int start_count_ = 0;
  bool has_replaced_data_ = false;
  bool had_primary_ = true;
};

}  // namespace walwitness::postgres
