#pragma once

#include <set>

#include "controller/cluster_state.h"
#include "controller/control_context.h"
#include "controller/reconfiguration/status_snapshot.h"

namespace walwitness {

/// Probes a stream's nodes, and the log hosts of unknown health, all at once. This also opens the
/// connections that the later steps use.
class StatusCollector {
 public:
  /// `on_change` runs after each answer, and may destroy the collector. The health of each probed
  /// host is recorded in `cluster`.
  StatusCollector(const ControlContext& context, ClusterState& cluster, const Configuration& base,
                  const std::set<std::string>& unreachable_nodes, Task on_change);

  const StatusSnapshot& get_snapshot() const { return snapshot_; }
  bool is_complete() const { return outstanding_count_ == 0; }

 private:
  void probe_host(const Member& host, const std::string& stream, bool is_witness);
  void count_answer();

  ControlContext context_;
  ClusterState& cluster_;
  Task on_change_;
  StatusSnapshot snapshot_;
  size_t outstanding_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace walwitness
