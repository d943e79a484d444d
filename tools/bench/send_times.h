#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "walwitness/types.h"

namespace walwitness::bench {

/// Samples of when a primary sent its log, for replicas whose log has no timestamps of the
/// benchmark. One thread records, and any thread reads.
class SendTimes {
 public:
  /// Keeps at most one sample per millisecond.
  void record_send(uint64_t end_offset, TimePoint time) {
    if (time < next_sample_time_) return;
    next_sample_time_ = time + std::chrono::milliseconds(1);
    const std::lock_guard lock(mutex_);
    samples_.push_back({end_offset, time});
  }

  /// If the sample at `next_index` ends at or before `received_offset`, advances `next_index` and
  /// returns the sample's time.
  std::optional<TimePoint> take_time(uint64_t received_offset, size_t& next_index) const {
    const std::lock_guard lock(mutex_);
    if (next_index == samples_.size() || samples_[next_index].end_offset > received_offset) {
      return std::nullopt;
    }
    return samples_[next_index++].time;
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
