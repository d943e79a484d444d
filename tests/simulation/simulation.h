#pragma once

#include "tests/simulation/report.h"

namespace walwitness::simulation {

/// Runs the whole system under the workload and faults that `seed` determines, and checks it.
/// `is_tracing` prints every fault, frame, registry change and log message to standard output.
SeedResult run_simulation(uint64_t seed, bool is_tracing = false);

}  // namespace walwitness::simulation
