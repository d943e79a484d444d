#pragma once

#include <algorithm>

#include "walwitness/types.h"

namespace walwitness {

/// The delay between retries: `min_delay` at first, then doubling up to `max_delay`.
class ExponentialDelay {
 public:
  ExponentialDelay(Duration min_delay, Duration max_delay)
      : min_delay_(min_delay), max_delay_(max_delay) {}

  /// Records a failure, and returns the delay before the next attempt.
  Duration record_failure() { return delay_ = std::clamp(2 * delay_, min_delay_, max_delay_); }
  void reset() { delay_ = {}; }

  bool has_failure() const { return delay_ != Duration::zero(); }
  bool is_at_maximum() const { return delay_ == max_delay_; }

 private:
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_{};
};

}  // namespace walwitness
