#pragma once

#include "journal/journal.h"

namespace walwitness {

/// Predicts how long a stream's new log will be stored, from how its replicas have kept up.
/// Performs no I/O.
class LifetimeEstimator {
 public:
  struct Sample {
    TimePoint time;
    Lsn commit_lsn;
    /// The lowest position of a slot that is not broken, and the lowest that anything needs.
    Lsn slot_lsn;
    Lsn needed_lsn;
    bool has_disconnected_slot = false;
    /// The stream may break the slot at slot_lsn if the journal runs out of segments.
    bool is_evictable = false;
  };

  RetentionClass classify(const Sample& sample);

 private:
  /// Detects that a position stays behind commit_lsn.
  struct LagWatch {
    /// Returns true until `hold` after the position has last lagged by `limit`.
    bool is_lagging(const Sample& sample, Lsn lsn, Duration limit, Duration hold);

    /// commit_lsn at marker_time. The marker moves when the position has reached it.
    Lsn marker_lsn;
    TimePoint marker_time;
    TimePoint hold_end_time;
  };

  LagWatch slot_watch_;
  LagWatch need_watch_;
};

}  // namespace walwitness
