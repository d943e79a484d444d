#pragma once

#include <array>

#include "base/histogram.h"
#include "protocol/status_messages.h"

namespace walwitness {

/// Summarizes the recent latencies of one writer session.
class LatencyTracker {
 public:
  static constexpr Duration kWindow = std::chrono::seconds(5);
  /// At 10 samples per second, a longer route shows after 3 s, and a shorter one at once.
  static constexpr size_t kRoundTripCount = 30;

  void record_commit(TimePoint now, Duration latency);
  void record_round_trip(Duration round_trip);
  /// The quantiles cover the commits of the last one to two windows. The round trip is unknown
  /// before kRoundTripCount samples, so that a stall of either side is not taken for distance.
  StreamLatency get_latency(TimePoint now) const;

 private:
  TimePoint window_end_time_;
  Histogram current_latencies_ns_;
  Histogram previous_latencies_ns_;
  /// A ring. Entries are 0 until they are first written.
  std::array<Duration, kRoundTripCount> round_trips_{};
  size_t round_trip_count_ = 0;
};

}  // namespace walwitness
