#pragma once

#include "tests/simulation/cluster.h"

namespace walwitness::simulation {

/// Returns where the log of `stream_name` would end if `node` lost power now and no unsynced write
/// survived. Recovers a copy of the disk in a separate world.
Lsn find_durable_end(const Scenario& scenario, const Node& node, const std::string& stream_name);

}  // namespace walwitness::simulation
