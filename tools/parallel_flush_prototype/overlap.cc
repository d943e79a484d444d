/// Prototype: makes PostgreSQL's own WAL sender ship WAL from the WAL buffers while the local flush
/// runs. The server keeps handling TLS, replies, slots, timeouts and the release of commits, and
/// sends whatever this module has not. Unsafe outside a benchmark: see the hazards in journal/parallel-flush.md.

#include <fcntl.h>
#include <sched.h>
#include <time.h>
#include <unistd.h>

extern "C" {
#include "postgres.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "fmgr.h"
#include "libpq/pqcomm.h"
#include "libpq/pqformat.h"
#include "miscadmin.h"
#include "replication/slot.h"
#include "replication/walsender.h"
#include "replication/walsender_private.h"
#include "storage/proc.h"
#include "storage/shmem.h"
#include "utils/guc.h"
#include "utils/memutils.h"
#include "utils/timestamp.h"

// Omits libpq-be.h, which requires the Kerberos headers.
#define LIBPQ_BE_H
struct Port;
struct ClientSocket;
#include "libpq/auth.h"
#include "libpq/libpq.h"
}

namespace {

/// XLogData: 'w', the start LSN, the end of the server's log and the send time.
constexpr size_t kWalHeaderBytes = 25;
constexpr uint64 kMaxMessageBytes = 128 * 1024;
/// Limits the polling for a requested commit record and for unfinished insertions.
constexpr uint64 kMaxPollUs = 50;

struct SharedState {
  /// The WAL sender's index in `allProcs` plus 1, or 0. The prototype supports one WAL sender.
  pg_atomic_uint32 sender_number;
  /// One more than the insert position at the latest XACT_EVENT_PRE_COMMIT.
  pg_atomic_uint64 requested_lsn;
  /// Before this time a commit does not wake the WAL sender. 0 if no WAL is unacknowledged.
  pg_atomic_uint64 next_send_time_us;
};

/// The parts of the server's private XLogCtlData that the WAL sender reads.
struct WalBuffers {
  const LWLockPadded* insert_locks;
  int insert_lock_count;
  uint32 exclusive_lock_mask;
  const char* pages;
};

bool is_enabled = true;
bool requires_page_cache = false;
int send_interval_us = 100;
SharedState* shared_state = nullptr;
WalBuffers buffers;
ClientAuthentication_hook_type next_client_authentication = nullptr;
const PQcommMethods* next_methods = nullptr;
PQcommMethods methods;
StringInfoData message;
/// Whether this WAL sender is in COPY BOTH mode, and entered it on a primary.
bool is_streaming = false;
/// The end of the last message that was sent from the WAL buffers.
XLogRecPtr early_end_lsn = InvalidXLogRecPtr;

uint64 get_time_us() {
  timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * UINT64CONST(1000000) + now.tv_nsec / 1000;
}

void attach_shared_state() {
  if (shared_state != nullptr) return;
  bool is_found = false;
  LWLockAcquire(AddinShmemInitLock, LW_EXCLUSIVE);
  shared_state =
      static_cast<SharedState*>(ShmemInitStruct("overlap", sizeof(SharedState), &is_found));
  if (!is_found) {
    pg_atomic_init_u32(&shared_state->sender_number, 0);
    pg_atomic_init_u64(&shared_state->requested_lsn, 0);
    pg_atomic_init_u64(&shared_state->next_send_time_us, 0);
  }
  LWLockRelease(AddinShmemInitLock);
}

/// Uses no field offset. It finds the pointer to the locks of the tranche LWTRANCHE_WAL_INSERT,
/// which the pages follow, and requires XLogCtlData to contain the resulting pointer to the pages.
WalBuffers find_wal_buffers() {
  constexpr int kSearchedWordCount = 64;
  bool is_found = false;
  const Size byte_count = XLOGShmemSize();
  const auto* words = static_cast<uintptr_t*>(ShmemInitStruct("XLOG Ctl", byte_count, &is_found));
  const auto begin = reinterpret_cast<uintptr_t>(words);
  const uintptr_t last_pages = begin + byte_count - Size{XLOG_BLCKSZ} * XLOGbuffers;
  WalBuffers result{};
  for (int index = 0; index < kSearchedWordCount && result.insert_lock_count == 0; ++index) {
    if (words[index] <= begin || words[index] >= last_pages) continue;
    result.insert_locks = reinterpret_cast<const LWLockPadded*>(words[index]);
    while (result.insert_locks[result.insert_lock_count].lock.tranche == LWTRANCHE_WAL_INSERT) {
      ++result.insert_lock_count;
    }
  }
  const uintptr_t pages = TYPEALIGN(XLOG_BLCKSZ, result.insert_locks + result.insert_lock_count);
  for (int index = 0; index < kSearchedWordCount && result.insert_lock_count > 0; ++index) {
    if (words[index] == pages) result.pages = reinterpret_cast<const char*>(pages);
  }
  if (result.pages == nullptr) elog(ERROR, "shared memory \"XLOG Ctl\" has an unknown layout");

  // The bit that marks an exclusive holder is private, and differs between major versions.
  LWLock probe;
  LWLockInitialize(&probe, LWTRANCHE_WAL_INSERT);
  const uint32 free_state = pg_atomic_read_u32(&probe.state);
  LWLockAcquire(&probe, LW_EXCLUSIVE);
  result.exclusive_lock_mask = pg_atomic_read_u32(&probe.state) ^ free_state;
  LWLockRelease(&probe);
  return result;
}

/// Returns the end of the last reserved record. At a page boundary, GetXLogInsertRecPtr() is past
/// the header of a page that may not be initialized.
XLogRecPtr get_reserved_lsn() {
  const XLogRecPtr lsn = GetXLogInsertRecPtr();
  if (XLogSegmentOffset(lsn, wal_segment_size) == SizeOfXLogLongPHD) return lsn - SizeOfXLogLongPHD;
  return lsn % XLOG_BLCKSZ == SizeOfXLogShortPHD ? lsn - SizeOfXLogShortPHD : lsn;
}

/// Returns a record end at or after `requested_lsn` below which every insertion has finished, or 0
/// after kMaxPollUs. An inserter holds its lock from before the reservation until after the copy.
XLogRecPtr poll_for_inserted_lsn(XLogRecPtr requested_lsn) {
  const uint64 end_time_us = get_time_us() + kMaxPollUs;
  XLogRecPtr lsn;
  while ((lsn = get_reserved_lsn()) < requested_lsn) {
    if (get_time_us() > end_time_us) return InvalidXLogRecPtr;
    sched_yield();
  }
  for (int index = 0; index < buffers.insert_lock_count; ++index) {
    auto* state = const_cast<pg_atomic_uint32*>(&buffers.insert_locks[index].lock.state);
    while ((pg_atomic_read_u32(state) & buffers.exclusive_lock_mask) != 0) {
      if (get_time_us() > end_time_us) return InvalidXLogRecPtr;
      sched_yield();
    }
  }
  pg_read_barrier();
  return lsn;
}

/// Appends the range to `message`. Returns false if its first page may have been replaced, which
/// the server does only after it has written that page.
bool copy_wal(XLogRecPtr begin_lsn, XLogRecPtr end_lsn) {
  const uint64 ring_bytes = uint64{XLOG_BLCKSZ} * XLOGbuffers;
  for (XLogRecPtr lsn = begin_lsn; lsn < end_lsn;) {
    const uint64 byte_count = Min(end_lsn - lsn, ring_bytes - lsn % ring_bytes);
    appendBinaryStringInfo(&message, buffers.pages + lsn % ring_bytes, byte_count);
    lsn += byte_count;
  }
  pg_read_barrier();
  return GetXLogWriteRecPtr() / XLOG_BLCKSZ <= begin_lsn / XLOG_BLCKSZ;
}

/// The field for the end of the server's log has the local flush position. It is the limit of what
/// the receiver may forward, and is below the end of the data in a message from the WAL buffers.
void begin_wal_message(XLogRecPtr begin_lsn) {
  resetStringInfo(&message);
  pq_sendbyte(&message, 'w');
  pq_sendint64(&message, begin_lsn);
  pq_sendint64(&message, GetFlushRecPtr(nullptr));
  pq_sendint64(&message, GetCurrentTimestamp());
}

/// Returns the end of the part of `message` that the server has already written to its WAL file. No
/// shared variable has that position before the flush, so this compares the bytes.
XLogRecPtr find_written_lsn(XLogRecPtr begin_lsn, XLogRecPtr end_lsn) {
  static XLogSegNo open_segment = 0;
  static int file = -1;
  static char written[kMaxMessageBytes];
  if (file < 0 || open_segment != begin_lsn / wal_segment_size) {
    close(file);
    open_segment = begin_lsn / wal_segment_size;
    char path[MAXPGPATH];
    XLogFilePath(path, 1, open_segment, wal_segment_size);
    file = open(path, O_RDONLY);
  }
  const ssize_t byte_count = pread(file, written, end_lsn - begin_lsn, begin_lsn % wal_segment_size);
  ssize_t index = 0;
  const char* expected = message.data + kWalHeaderBytes;
  while (index + 8 <= byte_count && memcmp(written + index, expected + index, 8) == 0) index += 8;
  // Zeros in an unwritten page can equal the start of a record.
  return index < byte_count && index < 64 ? begin_lsn : begin_lsn + index;
}

/// Queues at most one message. A request that it omits is retried at the next commit or reply, and
/// the server sends it after the local flush at the latest.
void queue_early_wal() {
  const XLogRecPtr begin_lsn = Max(early_end_lsn, MyWalSnd->sentPtr);
  if (MyWalSnd->flush >= begin_lsn) pg_atomic_write_u64(&shared_state->next_send_time_us, 0);
  pg_memory_barrier();
  const XLogRecPtr requested_lsn = pg_atomic_read_u64(&shared_state->requested_lsn);
  if (requested_lsn <= begin_lsn ||
      get_time_us() < pg_atomic_read_u64(&shared_state->next_send_time_us)) {
    return;
  }
  XLogRecPtr end_lsn = poll_for_inserted_lsn(requested_lsn);
  if (end_lsn <= begin_lsn) return;
  const bool is_partial = end_lsn - begin_lsn > kMaxMessageBytes;
  if (is_partial) end_lsn = TYPEALIGN_DOWN(XLOG_BLCKSZ, begin_lsn + kMaxMessageBytes);
  begin_wal_message(begin_lsn);
  if (!copy_wal(begin_lsn, end_lsn)) return;
  if (requires_page_cache) {
    const XLogRecPtr written_lsn = find_written_lsn(begin_lsn, end_lsn);
    // No hook runs at the write, so the sender polls for it.
    if (written_lsn < end_lsn) SetLatch(MyLatch);
    if (written_lsn == begin_lsn) return;
    end_lsn = written_lsn;
    message.len = kWalHeaderBytes + (end_lsn - begin_lsn);
  }
  next_methods->putmessage_noblock('d', message.data, message.len);
  early_end_lsn = end_lsn;
  if (is_partial) return SetLatch(MyLatch);
  pg_atomic_write_u64(&shared_state->next_send_time_us, get_time_us() + send_interval_us);
}

/// The server calls this in each iteration of WalSndLoop, after it has read the replies.
int flush_stream() {
  const int status = next_methods->flush_if_writable();
  if (status != 0 || !is_enabled || !is_streaming || MyWalSnd->sync_standby_priority == 0 ||
      MyWalSnd->state != WALSNDSTATE_STREAMING || next_methods->is_send_pending()) {
    return status;
  }
  const auto own_number = static_cast<uint32>(MyProc - ProcGlobal->allProcs + 1);
  if (pg_atomic_read_u32(&shared_state->sender_number) != own_number) {
    pg_atomic_write_u32(&shared_state->sender_number, own_number);
  }
  queue_early_wal();
  return next_methods->flush_if_writable();
}

/// Removes the part below `early_end_lsn` from the server's own XLogData messages.
void put_stream_message(char type, const char* body, size_t body_bytes) {
  if (type == 'c') is_streaming = false;
  if (type != 'd' || body[0] != 'w') {
    return next_methods->putmessage_noblock(type, body, body_bytes);
  }
  uint64 begin_lsn;
  memcpy(&begin_lsn, body + 1, sizeof(begin_lsn));
  begin_lsn = pg_ntoh64(begin_lsn);
  if (begin_lsn >= early_end_lsn) return next_methods->putmessage_noblock(type, body, body_bytes);
  const size_t offset = kWalHeaderBytes + (early_end_lsn - begin_lsn);
  if (offset >= body_bytes) return;
  begin_wal_message(early_end_lsn);
  appendBinaryStringInfo(&message, body + offset, body_bytes - offset);
  next_methods->putmessage_noblock(type, message.data, message.len);
}

int put_message(char type, const char* body, size_t body_bytes) {
  // CopyBothResponse starts the streaming.
  if (type == 'W') {
    is_streaming = !RecoveryInProgress() &&
                   (MyReplicationSlot == nullptr || !SlotIsLogical(MyReplicationSlot));
    early_end_lsn = InvalidXLogRecPtr;
    attach_shared_state();
    buffers = find_wal_buffers();
  }
  return next_methods->putmessage(type, body, body_bytes);
}

void install_sender_hooks() {
  const MemoryContext previous_context = MemoryContextSwitchTo(TopMemoryContext);
  initStringInfo(&message);
  MemoryContextSwitchTo(previous_context);
  next_methods = PqCommMethods;
  methods = *next_methods;
  methods.putmessage = put_message;
  methods.putmessage_noblock = put_stream_message;
  methods.flush_if_writable = flush_stream;
  PqCommMethods = &methods;
}

void handle_authentication(Port* port, int status) {
  if (next_client_authentication != nullptr) next_client_authentication(port, status);
  if (am_walsender) install_sender_hooks();
}

/// No hook runs between the insertion of the commit record and its flush, so the WAL sender is
/// woken before the insertion and polls for it. A stale `sender_number` causes a spurious wake-up.
void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (!is_enabled || (event != XACT_EVENT_PRE_COMMIT && event != XACT_EVENT_PRE_PREPARE) ||
      !TransactionIdIsValid(GetTopTransactionIdIfAny())) {
    return;
  }
  attach_shared_state();
  const XLogRecPtr lsn = GetXLogInsertRecPtr() + 1;
  uint64 previous_lsn = pg_atomic_read_u64(&shared_state->requested_lsn);
  while (previous_lsn < lsn &&
         !pg_atomic_compare_exchange_u64(&shared_state->requested_lsn, &previous_lsn, lsn)) {
  }
  const uint32 sender_number = pg_atomic_read_u32(&shared_state->sender_number);
  if (sender_number != 0 && get_time_us() >= pg_atomic_read_u64(&shared_state->next_send_time_us)) {
    SetLatch(&ProcGlobal->allProcs[sender_number - 1].procLatch);
  }
}

}  // namespace

extern "C" {

PG_MODULE_MAGIC;

PGDLLEXPORT void _PG_init() {
  DefineCustomBoolVariable("overlap.enabled", "Sends WAL before the local flush.", nullptr,
                           &is_enabled, true, PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  DefineCustomBoolVariable("overlap.page_cache", "Sends only WAL that is in the page cache.", nullptr,
                           &requires_page_cache, false, PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  DefineCustomIntVariable(
      "overlap.send_interval_us", "Minimum interval between messages while WAL is unacknowledged.",
      nullptr, &send_interval_us, 100, 0, 1000000, PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  RegisterXactCallback(handle_transaction_event, nullptr);
  // A WAL sender ignores session_preload_libraries, but runs LOAD with replication=database.
  if (am_walsender) return install_sender_hooks();
  next_client_authentication = ClientAuthentication_hook;
  ClientAuthentication_hook = handle_authentication;
}
}
