#pragma once

#include <deque>
#include <optional>

#include "walwitness/result.h"
#include "walwitness/types.h"

namespace walwitness {

/// Keeps a primary's backlog short enough to commit before the clients' timeout. A burst or an
/// outage makes writes wait; only a lasting overload refuses them. See journal/overload.md.
/// Serves one term. Performs no I/O.
class AdmissionControl {
 public:
  /// `start_lsn` is where the term's first record will begin.
  AdmissionControl(Duration commit_timeout, Lsn start_lsn);

  /// `wait_duration` is how long the write waited before its append.
  void record_append(TimePoint now, Lsn end_lsn, Duration wait_duration);
  void record_progress(TimePoint now, Lsn applied_lsn);

  /// Returns true if the backlog is as large as the recent throughput permits.
  bool is_congested(TimePoint now) const;
  /// Returns true if a write that cannot be appended at once must be refused instead of waiting.
  bool is_overloaded(TimePoint now) const;
  /// Returns the kOverloaded error for such a write.
  Error refuse_write();

 private:
  /// Consecutive records that were appended within one sample interval.
  struct AppendSample {
    TimePoint time;
    Lsn end_lsn;
    Duration min_wait_duration;
  };
  struct ProgressSample {
    /// Less idle_duration_, because time without a backlog says nothing about the capacity.
    TimePoint time;
    /// The value of counted_bytes_ before `time`.
    uint64_t previous_bytes = 0;
  };

  uint64_t count_applied_bytes(TimePoint begin_time) const;
  bool is_in_late_period(TimePoint now) const;

  const Duration commit_timeout_;
  Lsn applied_lsn_;
  TimePoint progress_time_;
  Duration idle_duration_{};
  uint64_t counted_bytes_ = 0;
  /// The records that are not applied yet.
  std::deque<AppendSample> appends_;
  std::deque<ProgressSample> progress_;
  /// The first and last time of the latest period in which commits were late.
  TimePoint late_begin_time_;
  std::optional<TimePoint> late_end_time_;
  bool was_commit_slow_ = false;
  bool has_refused_ = false;
};

}  // namespace walwitness
