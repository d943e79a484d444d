#pragma once

#include <nlohmann/json.hpp>

#include "tools/bench/measurement.h"
#include "tools/bench/resource_usage.h"

namespace walwitness::bench {

using Json = nlohmann::ordered_json;

/// JSON has no infinity. This value still compares correctly against any target.
inline constexpr double kInfiniteMicroseconds = 1e308;

/// Maps Duration::max() to kInfiniteMicroseconds.
Json convert_to_microseconds(Duration duration);
double convert_to_seconds(Duration duration);
double round_figure(double value);

/// What a run measured besides its commits.
struct RunFacts {
  Histogram replica_lags_ns;
  uint64_t verification_error_count = 0;
  /// nullopt if no log host runs under this benchmark's control.
  std::optional<ProcessUsage> witness_usage;
  Duration bench_cpu_time{};
  double steal_percent = 0;
  /// Conditions that every quotation of the figures must state.
  std::vector<std::string> labels;
  /// Reasons why the run failed.
  std::vector<std::string> errors;
};

/// Sleeps through the measured interval and fills the usage fields of `facts`. The interval starts
/// with `on_start` and ends with `on_end`.
Status observe_interval(const Schedule& schedule, RunFacts& facts,
                        const std::function<Status()>& on_start,
                        const std::function<Status()>& on_end);

/// Adds an error if the replicas' p99 lag exceeds the commits' p99.9 by more than `max_lag`.
void check_replica_lag(const Measurement& measurement, Duration max_lag, RunFacts& facts);

/// Returns the fields that every report has.
Json build_report(const Measurement& measurement, const RunFacts& facts);

/// Prints JSON, or the scalars of `report` as lines and its arrays of objects as tables. Fails if
/// the report lists errors.
Status print_report(const Json& report, bool is_json);

}  // namespace walwitness::bench
