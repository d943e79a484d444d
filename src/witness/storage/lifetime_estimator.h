#pragma once

#include "journal/journal.h"

namespace walwitness {

/// Predicts how long a stream's new log will be stored, from its rate and from how its replicas
/// have kept up. Performs no I/O.
class LifetimeEstimator {
 public:
  struct Sample {
    TimePoint time;
    Lsn commit_lsn;
    /// The lowest position of a slot that is not broken, and the lowest that the archive or an
    /// upload needs.
    Lsn slot_lsn;
    Lsn needed_lsn;
    /// See StreamAdapter::get_release_unit_bytes.
    uint64_t release_unit_bytes = 0;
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

  void update_rate(const Sample& sample);

  LagWatch slot_watch_;
  LagWatch need_watch_;
  /// The previous sample, and a moving average of the commit rate up to it.
  std::optional<TimePoint> sample_time_;
  Lsn commit_lsn_;
  double bytes_per_second_ = 0;
  /// The stream takes so long to fill a release unit that its log counts as retained.
  bool is_release_slow_ = false;
};

}  // namespace walwitness
