#pragma once

#include <algorithm>
#include <utility>

#include "walwitness/types.h"

namespace walwitness {

/// Decides from periodic samples whether the standby witnesses receive log. Performs no I/O.
class HedgePolicy {
 public:
  /// Hedging ends after this many consecutive samples in which the first witness was on time.
  static constexpr int kRecoverySampleCount = 50;

  /// The first witness is late if `flush_lsn` is below the previous sample's `submitted_lsn`.
  void record_sample(Lsn submitted_lsn, Lsn flush_lsn) {
    const bool is_late = flush_lsn < std::exchange(submitted_lsn_, submitted_lsn);
    remaining_count_ = is_late ? kRecoverySampleCount : std::max(remaining_count_ - 1, 0);
  }
  bool is_hedging() const { return remaining_count_ > 0; }

 private:
  Lsn submitted_lsn_;
  int remaining_count_ = 0;
};

}  // namespace walwitness
