#pragma once

#include <filesystem>

#include "postgres_control/cluster_client.h"

namespace walwitness::postgres {

/// Returns true if the pg_wal of a stopped standby holds a complete record that is not in the
/// history of `primary`. The standby would replay it at its next start, whatever its control file
/// says. `control` is the metadata from that file. Blocks, and throws filesystem_error.
Result<bool> has_diverged_wal(const std::filesystem::path& wal_directory,
                              const ClusterMetadata& control, const ClusterMetadata& primary);

/// Copies the committed log that replica `node` lacks after pg_rewind from the witness. A server
/// accepts no connection until it has replayed that, so no controller could repoint it if the
/// witness moved first. `primary` is the primary's state before pg_rewind began.
Status fetch_missing_wal(ClusterClient& client, const Configuration& active,
                         const std::string& node, const NodeState& primary,
                         const std::filesystem::path& wal_directory);

}  // namespace walwitness::postgres
