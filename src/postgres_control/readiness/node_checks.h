#pragma once

#include "postgres_control/commands/commands.h"

namespace walwitness::postgres {

/// Checks `nodes`, which are members of `configuration`, before anything is changed. Reports
/// warnings as progress, and fails with a list of every problem and its fix.
Status check_nodes(ClusterClient& client, const Configuration& configuration,
                   const std::vector<Member>& nodes, const AttachOptions& options);

/// Succeeds once a commit on the primary has been seen waiting for the witness, and has returned.
/// The settings cannot show that: commits skip the wait until the checkpointer has reloaded them.
Status probe_commit(ClusterClient& client, const Configuration& configuration);

}  // namespace walwitness::postgres
