#pragma once

#include <algorithm>

#include "walwitness/types.h"

namespace walwitness {

/// A delay that doubles with each event, and halves for each `decay_interval` without one.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay, Duration decay_interval)
      : initial_delay_(initial_delay), max_delay_(max_delay), decay_interval_(decay_interval) {}

  void record_event(TimePoint now) {
    const int64_t quiet_count = std::max(now - ready_time_, Duration{}) / decay_interval_;
    const Duration decayed_delay =
        quiet_count < 63 ? delay_ / (int64_t{1} << quiet_count) : Duration{};
    delay_ = std::clamp(2 * decayed_delay, initial_delay_, max_delay_);
    ready_time_ = now + delay_;
  }
  /// Starts the current delay again, without raising it.
  void restart(TimePoint now) { ready_time_ = now + delay_; }
  void reset() {
    delay_ = {};
    ready_time_ = {};
  }
  Duration get_delay() const { return delay_; }
  bool is_ready(TimePoint now) const { return now >= ready_time_; }

 private:
  Duration initial_delay_;
  Duration max_delay_;
  Duration decay_interval_;
  Duration delay_{};
  TimePoint ready_time_;
};

}  // namespace walwitness
