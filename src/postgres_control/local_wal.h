#pragma once

#include <filesystem>

#include "postgres/cluster_metadata.h"

namespace walwitness::postgres {

/// Returns true if the pg_wal of a stopped standby holds a complete record that is not in the
/// history of `primary`. The standby would replay it at its next start, whatever its control file
/// says. `control` is the metadata from that file. Blocks, and throws filesystem_error.
Result<bool> has_diverged_wal(const std::filesystem::path& wal_directory,
                              const ClusterMetadata& control, const ClusterMetadata& primary);

}  // namespace walwitness::postgres
