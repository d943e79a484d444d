#pragma once

#include "tests/environment/loop.h"

namespace walwitness::simulation {

/// Returns the view that `loop` has of the fabric. Connections have no TLS.
std::unique_ptr<Network> create_network(Loop& loop);

}  // namespace walwitness::simulation
