#pragma once

#include <algorithm>

#include "tools/bench/report.h"

namespace walwitness::bench {

struct Interval {
  TimePoint begin_time;
  TimePoint end_time;
  bool contains(TimePoint time) const { return time >= begin_time && time < end_time; }
};

/// Returns the interval whose effects are attributed to `fault`, an element of `faults`: until 2 s
/// after it was undone, or until the next fault.
template <typename Fault>
Interval get_effect_interval(const Fault& fault, const std::vector<Fault>& faults) {
  Interval interval{fault.begin_time, fault.end_time + std::chrono::seconds(2)};
  for (const Fault& other : faults) {
    if (other.begin_time < fault.end_time || &other == &fault) continue;
    interval.end_time = std::min(interval.end_time, other.begin_time);
  }
  return interval;
}

/// What one fault did to the commits of all streams.
class FaultEffect {
 public:
  /// `claim_to_commit` is nullopt if the stream was not reconfigured.
  void add_affected_stream(const std::string& stream, Duration longest_gap,
                           std::optional<Duration> claim_to_commit);
  void add_unaffected_commit(Duration latency) { unaffected_.record_latency(latency); }
  void add_figures(Json& row) const;

 private:
  Json streams_ = Json::array();
  std::optional<Duration> longest_gap_;
  std::optional<Duration> longest_claim_to_commit_;
  CommitStatistics unaffected_;
};

}  // namespace walwitness::bench
