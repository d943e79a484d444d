#pragma once

#include "controller/cluster_state.h"
#include "controller/control_context.h"

namespace walwitness {

/// Fills in the missing fields of the ClusterRecord. Only a recovery changes a field that is set.
class ClusterRecordWriter {
 public:
  ClusterRecordWriter(const ControlContext& context, const ClusterState& cluster)
      : context_(context), cluster_(cluster) {}

  /// The leader calls this periodically, while no rollback is reported.
  void update_record();

 private:
  bool can_assign_cluster_id() const;

  ControlContext context_;
  const ClusterState& cluster_;
  TimePoint next_write_time_;
  /// Every write proposes the same one, since one that has timed out can land after a restore.
  uint64_t proposed_cluster_id_ = 0;
};

}  // namespace walwitness
