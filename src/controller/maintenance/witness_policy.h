#pragma once

#include "controller/backoff.h"
#include "controller/reconfiguration/escalation_policy.h"
#include "controller/supervision.h"

namespace walwitness {

/// Decides when a controller changes one stream's witnesses within the term. In order, it removes a
/// failed one, finishes an abandoned change, and restores witness_count. Performs no I/O.
class WitnessPolicy {
 public:
  struct Decision {
    std::optional<ReconfigurationRequest> request;
    /// Time alone can make a change due.
    bool is_waiting = false;
    /// Why the stream keeps fewer witnesses than it should have.
    std::string blocking_reason;
  };

  explicit WitnessPolicy(const Supervision& supervision);

  /// Call it when the record has changed.
  void follow_record(const StreamRecord& record, TimePoint now);
  void restart_observation(const StreamRecord& record, TimePoint now);
  WitnessMonitor& get_monitor() { return monitor_; }

  /// A request that is returned while `is_changing` replaces the running change.
  Decision decide(const StreamRecord& record, TimePoint now, bool is_changing);
  /// Call them for each of the controller's reconfigurations.
  void record_start(const ReconfigurationRequest& request);
  void record_result(const ReconfigurationResult& result, TimePoint now);
  /// Replaces record_result for a reconfiguration that another one ends.
  void record_interruption(TimePoint now);
  /// True if only a new term is likely to let a witness leave or join.
  bool is_change_stuck() const { return is_change_stuck_; }

 private:
  Decision decide_addition(const Configuration& active, TimePoint now);
  std::string choose_surplus_witness(const Configuration& active) const;

  const Supervision& supervision_;
  WitnessMonitor monitor_;
  Term term_;
  TimePoint record_time_;
  /// The controller's last request, until the record shows no unfinished change.
  std::optional<ReconfigurationRequest> own_request_;
  /// Spaces changes after a failed one.
  Backoff retry_backoff_;
  /// Spaces additions that copy log, so that a failing host is not added and removed without end.
  Backoff addition_backoff_;
  std::optional<TimePoint> blocked_time_;
  bool is_change_stuck_ = false;
};

}  // namespace walwitness
