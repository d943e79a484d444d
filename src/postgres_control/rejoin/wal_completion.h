/// With the parallel flush, a power loss can leave a primary's pg_wal shorter than the stream's
/// log. Its crash recovery would write other WAL at those positions, so that it could neither stay
/// the primary nor be rewound. These functions append the missing WAL before that recovery. They do
/// nothing unless the stream has the parallel flush, and the directory is that of a primary which
/// has crashed and has no record that the stream lacks below the target. No server process may run.
/// They block, and throw filesystem_error.
#pragma once

#include "postgres_control/commands/cluster_client.h"
#include "postgres_control/rejoin/data_directory.h"

namespace walwitness::postgres {

/// For active.primary: up to the end of the longest log of its witnesses. Fails with kUnavailable
/// or kTimeout if one does not answer, and with kStaleTerm if one has a later term.
Status complete_primary_wal(ClusterClient& client, const Configuration& active,
                            const DataDirectory& directory);

/// For a former primary: up to where the timeline of `primary`, the current one, leaves its own.
Status complete_former_primary_wal(ClusterClient& client, const Configuration& active,
                                   const DataDirectory& directory, const ClusterMetadata& primary);

}  // namespace walwitness::postgres
