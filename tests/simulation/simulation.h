#pragma once

#include "tests/simulation/report.h"

namespace walwitness::simulation {

struct SimulationOptions {
  /// Prints every fault, frame, registry change and log message to standard output.
  bool is_tracing = false;
  /// Creates every stream with two witnesses. Otherwise the seed decides.
  bool uses_two_witnesses = false;
  /// Makes a PostgreSQL primary flush each empty record apart from the row before it.
  bool has_separate_markers = false;
  bool has_short_history = false;
  bool reuses_hosts = false;
  /// Spreads each zone over failure domains, and destroys whole ones.
  bool uses_failure_domains = false;
  /// Witnesses that are lost with a PostgreSQL primary return with their disks after the override.
  bool has_returning_witnesses = false;
  /// The log hosts offload lagging log to a store that has faults of its own.
  bool uses_object_store = false;
  /// A PostgreSQL primary sends WAL before its flush, and its backends crash too.
  bool has_parallel_flush = false;
};

/// Runs the whole system under the workload and faults that `seed` determines, and checks it.
SeedResult run_simulation(uint64_t seed, SimulationOptions options = {});

}  // namespace walwitness::simulation
