/// Keeps the WAL that a sender has sent before its flush, in memory that the postmaster does not
/// replace after a crash. The postmaster writes it into pg_wal before it starts the recovery, and
/// exits if it cannot. So a postmaster never loses WAL that a witness has.
#pragma once

#include "postgres/module_protocol.h"
#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Two witnesses, one that replaces either, and a sender that is exiting.
inline constexpr int kWalBackupCount = 4;
inline constexpr uint64 kWalBackupBytes = postgres::kMaxUnflushedBytes;

/// In the postmaster, each time that it has created the shared memory.
void install_wal_backups();

/// Returns the index of a backup that this WAL sender owns from now on, or -1 if none is free. The
/// functions below require one.
int acquire_wal_backup();

/// Adds the WAL from `begin_lsn`, which is `flush_lsn` or within the WAL that was added before.
/// It must end within kWalBackupBytes of `flush_lsn`, the server's flush position on `timeline`.
void back_up_wal(TimeLineID timeline, XLogRecPtr flush_lsn, XLogRecPtr begin_lsn, const char* wal,
                 size_t wal_bytes);

/// Returns false if the backup has other bytes than `wal` in the range that both cover.
bool matches_wal_backup(XLogRecPtr begin_lsn, const char* wal, size_t wal_bytes);

/// Flushes the server's WAL up to the end of the backup, and then gives the backup up.
void release_wal_backup();

}  // namespace walwitness::postgres_module
