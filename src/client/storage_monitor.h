#pragma once

#include "client/log_retention.h"
#include "client/primary_role.h"
#include "client/replica_role.h"
#include "client/stall_detector.h"

namespace walwitness {

/// Keeps a database node's log within its space: starts checkpoints, releases log, tells the
/// database when it may append, and reports storage that makes no progress.
class StorageMonitor {
 public:
  StorageMonitor(NodeContext context, const PrimaryRole& primary, const ReplicaRole& replica);

  /// See DatabaseNode::is_full.
  bool is_full() const;
  /// Returns true if a write can neither be appended nor wait, because of an overload.
  bool must_refuse_write() const { return is_overloaded() && is_blocked(); }
  Status check_record_size(size_t size) const;
  /// See StallDetector::get_disk_problem.
  const std::string& get_disk_problem() const { return stall_detector_.get_disk_problem(); }
  /// Returns the slots that a witness reported last.
  const std::vector<Slot>& get_slots() const { return slot_report_.slots; }

  void receive_slots(const std::vector<Slot>& slots);
  void forget_slots() { slot_report_ = {}; }
  void schedule_maintenance() const;
  /// Notifies the database if it waits for space, and is_full has become false.
  void report_available_space();
  /// Tells the witnesses of a primary why its commits wait.
  void report_stall() const;

 private:
  void maintain_log();
  void reserve_checkpoint_space() const;
  bool is_blocked() const;
  bool is_overloaded() const;
  bool is_log_full() const;
  void detect_stall();

  const NodeContext context_;
  const PrimaryRole& primary_;
  const ReplicaRole& replica_;
  ReportedSlots slot_report_;
  /// The local log counts as full above this size.
  uint64_t max_log_bytes_;
  mutable bool is_space_awaited_ = false;
  std::unique_ptr<Timer> maintenance_timer_;
  StallDetector stall_detector_;
  std::unique_ptr<Timer> stall_timer_;
};

}  // namespace walwitness
