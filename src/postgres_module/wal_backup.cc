#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "postgres_module/archive_barrier.h"
#include "postgres_module/wal_backup.h"

namespace walwitness::postgres_module {
namespace {

/// All zeros is a free, empty backup. Its owner can be killed between any two instructions.
struct WalBackup {
  pg_atomic_uint32 is_owned;
  TimeLineID timeline;
  /// `bytes` has the WAL in [begin_lsn, end_lsn), if that is a range. The WAL below it is flushed.
  pg_atomic_uint64 begin_lsn;
  pg_atomic_uint64 end_lsn;
  /// Indexed by the LSN modulo the size, so that no WAL page wraps around.
  char bytes[kWalBackupBytes];
};

constexpr size_t kMappingBytes = kWalBackupCount * sizeof(WalBackup);

/// Inaccessible in other processes than the postmaster's write-back and the early WAL senders, so
/// that a crashing backend cannot damage it.
WalBackup* backups = nullptr;
WalBackup* own_backup = nullptr;

void protect_backups(int protection) {
  if (mprotect(backups, kMappingBytes, protection) == 0) return;
  ereport(FATAL, errmsg("could not set the protection of walwitness's WAL backup: %m"));
}

/// In the postmaster, FATAL ends the server, so that its next start has a new incarnation.
void require_file_operation(bool has_succeeded, const char* path) {
  if (has_succeeded) return;
  ereport(FATAL, errcode_for_file_access(),
          errmsg("could not write WAL that a witness may have to \"%s\": %m", path));
}

/// A page that lacks the backup's bytes has no flushed WAL behind them. The rest of a recycled page
/// could pass for the start of a record, so it becomes zeros, as if the server had written it.
void write_page(int file, const char* path, const WalBackup& backup, XLogRecPtr begin_lsn,
                XLogRecPtr end_lsn) {
  const size_t offset = begin_lsn % XLOG_BLCKSZ;
  const auto page_offset =
      static_cast<off_t>(XLogSegmentOffset(begin_lsn, wal_segment_size) - offset);
  const char* wal = backup.bytes + begin_lsn % kWalBackupBytes;
  char page[XLOG_BLCKSZ];
  require_file_operation(pread(file, page, sizeof page, page_offset) == sizeof page, path);
  if (memcmp(page + offset, wal, end_lsn - begin_lsn) != 0) {
    memset(page + offset, 0, sizeof page - offset);
    memcpy(page + offset, wal, end_lsn - begin_lsn);
  }
  // An equal page is written too, because a failed fsync can have left it only in the cache.
  require_file_operation(pwrite(file, page, sizeof page, page_offset) == sizeof page, path);
}

/// The server does this when it has written a segment's last page.
void mark_segment_complete(const char* name) {
  char path[MAXPGPATH];
  StatusFilePath(path, name, ".done");
  if (!XLogArchivingActive() || access(path, F_OK) == 0) return;
  StatusFilePath(path, name, ".ready");
  const int file = BasicOpenFile(path, O_WRONLY | O_CREAT);
  require_file_operation(file >= 0 && close(file) == 0, path);
}

/// The range lies within one segment.
void write_segment(const WalBackup& backup, XLogRecPtr begin_lsn, XLogRecPtr end_lsn) {
  char name[MAXFNAMELEN];
  XLogFileName(name, backup.timeline, begin_lsn / wal_segment_size, wal_segment_size);
  char path[MAXPGPATH];
  snprintf(path, sizeof path, XLOGDIR "/%s", name);
  const int file = BasicOpenFile(path, O_RDWR | O_CREAT);
  require_file_operation(file >= 0 && ftruncate(file, wal_segment_size) == 0, path);
  for (XLogRecPtr lsn = begin_lsn; lsn < end_lsn;) {
    const XLogRecPtr part_end_lsn = Min(end_lsn, lsn - lsn % XLOG_BLCKSZ + XLOG_BLCKSZ);
    write_page(file, path, backup, lsn, part_end_lsn);
    lsn = part_end_lsn;
  }
  require_file_operation(pg_fsync(file) == 0 && close(file) == 0, path);
  fsync_fname_ext(XLOGDIR, /*isdir=*/true, /*ignore_perm=*/false, FATAL);
  if (end_lsn % wal_segment_size == 0) mark_segment_complete(name);
}

/// The segments below this position can have been removed, and recovery does not read them.
XLogRecPtr read_redo_lsn() {
  bool is_valid = false;
  ControlFileData* control = get_controlfile(".", &is_valid);
  const XLogRecPtr redo_lsn = control->checkPointCopy.redo;
  pfree(control);
  if (is_valid && RecheckDataDirLockFile()) return redo_lsn;
  ereport(FATAL, errmsg("could not write WAL that a witness may have: the data directory has an "
                        "invalid control file or lock file"));
}

void write_backup(WalBackup& backup) {
  XLogRecPtr lsn = pg_atomic_read_u64(&backup.begin_lsn);
  const XLogRecPtr end_lsn = pg_atomic_read_u64(&backup.end_lsn);
  if (lsn >= end_lsn) return;
  const XLogRecPtr redo_lsn = read_redo_lsn();
  lsn = Max(lsn, redo_lsn);
  if (lsn >= end_lsn) return;
  ereport(LOG, errmsg("writing the WAL from %X/%X to %X/%X, which was sent before its flush",
                      static_cast<uint32>(lsn >> 32), static_cast<uint32>(lsn),
                      static_cast<uint32>(end_lsn >> 32), static_cast<uint32>(end_lsn)));
  while (lsn < end_lsn) {
    const XLogRecPtr part_end_lsn = Min(end_lsn, lsn - lsn % wal_segment_size + wal_segment_size);
    write_segment(backup, lsn, part_end_lsn);
    lsn = part_end_lsn;
  }
}

/// Runs in the postmaster when it discards the shared memory. Its children have exited by then,
/// unless it is exiting with an error.
void write_backups(int exit_code, Datum /*argument*/) {
  if (proc_exit_inprogress && exit_code != 0) return;
  protect_backups(PROT_READ | PROT_WRITE);
  for (int index = 0; index < kWalBackupCount; ++index) {
    write_backup(backups[index]);
    memset(static_cast<void*>(&backups[index]), 0, offsetof(WalBackup, bytes));
  }
  protect_backups(PROT_NONE);
}

}  // namespace

void install_wal_backups() {
  if (backups == nullptr) {
    void* mapping = mmap(nullptr, kMappingBytes, PROT_NONE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) {
      ereport(FATAL, errmsg("could not map %zu bytes for walwitness: %m", kMappingBytes));
    }
    backups = static_cast<WalBackup*>(mapping);
    // The backups of the previous postmaster are lost.
    create_recovery_barrier();
  }
  on_shmem_exit(write_backups, 0);
}

int acquire_wal_backup() {
  protect_backups(PROT_READ | PROT_WRITE);
  for (int index = 0; index < kWalBackupCount; ++index) {
    if (pg_atomic_exchange_u32(&backups[index].is_owned, 1) != 0) continue;
    own_backup = &backups[index];
    return index;
  }
  return -1;
}

void back_up_wal(TimeLineID timeline, XLogRecPtr flush_lsn, XLogRecPtr begin_lsn, const char* wal,
                 size_t wal_bytes) {
  own_backup->timeline = timeline;
  pg_atomic_write_u64(&own_backup->begin_lsn, flush_lsn);
  pg_write_barrier();
  const size_t offset = begin_lsn % kWalBackupBytes;
  const size_t first_bytes = Min(wal_bytes, kWalBackupBytes - offset);
  memcpy(own_backup->bytes + offset, wal, first_bytes);
  memcpy(own_backup->bytes, wal + first_bytes, wal_bytes - first_bytes);
  pg_write_barrier();
  if (begin_lsn + wal_bytes > pg_atomic_read_u64(&own_backup->end_lsn)) {
    pg_atomic_write_u64(&own_backup->end_lsn, begin_lsn + wal_bytes);
  }
}

bool matches_wal_backup(XLogRecPtr begin_lsn, const char* wal, size_t wal_bytes) {
  const XLogRecPtr end_lsn = Min(begin_lsn + wal_bytes, pg_atomic_read_u64(&own_backup->end_lsn));
  for (XLogRecPtr lsn = Max(begin_lsn, pg_atomic_read_u64(&own_backup->begin_lsn));
       lsn < end_lsn;) {
    const size_t offset = lsn % kWalBackupBytes;
    const size_t size = Min(end_lsn - lsn, kWalBackupBytes - offset);
    if (memcmp(own_backup->bytes + offset, wal + (lsn - begin_lsn), size) != 0) return false;
    lsn += size;
  }
  return true;
}

void release_wal_backup() {
  const XLogRecPtr end_lsn = pg_atomic_read_u64(&own_backup->end_lsn);
  XLogFlush(end_lsn);
  pg_atomic_write_u64(&own_backup->begin_lsn, end_lsn);
  pg_write_barrier();
  pg_atomic_write_u32(&own_backup->is_owned, 0);
  own_backup = nullptr;
}

}  // namespace walwitness::postgres_module
