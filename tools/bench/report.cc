#include "tools/bench/report.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/units.h"
#include "tools/bench/harness.h"

namespace walwitness::bench {
namespace {

void add_commit_figures(const CommitStatistics& statistics, Duration duration, Json& output) {
  const double seconds = convert_to_seconds(duration);
  output["commits_per_s"] = round_figure(static_cast<double>(statistics.completed_count) / seconds);
  output["mb_per_s"] =
      round_figure(static_cast<double>(statistics.completed_bytes) / seconds / 1e6);
  output["p50_us"] = convert_to_microseconds(statistics.get_latency(0.5));
  output["p99_us"] = convert_to_microseconds(statistics.get_latency(0.99));
  output["p999_us"] = convert_to_microseconds(statistics.get_latency(0.999));
  output["failed_commits"] = statistics.failed_count;
  output["late_commits_per_s"] = round_figure(static_cast<double>(statistics.late_count) / seconds);
}

/// Adds the figures of one group's streams, or of all streams.
void add_stream_figures(const Measurement& measurement, const Group* group, Json& output) {
  CommitStatistics total;
  Duration worst_p99{};
  Duration longest_gap{};
  for (size_t index = 0; index < measurement.get_streams().size(); ++index) {
    if (group != nullptr && measurement.get_streams()[index].group != group) continue;
    const StreamMeter& meter = measurement.get_meter(index);
    total.merge(meter.get_statistics());
    worst_p99 = std::max(worst_p99, meter.get_statistics().get_latency(0.99));
    longest_gap = std::max(longest_gap, meter.get_longest_gap());
  }
  add_commit_figures(total, measurement.get_schedule().timing.duration, output);
  output["worst_stream_p99_us"] = convert_to_microseconds(worst_p99);
  const WorstWindow worst_window = measurement.find_worst_window(group);
  output["worst_window_p99_us"] = convert_to_microseconds(worst_window.p99);
  output["worst_window_start_s"] = convert_to_seconds(worst_window.start_offset);
  output["longest_commit_gap_us"] = convert_to_microseconds(longest_gap);
}

/// The load has recovered from the first window after which no commit fails, and no median exceeds
/// twice that of the windows before the surge.
void add_surge_figures(const Surge& surge, const std::vector<CommitStatistics>& windows,
                       Duration window_length, Json& output) {
  const Duration end_offset = surge.start_offset + surge.duration;
  CommitStatistics before;
  CommitStatistics during;
  Duration offset{};
  Duration measured_duration{};
  Duration recovery_offset = end_offset;
  for (const CommitStatistics& window : windows) {
    offset += window_length;
    if (offset <= surge.start_offset) {
      before.merge(window);
    } else if (offset <= end_offset) {
      during.merge(window);
      measured_duration += window_length;
    } else if (window.failed_count > 0 || window.get_latency(0.5) > 2 * before.get_latency(0.5)) {
      recovery_offset = offset;
    }
  }
  if (measured_duration == Duration{}) return;
  output["surge_commits_per_s"] = round_figure(static_cast<double>(during.completed_count) /
                                               convert_to_seconds(measured_duration));
  output["surge_recovery_s"] =
      recovery_offset < offset ? Json(convert_to_seconds(recovery_offset - end_offset)) : Json();
}

void add_group_tables(const Measurement& measurement, Json& report) {
  const Workload& workload = measurement.get_workload();
  const Timing& timing = workload.timing;
  for (size_t group_index = 0; group_index < workload.groups.size(); ++group_index) {
    const Group& group = workload.groups[group_index];
    Json row = {{"name", group.name}, {"streams", group.stream_count}};
    add_stream_figures(measurement, &group, row);
    const std::vector<CommitStatistics> windows = measurement.merge_windows(group_index);
    add_surge_figures(group.surge, windows, timing.window, row);
    report["groups"].push_back(row);
    Duration offset{};
    for (const CommitStatistics& window : windows) {
      row = {{"group", group.name}, {"start_s", convert_to_seconds(offset)}};
      add_commit_figures(window, std::min(timing.window, timing.duration - offset), row);
      report["windows"].push_back(row);
      offset += timing.window;
    }
  }
}

std::string format_cell(const Json& value) {
  if (value.is_null() || (value.is_array() && value.empty())) return "-";
  if (value.is_string()) return value;
  if (value == kInfiniteMicroseconds) return "infinite";
  if (value.is_number_float()) return fmt::format("{}", value.get<double>());
  if (!value.is_array()) return value.dump();
  std::vector<std::string> cells;
  for (const Json& element : value) cells.push_back(format_cell(element));
  return fmt::format("{}", fmt::join(cells, "; "));
}

bool is_table(const Json& value) {
  return value.is_array() && !value.empty() && value.front().is_object();
}

/// Columns that hold arrays appear only in JSON.
void print_table(const std::string& title, const Json& rows) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const auto& [name, first_value] : rows.front().items()) {
    if (first_value.is_array()) continue;
    std::vector<std::string> cells = {name};
    for (const Json& row : rows) cells.push_back(format_cell(row.value(name, Json())));
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t index = 0; index < cells.size(); ++index) {
      lines[index] += fmt::format("  {:>{}}", cells[index], width);
    }
  }
  fmt::print("{}:\n{}\n\n", title, fmt::join(lines, "\n"));
}

}  // namespace

Json convert_to_microseconds(Duration duration) {
  if (duration == Duration::max()) return kInfiniteMicroseconds;
  return std::chrono::ceil<std::chrono::microseconds>(duration).count();
}

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

double round_figure(double value) {
  return std::round(value * 1000) / 1000;
}

Status observe_interval(const Schedule& schedule, RunFacts& facts,
                        const std::function<Status()>& on_start,
                        const std::function<Status()>& on_end) {
  RETURN_IF_ERROR(sleep_until(schedule.measure_time));
  const MachineUsage machine_usage = read_machine_usage();
  const ProcessUsage own_usage = read_process_usage(getpid());
  RETURN_IF_ERROR(on_start());
  RETURN_IF_ERROR(sleep_until(schedule.end_time));
  facts.steal_percent = compute_steal_percent(machine_usage, read_machine_usage());
  facts.bench_cpu_time = read_process_usage(getpid()).subtract(own_usage).cpu_time;
  return on_end();
}

void check_replica_lag(const Measurement& measurement, Duration max_lag, RunFacts& facts) {
  Histogram latencies_ns;
  for (size_t index = 0; index < measurement.get_streams().size(); ++index) {
    latencies_ns.merge(measurement.get_meter(index).get_statistics().latencies_ns);
  }
  const Duration lag(facts.replica_lags_ns.get_quantile(0.99));
  const Duration limit = Duration(latencies_ns.get_quantile(0.999)) + max_lag;
  if (lag <= limit) return;
  facts.errors.push_back(fmt::format("the replicas did not keep up: p99 lag={} exceeds {}",
                                     format_duration(lag), format_duration(limit)));
}

Json build_report(const Measurement& measurement, const RunFacts& facts) {
  const Workload& workload = measurement.get_workload();
  const double seconds = convert_to_seconds(workload.timing.duration);
  Histogram send_delays_ns;
  for (size_t index = 0; index < measurement.get_streams().size(); ++index) {
    send_delays_ns.merge(measurement.get_meter(index).get_send_delays_ns());
  }
  Json report = {{"seed", workload.seed},
                 {"warmup_s", convert_to_seconds(workload.timing.warmup)},
                 {"duration_s", seconds},
                 {"labels", facts.labels}};
  if (std::ranges::count(workload.groups, PayloadKind::kLedger, &Group::payload) > 0) {
    report["labels"].push_back("compressible ledger payloads");
  }
  if (std::ranges::count(workload.groups, Arrival::kClosed, &Group::arrival) > 0) {
    report["labels"].push_back("closed-loop load");
  }
  add_stream_figures(measurement, nullptr, report);
  report["send_delay_p99_us"] =
      convert_to_microseconds(Duration(send_delays_ns.get_quantile(0.99)));
  report["replica_lag_p99_us"] =
      convert_to_microseconds(Duration(facts.replica_lags_ns.get_quantile(0.99)));
  report["witness_cpu_cores"] = nullptr;
  report["witness_rss_mb"] = nullptr;
  if (const auto& usage = facts.witness_usage) {
    report["witness_cpu_cores"] = round_figure(convert_to_seconds(usage->cpu_time) / seconds);
    report["witness_rss_mb"] = round_figure(static_cast<double>(usage->peak_resident_bytes) / 1e6);
  }
  report["bench_cpu_cores"] = round_figure(convert_to_seconds(facts.bench_cpu_time) / seconds);
  report["cpu_steal_percent"] = round_figure(facts.steal_percent);
  report["verification_errors"] = facts.verification_error_count;
  report["valid"] = facts.errors.empty();
  report["errors"] = facts.errors;
  add_group_tables(measurement, report);
  return report;
}

Status print_report(const Json& report, bool is_json) {
  if (is_json) {
    fmt::print("{}\n", report.dump(2, ' ', false, Json::error_handler_t::replace));
  } else {
    for (const auto& [name, value] : report.items()) {
      if (is_table(value)) print_table(name, value);
    }
    for (const auto& [name, value] : report.items()) {
      if (!is_table(value) && name != "errors") fmt::print("{:<27} {}\n", name, format_cell(value));
    }
  }
  std::fflush(stdout);
  const std::vector<std::string> errors = report.at("errors");
  if (errors.empty()) return {};
  const bool has_wrong_answer = report.at("verification_errors") > 0;
  return make_error(has_wrong_answer ? ErrorCode::kCorruption : ErrorCode::kUnavailable,
                    "the run is not valid:\n  {}", fmt::join(errors, "\n  "));
}

}  // namespace walwitness::bench
