#pragma once

#include "postgres_control/commands/cluster_client.h"

namespace walwitness::postgres {

/// Waits for a while until the primary has archived the files of its predecessors. Only the witness
/// may have their WAL, and only a controller queues them.
Status wait_for_inherited_files(ClusterClient& client, const Configuration& configuration);

}  // namespace walwitness::postgres
