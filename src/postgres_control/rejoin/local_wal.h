#pragma once

#include <filesystem>

#include "postgres_control/commands/cluster_client.h"

namespace walwitness::postgres {

/// Returns true if the pg_wal of a stopped standby holds a complete record that is not in the
/// history of `primary`. The standby would replay it at its next start, whatever its control file
/// says. `control` is the metadata from that file. Blocks, and throws filesystem_error.
Result<bool> has_diverged_wal(const std::filesystem::path& wal_directory,
                              const ClusterMetadata& control, const ClusterMetadata& primary);

/// Returns true if the files of the timeline of `node` have a record that ends above `lsn`. Blocks,
/// and throws filesystem_error.
Result<bool> has_record_after(const std::filesystem::path& wal_directory,
                              const ClusterMetadata& node, Lsn lsn);

/// Returns true if those files show that a client has committed or prepared a transaction above
/// `lsn`, which is a record boundary. Blocks, and throws filesystem_error.
Result<bool> has_client_commit_after(const std::filesystem::path& wal_directory,
                                     const ClusterMetadata& node, Lsn lsn);

/// Returns true if the WAL of a stopped standby that has not diverged reaches `lsn`. Blocks, and
/// throws filesystem_error.
Result<bool> has_wal_up_to(const std::filesystem::path& wal_directory,
                           const ClusterMetadata& primary, Lsn lsn);

/// Both return the log in [begin_lsn, end_lsn): of active.witness, and of the primary's pg_wal.
Result<std::string> read_witness_log(ClusterClient& client, const Configuration& active,
                                     Lsn begin_lsn, Lsn end_lsn);
Result<std::string> read_primary_log(ClusterClient& client, const Configuration& active,
                                     const ClusterMetadata& primary, Lsn begin_lsn, Lsn end_lsn);

/// Copies the committed log that a node lacks after pg_rewind, from the witness or else the
/// primary. A server accepts no connection until it has replayed that, so no controller could
/// repoint it if the witness moved first. `primary` is the primary's state before pg_rewind began.
Status fetch_missing_wal(ClusterClient& client, const Configuration& active,
                         const NodeState& primary, Lsn fork_lsn,
                         const std::filesystem::path& wal_directory);

/// Replaces the segments from the one that contains `begin_lsn` by the log of active.witness up to
/// `end_lsn`.
Status fetch_witness_segments(ClusterClient& client, const Configuration& active,
                              const ClusterMetadata& metadata, Lsn begin_lsn, Lsn end_lsn,
                              const std::filesystem::path& wal_directory);

/// Copies each segment that `wal_directory` lacks from the primary, from the one that contains
/// `begin_lsn` to the last one that is complete at `end_lsn`.
Status fetch_primary_segments(ClusterClient& client, const Configuration& active,
                              const ClusterMetadata& metadata, Lsn begin_lsn, Lsn end_lsn,
                              const std::filesystem::path& wal_directory);

/// Returns the file that replay reads for `lsn`: the one of the segment's newest timeline.
std::string get_replayed_file_name(const ClusterMetadata& metadata, Lsn lsn);

/// Returns up to `max_bytes` of a file in the primary's data directory, or kNotFound.
Result<std::string> read_primary_file(ClusterClient& client, const Configuration& active,
                                      const std::string& path, uint64_t max_bytes = UINT64_MAX);

}  // namespace walwitness::postgres
