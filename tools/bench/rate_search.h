#pragma once

#include "tools/bench/report.h"

namespace walwitness::bench {

struct SearchOptions {
  bool is_enabled = false;
  Duration target_p99 = std::chrono::milliseconds(2);
  /// Runs per rate. The majority decides.
  uint64_t trial_count = 3;
};

/// Returns the report of one run at `rate`.
using Trial = std::function<Result<Json>(double rate)>;

/// Finds, within 5%, the highest rate at which a run is valid, no commit fails and the worst
/// stream's p99 meets the target. Returns the report of the slowest passing trial at that rate,
/// with `headline_commits_per_s` and every trial. Runs one trial unless options.is_enabled.
Result<Json> search_rate(const SearchOptions& options, double start_rate, const Trial& run_trial);

}  // namespace walwitness::bench
