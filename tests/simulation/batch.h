#pragma once

#include <functional>

#include "tests/simulation/report.h"

namespace walwitness::simulation {

struct BatchOptions {
  uint64_t first_seed = 1;
  /// Inclusive.
  uint64_t last_seed = 1;
  size_t job_count = 1;
  /// No further seed starts after this many have failed.
  uint64_t max_failure_count = UINT64_MAX;
  /// A seed that uses more CPU time is reported as a hang.
  uint64_t cpu_limit_seconds = 120;
};

struct CounterTotal {
  uint64_t sum = 0;
  /// How many seeds had the counter.
  uint64_t seed_count = 0;
};

struct BatchResult {
  uint64_t seed_count = 0;
  /// The violation, or the output of a crash, by seed.
  std::map<uint64_t, std::string> failures;
  std::map<std::string, CounterTotal> counters;
  double cpu_seconds = 0;
};

/// Runs each seed in a child process, so that a crash or a hang fails only that seed. Prints each
/// failure as it occurs.
BatchResult run_batch(const BatchOptions& options,
                      const std::function<SeedResult(uint64_t seed)>& run_seed);

}  // namespace walwitness::simulation
