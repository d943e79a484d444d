#pragma once

#include "postgres_control/commands/commands.h"

namespace walwitness::postgres {

/// Runs the controllers' readiness check on `nodes`, which are members of `configuration` and are
/// about to be attached, each with the log host that it would get. If configuration.witness is
/// empty, the primary must come first. Fails after it has reported every problem and its fix.
Status check_failover(ClusterClient& client, Configuration configuration,
                      const std::vector<NodeSpecification>& nodes);

}  // namespace walwitness::postgres
