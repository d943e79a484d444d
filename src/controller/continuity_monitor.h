#pragma once

#include "controller/cluster_state.h"
#include "controller/control_context.h"

namespace walwitness {

/// Adds each new process of the registry's store to ClusterRecord::process_ids: at once while a
/// listed one still runs, and otherwise once log hosts with more than half of the votes have no
/// mark above the stream records. Standbys run it too, since they may use other members.
class ContinuityMonitor {
 public:
  ContinuityMonitor(const ControlContext& context, ClusterState& cluster);

 private:
  void list_processes();
  void review_processes(std::vector<uint64_t> process_ids);
  void list_marks();
  void compare_marks(const std::vector<RegistryEntry>& entries);
  void write_process_ids();
  void schedule_review();

  ControlContext context_;
  ClusterState& cluster_;
  /// The running processes that the record lacks.
  std::vector<uint64_t> new_ids_;
  /// Of the log hosts that have answered.
  std::map<std::string, std::vector<RegistryMark>> marks_;
  size_t outstanding_count_ = 0;
  std::unique_ptr<Timer> review_timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
