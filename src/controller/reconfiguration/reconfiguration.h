#pragma once

#include "controller/reconfiguration/attempt_runner.h"
#include "controller/reconfiguration/escalation_policy.h"

namespace walwitness {

/// The one way in which a stream's members change. It runs a WitnessChange if the request permits
/// that, and otherwise the attempts that the EscalationPolicy asks for. Destruction abandons it.
class Reconfiguration {
 public:
  /// `on_done` may destroy the reconfiguration.
  Reconfiguration(const ControlContext& context, ClusterState& cluster, StoredStream stream,
                  ReconfigurationRequest request, ProgressHandler on_progress,
                  std::function<void(ReconfigurationResult)> on_done);

  /// False while it stays within the active term, so that it can be abandoned at no cost.
  bool may_claim_term() const { return policy_.has_value(); }

 private:
  void start_change(StoredStream stream);
  void handle_change(const AttemptResult& change, StoredStream stream);
  void start_attempt(StoredStream stream, ReconfigurationRequest request);
  void handle_attempt(const AttemptResult& attempt, StoredStream stream);
  void finish(ReconfigurationResult result, const std::string& stream, TimePoint end_time);

  ControlContext context_;
  ClusterState& cluster_;
  ProgressHandler on_progress_;
  std::function<void(ReconfigurationResult)> on_done_;
  ReconfigurationRequest request_;
  const TimePoint start_time_;
  std::set<std::string> failed_hosts_;
  std::optional<Error> host_error_;
  std::optional<EscalationPolicy> policy_;
  std::string step_durations_;
  std::unique_ptr<AttemptRunner> runner_;
};

}  // namespace walwitness
