#pragma once

#include "tests/simulation/simulation.h"

namespace walwitness::simulation {

/// As run_simulation, for a stream of PostgreSQL.
SeedResult run_postgres_simulation(uint64_t seed, SimulationOptions options);

}  // namespace walwitness::simulation
