#pragma once

#include "controller/cluster_state.h"
#include "controller/control_context.h"

namespace walwitness {

/// Keeps a standby controller connected to every replica. Otherwise a leader that takes over during
/// the failover of a fleet would begin with a login to each, on machines that are saturated.
class ConnectionKeeper {
 public:
  ConnectionKeeper(const ControlContext& context, const ClusterState& cluster)
      : context_(context), cluster_(cluster) {}

  /// Visits the streams that are due, so that a round takes DatabaseDriver::kConnectionInterval.
  void handle_tick(Duration tick_interval);

 private:
  ControlContext context_;
  const ClusterState& cluster_;
  std::string last_stream_;
  std::set<std::string> contacted_streams_;
  /// The number of streams that are due, including a fraction of the next one.
  double due_count_ = 0;
};

}  // namespace walwitness
