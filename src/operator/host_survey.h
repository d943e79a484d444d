#pragma once

#include "controller/cluster_state.h"
#include "controller/control_context.h"

namespace walwitness {

/// Records the health of every registered log host in a ClusterState, for a command's placement.
///
/// A command on a saturated machine is slow in all of its handshakes, which says nothing about any
/// host. So a host fails only if it stays silent for probe_timeout after the latest answer of
/// another one, and that timeout counts only the time in which this process could have received an
/// answer.
class HostSurvey {
 public:
  /// The hosts report only `stream`, or all streams if that is empty. `on_done` runs in a later
  /// event, and may destroy the survey.
  HostSurvey(const ControlContext& context, ClusterState& cluster, const std::string& stream,
             Task on_done);

 private:
  void count_tick();
  void finish();

  ClusterState& cluster_;
  Task on_done_;
  std::set<std::string> awaited_hosts_;
  /// The timeout is a series of short timers, each of which is late by this process's own delay.
  const Duration tick_interval_;
  int remaining_tick_count_ = 0;
  std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace walwitness
