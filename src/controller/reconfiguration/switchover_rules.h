#pragma once

#include "controller/reconfiguration/reconfiguration_options.h"
#include "controller/reconfiguration/status_snapshot.h"

/// A promotion that an operator requests is a switchover, with checks that need the answers of the
/// primary and of a witness. It becomes a failover only on the evidence that a FailureDetector
/// needs. Performs no I/O.
namespace walwitness {

class SwitchoverRules {
 public:
  SwitchoverRules(const ReconfigurationOptions& options, Duration failure_timeout);

  /// Succeeds if `snapshot` shows that the stream serves, or that a member has failed. No probe has
  /// shown either for `wait_duration`.
  Status check_state_known(const Configuration& base, const StatusSnapshot& snapshot,
                           Duration wait_duration) const;
  /// The lowest wait_duration after which a primary that has not answered can count as failed.
  Duration get_primary_timeout() const { return failure_timeout_ / 2; }
  /// A member that had failed at wait_duration=0 has shown that by this time.
  Duration get_max_wait_duration() const { return witness_timeout_ + probe_timeout_; }

 private:
  Status check_primary_failed(const Configuration& base, const StatusSnapshot& snapshot,
                              Duration wait_duration) const;
  Status check_witnesses_failed(const Configuration& base, const StatusSnapshot& snapshot,
                                Duration wait_duration) const;

  Duration failure_timeout_;
  Duration probe_timeout_;
  /// Exceeds the time after which a controller replaces a witness, which allows a switchover again.
  Duration witness_timeout_;
};

}  // namespace walwitness
