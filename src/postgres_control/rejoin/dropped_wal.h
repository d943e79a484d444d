#pragma once

#include "postgres/transaction_record.h"
#include "postgres_control/rejoin/data_directory.h"
#include "walwitness/configuration.h"

namespace walwitness::postgres {

struct DroppedRecord {
  Lsn end_lsn;
  TransactionRecord record;
};

/// What a node's pg_wal holds above the position at which it leaves the stream's history.
struct DroppedWal {
  Lsn start_lsn;
  std::vector<DroppedRecord> records;
  /// Empty, or why that WAL can have had further records.
  std::string problem;
};

struct DroppedWalLimits {
  size_t max_record_count = SIZE_MAX;
  /// The server may be writing, so nothing is concluded from the bytes after the last valid record.
  bool is_server_running = false;
};

/// Returns the commits, two-phase records and logical messages that end above `start_lsn`. Blocks,
/// and throws filesystem_error.
Result<DroppedWal> read_dropped_wal(const std::filesystem::path& wal_directory,
                                    const ControlData& data, Lsn start_lsn,
                                    DroppedWalLimits limits = {});

/// Returns the lowest position above which the log in `directory` may not be the stream's, or
/// kMaxLsn. `primary` is the metadata of active.primary.
Result<Lsn> find_dropped_wal_start(const DataDirectory& directory, const ControlData& data,
                                   const Configuration& active, const ClusterMetadata& primary);

}  // namespace walwitness::postgres
