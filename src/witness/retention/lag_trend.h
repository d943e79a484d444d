#pragma once

#include <vector>

#include "walwitness/types.h"

namespace walwitness {

/// Tells whether a connected replica that is far behind gains on its primary. Performs no I/O.
class LagTrend {
 public:
  /// A replica falls behind if its lag was high throughout this time, and is no lower at its end.
  static constexpr Duration kInterval = std::chrono::seconds(10);
  /// A lag is high above this plus the log of kNormalLagSeconds.
  static constexpr uint64_t kNormalLagBytes = 32 * kMiB;
  static constexpr uint64_t kNormalLagSeconds = 2;

  void add_sample(TimePoint time, uint64_t lag_bytes, uint64_t ingest_bytes_per_second);
  bool is_falling_behind() const;

 private:
  struct Sample {
    TimePoint time;
    uint64_t lag_bytes = 0;
  };

  /// High lags, oldest first. Only the first can be older than kInterval.
  std::vector<Sample> samples_;
};

}  // namespace walwitness
