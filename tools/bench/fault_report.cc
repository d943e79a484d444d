#include "tools/bench/fault_report.h"

#include <algorithm>

namespace walwitness::bench {
namespace {

/// A fault's effects are attributed to it for this long after it was undone, or until the next one.
constexpr Duration kRecoveryInterval = std::chrono::seconds(2);

struct Interval {
  TimePoint begin_time;
  TimePoint end_time;
  bool contains(TimePoint time) const { return time >= begin_time && time < end_time; }
};

Duration find_longest_gap(const StreamMeter& meter, const Interval& interval) {
  Duration longest{};
  for (const CommitGap& gap : meter.get_gaps()) {
    if (gap.end_time < interval.begin_time || gap.begin_time >= interval.end_time) continue;
    longest = std::max(longest, gap.get_length());
  }
  return longest;
}

/// Returns the time from the first claim in `interval` to the first commit after its activation.
std::optional<Duration> find_claim_to_commit(const std::vector<Reconfiguration>& reconfigurations,
                                             const StreamMeter& meter, const Interval& interval) {
  for (const Reconfiguration& change : reconfigurations) {
    if (!interval.contains(change.claim_time)) continue;
    const std::deque<CommitGap>& gaps = meter.get_gaps();
    const auto gap =
        std::ranges::lower_bound(gaps, change.activation_time, {}, &CommitGap::end_time);
    if (gap == gaps.end()) return std::nullopt;
    return CommitGap{change.claim_time, gap->end_time}.get_length();
  }
  return std::nullopt;
}

Json convert_optional(const std::optional<Duration>& duration) {
  return duration ? convert_to_microseconds(*duration) : Json();
}

Json describe_fault(const Cluster& cluster, const Measurement& measurement,
                    const FaultRecord& record, const Interval& interval) {
  Json streams = Json::array();
  std::optional<Duration> longest_gap;
  std::optional<Duration> longest_claim_to_commit;
  CommitStatistics unaffected;
  for (size_t index = 0; index < cluster.streams.size(); ++index) {
    const StreamMeter& meter = measurement.get_meter(index);
    if (!record.targets.affected_streams.contains(index)) {
      for (const CommitSample& sample : meter.get_samples()) {
        if (interval.contains(sample.scheduled_time)) unaffected.record_latency(sample.latency);
      }
      continue;
    }
    const std::optional<Duration> gap = find_longest_gap(meter, interval);
    const std::optional<Duration> claim_to_commit = find_claim_to_commit(
        cluster.topology.get_reconfigurations(cluster.streams[index]), meter, interval);
    longest_gap = std::max(longest_gap, gap);
    longest_claim_to_commit = std::max(longest_claim_to_commit, claim_to_commit);
    streams.push_back({{"name", cluster.streams[index]},
                       {"longest_commit_gap_us", convert_optional(gap)},
                       {"claim_to_commit_us", convert_optional(claim_to_commit)}});
  }
  const bool has_unaffected = unaffected.latencies_ns.get_count() + unaffected.failed_count > 0;
  const TimePoint measure_time = measurement.get_schedule().measure_time;
  return {{"start_s", round_figure(convert_to_seconds(record.begin_time - measure_time))},
          {"end_s", round_figure(convert_to_seconds(record.end_time - measure_time))},
          {"action", get_name(kFaultActionNames, record.fault.action)},
          {"role", get_name(kRoleNames, record.fault.role)},
          {"targets", record.targets.names},
          {"affected_streams", streams.size()},
          {"longest_commit_gap_us", convert_optional(longest_gap)},
          {"claim_to_commit_us", convert_optional(longest_claim_to_commit)},
          {"unaffected_p99_us",
           has_unaffected ? convert_to_microseconds(unaffected.get_latency(0.99)) : Json()},
          {"streams", streams}};
}

}  // namespace

Json build_fault_report(const Cluster& cluster, const Measurement& measurement,
                        const std::vector<FaultRecord>& records) {
  Json rows = Json::array();
  for (const FaultRecord& record : records) {
    Interval interval{record.begin_time, record.end_time + kRecoveryInterval};
    for (const FaultRecord& other : records) {
      if (other.begin_time < record.end_time || &other == &record) continue;
      interval.end_time = std::min(interval.end_time, other.begin_time);
    }
    rows.push_back(describe_fault(cluster, measurement, record, interval));
  }
  return rows;
}

}  // namespace walwitness::bench
