#pragma once

#include "controller/cluster_state.h"
#include "controller/control_context.h"

namespace walwitness {

/// Records the health of every registered log host in a ClusterState, for a command's placement.
///
/// A command on a saturated machine is slow in all of its handshakes, which says nothing about any
/// host. So a host counts as failed only if it stays silent while the others have answered: the
/// survey ends probe_timeout after the latest answer, or later if that answer was slower.
class HostSurvey {
 public:
  /// The hosts report only `stream`, or all streams if that is empty. `on_done` runs in a later
  /// event, and may destroy the survey.
  HostSurvey(const ControlContext& context, ClusterState& cluster, const std::string& stream,
             Task on_done);

 private:
  void finish();

  ClusterState& cluster_;
  Task on_done_;
  std::set<std::string> awaited_hosts_;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
