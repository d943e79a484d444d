/// With the parallel flush, a power loss can leave a primary's pg_wal shorter than the stream's
/// log. Its crash recovery then writes other WAL at those positions, on the same timeline. No
/// server process may run during these functions. They block, and throw filesystem_error.
#pragma once

#include "postgres_control/commands/cluster_client.h"
#include "postgres_control/rejoin/data_directory.h"

namespace walwitness::postgres {

/// Appends the longest log of the witnesses to the WAL of active.primary before its crash recovery,
/// so that it can stay the primary. Does nothing unless the stream has the parallel flush, and the
/// directory is that of a primary which has crashed and has no record that the stream lacks. Fails
/// with kUnavailable or kTimeout if a witness does not answer, and with kStaleTerm if one has a
/// later term.
Status complete_primary_wal(ClusterClient& client, const Configuration& active,
                            const DataDirectory& directory);

/// Where a former primary's WAL differs from the stream's, below the end of its timeline.
struct EarlyFork {
  /// A record boundary.
  Lsn lsn;
  /// The stream's WAL from `lsn` to the end of that timeline.
  std::string stream_wal;
};

/// `node` describes the directory, and `primary` the current primary. Searches only the WAL that a
/// power loss can have removed, so the caller must compare the WAL below the result.
Result<EarlyFork> find_early_fork(ClusterClient& client, const Configuration& active,
                                  const DataDirectory& directory, const ClusterMetadata& node,
                                  const ClusterMetadata& primary);

/// Replaces the WAL from `begin_lsn` on by `wal`, and the rest of its last segment by zeros.
/// Without `may_create`, skips the segments that the directory lacks.
Status replace_wal(const DataDirectory& directory, const ClusterMetadata& node, Lsn begin_lsn,
                   std::string_view wal, bool may_create);

}  // namespace walwitness::postgres
