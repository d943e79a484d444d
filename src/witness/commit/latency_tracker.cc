#include "witness/commit/latency_tracker.h"

#include <algorithm>

namespace walwitness {

void LatencyTracker::record_commit(TimePoint now, Duration latency) {
  if (now >= window_end_time_) {
    previous_latencies_ns_ = std::exchange(current_latencies_ns_, {});
    if (now >= window_end_time_ + kWindow) previous_latencies_ns_ = {};
    window_end_time_ = now + kWindow;
  }
  current_latencies_ns_.record(latency.count());
}

void LatencyTracker::record_round_trip(Duration round_trip) {
  round_trips_[round_trip_count_++ % kRoundTripCount] = std::max(round_trip, Duration(1));
}

StreamLatency LatencyTracker::get_latency(TimePoint now) const {
  Histogram latencies_ns;
  if (now < window_end_time_ + kWindow) latencies_ns = current_latencies_ns_;
  if (now < window_end_time_) latencies_ns.merge(previous_latencies_ns_);
  return {Duration(latencies_ns.get_quantile(0.5)), Duration(latencies_ns.get_quantile(0.99)),
          std::ranges::min(round_trips_)};
}

}  // namespace walwitness
