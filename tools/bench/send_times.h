#pragma once

#include <deque>
#include <mutex>

#include "base/histogram.h"
#include "tools/bench/measurement.h"

namespace walwitness::bench {

/// Samples of when a primary sent its log, for replicas whose log has no timestamps of the
/// benchmark. One thread records, and any thread reads.
class SendTimes {
 public:
  /// Keeps at most one sample per millisecond, and none outside the measured interval.
  void record_send(const Schedule& schedule, uint64_t end_offset, TimePoint time) {
    if (time < next_sample_time_ || !schedule.is_measured(time)) return;
    next_sample_time_ = time + std::chrono::milliseconds(1);
    const std::lock_guard lock(mutex_);
    samples_.push_back({end_offset, time});
  }

  /// Records the lag of the samples from `next_index` that end at or before `received_offset`, and
  /// advances `next_index`.
  void record_lags(uint64_t received_offset, TimePoint time, size_t& next_index,
                   Histogram& lags_ns) const {
    const std::lock_guard lock(mutex_);
    for (; next_index < samples_.size() && samples_[next_index].end_offset <= received_offset;
         ++next_index) {
      lags_ns.record(std::max(time - samples_[next_index].time, Duration{}).count());
    }
  }

 private:
  struct Sample {
    uint64_t end_offset = 0;
    TimePoint time;
  };

  TimePoint next_sample_time_;
  mutable std::mutex mutex_;
  std::deque<Sample> samples_;
};

}  // namespace walwitness::bench
