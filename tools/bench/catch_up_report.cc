#include "tools/bench/catch_up_report.h"

namespace walwitness::bench {
namespace {

double convert_to_megabytes(uint64_t byte_count) {
  return static_cast<double>(byte_count) / 1e6;
}

/// Adds the latency over the windows whose midpoint is in [begin_time, end_time).
void add_phase_latency(const Measurement& measurement, size_t group_index, const std::string& phase,
                       TimePoint begin_time, TimePoint end_time, Json& report) {
  const Schedule& schedule = measurement.get_schedule();
  CommitStatistics total;
  TimePoint midpoint = schedule.measure_time + schedule.timing.window / 2;
  for (const CommitStatistics& window : measurement.merge_windows(group_index)) {
    if (midpoint >= begin_time && midpoint < end_time) total.merge(window);
    midpoint += schedule.timing.window;
  }
  if (total.completed_count + total.failed_count == 0) return;
  report[phase + "_p50_us"] = convert_to_microseconds(total.get_latency(0.5));
  report[phase + "_p99_us"] = convert_to_microseconds(total.get_latency(0.99));
}

}  // namespace

void add_catch_up_figures(const Measurement& measurement, const CatchUpFacts& facts, Json& report) {
  const CatchUp& total = facts.total;
  if (total.received_bytes == 0) return;
  const Schedule& schedule = measurement.get_schedule();
  const TimePoint begin_time = total.begin_time;
  const TimePoint end_time = *total.end_time;
  add_phase_latency(measurement, facts.observed_group_index, "offline", facts.offline_time,
                    begin_time, report);
  add_phase_latency(measurement, facts.observed_group_index, "catch_up", begin_time, end_time,
                    report);
  report["catch_up_start_s"] = round_figure(convert_to_seconds(begin_time - schedule.measure_time));
  if (!total.has_failed) {
    report["catch_up_end_s"] = round_figure(convert_to_seconds(end_time - schedule.measure_time));
  }
  report["catch_up_backlog_mb"] = round_figure(convert_to_megabytes(total.backlog_bytes));
  report["catch_up_mb_per_s"] = round_figure(convert_to_megabytes(total.received_bytes) /
                                             convert_to_seconds(end_time - begin_time));
  if (facts.loaded_received_bytes == 0 || begin_time >= schedule.end_time) return;
  const double loaded_megabytes = convert_to_megabytes(facts.loaded_received_bytes);
  report["catch_up_loaded_mb_per_s"] = round_figure(
      loaded_megabytes / convert_to_seconds(std::min(end_time, schedule.end_time) - begin_time));
  if (!facts.disk_read_bytes) return;
  report["disk_read_bytes_per_catch_up_byte"] =
      round_figure(convert_to_megabytes(*facts.disk_read_bytes) / loaded_megabytes);
}

}  // namespace walwitness::bench
