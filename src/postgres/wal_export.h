#pragma once

#include <functional>

#include "postgres/cluster_metadata.h"
#include "walwitness/file_system.h"

namespace walwitness::postgres {

/// Reads between 1 and `max_bytes` bytes of a log.
using BlockingLogRead = std::function<Result<Bytes>(Lsn begin_lsn, size_t max_bytes)>;

/// Writes the log in [begin_lsn, end_lsn), and zeros up to `file_bytes`. Blocks. After an error,
/// the file has the suffix ".partial".
Status write_log_file(FileSystem& file_system, const std::string& path, uint64_t file_bytes,
                      Lsn begin_lsn, Lsn end_lsn, const BlockingLogRead& read_log);

/// Writes the log in [begin_lsn, end_lsn) to `directory` as a WAL archive: history files, and
/// full-size segment files in which zeros follow `end_lsn`. Bytes before the first segment boundary
/// are omitted, because PostgreSQL cannot read a segment without its start. Returns that boundary.
/// Blocks. After an error, only the incomplete file has the suffix ".partial".
Result<Lsn> write_wal_files(FileSystem& file_system, const std::string& directory,
                            const ClusterMetadata& metadata, Lsn begin_lsn, Lsn end_lsn,
                            const BlockingLogRead& read_log);

}  // namespace walwitness::postgres
