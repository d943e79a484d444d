#include "tools/bench/fault_report.h"

#include <algorithm>

#include "tools/bench/fault_effect.h"

namespace walwitness::bench {
namespace {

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

Json describe_fault(const Cluster& cluster, const Measurement& measurement,
                    const FaultRecord& record, const Interval& interval) {
  FaultEffect effect;
  const Interval first_second{record.begin_time, record.begin_time + std::chrono::seconds(1)};
  CommitStatistics first_commits;
  for (size_t index = 0; index < cluster.streams.size(); ++index) {
    const StreamMeter& meter = measurement.get_meter(index);
    if (!record.targets.affected_streams.contains(index)) {
      for (const CommitSample& sample : meter.get_samples()) {
        if (interval.contains(sample.scheduled_time)) effect.add_unaffected_commit(sample.latency);
      }
      continue;
    }
    for (const CommitSample& sample : meter.get_samples()) {
      if (first_second.contains(sample.scheduled_time))
        first_commits.record_latency(sample.latency);
    }
    effect.add_affected_stream(
        cluster.streams[index], find_longest_gap(meter, interval),
        find_claim_to_commit(cluster.topology.get_reconfigurations(cluster.streams[index]), meter,
                             interval));
  }
  const TimePoint measure_time = measurement.get_schedule().measure_time;
  Json row = {{"start_s", round_figure(convert_to_seconds(record.begin_time - measure_time))},
              {"end_s", round_figure(convert_to_seconds(record.end_time - measure_time))},
              {"action", get_name(kFaultActionNames, record.fault.action)},
              {"role", get_name(kRoleNames, record.fault.role)},
              {"targets", record.targets.names}};
  row["first_second_p99_us"] = convert_to_microseconds(first_commits.get_latency(0.99));
  effect.add_figures(row);
  return row;
}

}  // namespace

Json build_fault_report(const Cluster& cluster, const Measurement& measurement,
                        const std::vector<FaultRecord>& records) {
  Json rows = Json::array();
  for (const FaultRecord& record : records) {
    rows.push_back(
        describe_fault(cluster, measurement, record, get_effect_interval(record, records)));
  }
  return rows;
}

}  // namespace walwitness::bench
