#pragma once

#include "controller/attempt_runner.h"
#include "controller/escalation_policy.h"

namespace walwitness {

/// The one procedure that changes a stream's term: runs the attempts that the EscalationPolicy asks
/// for. Destruction abandons it.
class Reconfiguration {
 public:
  /// `on_done` may destroy the reconfiguration.
  Reconfiguration(const ControlContext& context, ClusterState& cluster, StoredStream stream,
                  ReconfigurationRequest request, ProgressHandler on_progress,
                  std::function<void(ReconfigurationResult)> on_done);

 private:
  void start_attempt(StoredStream stream, ReconfigurationRequest request);
  void handle_attempt(const AttemptResult& attempt, StoredStream stream);

  ControlContext context_;
  ClusterState& cluster_;
  ProgressHandler on_progress_;
  std::function<void(ReconfigurationResult)> on_done_;
  const Cause cause_;
  const TimePoint start_time_;
  EscalationPolicy policy_;
  std::string step_durations_;
  std::unique_ptr<AttemptRunner> runner_;
};

}  // namespace walwitness
