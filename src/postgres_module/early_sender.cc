#include <fcntl.h>
#include <poll.h>
#include <unistd.h>
#include <utility>

#include "postgres_module/early_sender.h"

#include "postgres/module_protocol.h"
#include "postgres/rewind_protocol.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/polling.h"
#include "postgres_module/settings.h"
#include "postgres_module/shared_memory.h"
#include "postgres_module/wal_backup.h"
#include "postgres_module/wal_buffers.h"
#include "postgres_module/wal_message.h"

namespace walwitness::postgres_module {
namespace {

/// MAX_SEND_SIZE in walsender.c.
constexpr uint64 kMaxMessageBytes = uint64{16} * XLOG_BLCKSZ;
/// Limits the polling for a requested commit record and for unfinished insertions.
constexpr uint64 kPollTimeoutUs = 50;

struct SharedState {
  /// One more than the insert position at the last call of `request_early_send`.
  pg_atomic_uint64 requested_lsn;
  /// A sender has read other bytes from the buffers than the server then flushed.
  pg_atomic_uint32 has_misread;
  /// By the index of a WAL backup: its sender's index in `allProcs` plus 1, or 0. An outdated value
  /// costs only a wakeup.
  pg_atomic_uint32 sender_numbers[kWalBackupCount];
};

SharedState* shared_state = nullptr;
const PQcommMethods* next_methods = nullptr;
PQcommMethods methods;
pg_atomic_uint32* own_number = nullptr;
StringInfoData message;
/// Whether this sender is in COPY BOTH mode, and may send early.
bool is_active = false;
/// The end of the last message from the buffers.
XLogRecPtr early_end_lsn = InvalidXLogRecPtr;
/// A message of the server was dropped, and no later one has told the witness of that flush.
bool has_unreported_flush = false;
PollingWait event_wait;
/// The server's loop has slept since the last call of `flush_stream`.
bool has_slept = false;

/// The flush also lets the witness reconnect, and keeps the WAL if the postmaster was killed.
void release_sender(int /*exit_code*/, Datum /*argument*/) {
  pg_atomic_write_u32(own_number, 0);
  release_wal_backup();
}

/// On Linux's file systems, the sync of a new file makes its name durable too.
bool create_marker() {
  const int file = BasicOpenFile(postgres::kEarlySenderMarkerPath, O_WRONLY | O_CREAT);
  if (file < 0) return false;
  const bool is_durable = pg_fsync(file) == 0;
  return close(file) == 0 && is_durable;
}

/// Returns postgres::kParallelFlushActive, or why this sender sends only flushed WAL.
const char* acquire_sender() {
  if (RecoveryInProgress() || (MyReplicationSlot != nullptr && SlotIsLogical(MyReplicationSlot))) {
    return "the connection does not stream a primary's physical WAL";
  }
  if (pg_atomic_read_u32(&shared_state->has_misread) != 0 || !find_wal_buffers()) {
    return "the layout of the server's WAL buffers is unknown";
  }
  if (own_number != nullptr) return postgres::kParallelFlushActive;
  if (!create_marker()) return "the server cannot create a file in pg_replslot";
  const int index = acquire_wal_backup();
  if (index < 0) return "too many WAL senders use it";
  own_number = &shared_state->sender_numbers[index];
  pg_atomic_write_u32(own_number, static_cast<uint32>(MyProc - ProcGlobal->allProcs + 1));
  // Unlike a `before_shmem_exit` callback, it runs after the release of the slot.
  on_shmem_exit(release_sender, 0);
  return postgres::kParallelFlushActive;
}

void send_parameter_status(const char* name, const char* value) {
  if (message.data == nullptr) {
    MemoryContext previous_context = MemoryContextSwitchTo(TopMemoryContext);
    initStringInfo(&message);
    MemoryContextSwitchTo(previous_context);
  }
  resetStringInfo(&message);
  pq_send_ascii_string(&message, name);
  pq_send_ascii_string(&message, value);
  next_methods->putmessage('S', message.data, static_cast<size_t>(message.len));
}

/// Tells a witness the incarnation, and answers its request for the parallel flush.
void start_stream() {
  if (postgres::decode_witness_name(application_name).term == 0) return;
  constexpr int64 kUnixEpochOffsetUs = (POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE) * USECS_PER_DAY;
  send_parameter_status(postgres::kIncarnationParameter,
                        psprintf(INT64_FORMAT, PgStartTime + kUnixEpochOffsetUs));
  const char* option = GetConfigOption(postgres::kParallelFlushSetting, /*missing_ok=*/true,
                                       /*restrict_privileged=*/false);
  if (option == nullptr || strcmp(option, postgres::kParallelFlushActive) != 0) return;
  const char* status = acquire_sender();
  is_active = strcmp(status, postgres::kParallelFlushActive) == 0;
  early_end_lsn = InvalidXLogRecPtr;
  has_unreported_flush = false;
  send_parameter_status(postgres::kParallelFlushSetting, status);
}

void queue_message() {
  next_methods->putmessage_noblock('d', message.data, static_cast<size_t>(message.len));
  has_unreported_flush = false;
}

/// Only a witness may have WAL that is not flushed. `refuse_reserved_name` has checked its role.
bool may_send_early() {
  return MyWalSnd->state == WALSNDSTATE_STREAMING && MyWalSnd->sync_standby_priority > 0 &&
         settings.enforce == kOn && is_configured_witness(application_name);
}

/// Queues at most one message. A request that it omits is retried at the next commit or reply, and
/// the server sends that WAL after its flush at the latest.
void queue_early_wal() {
  const XLogRecPtr begin_lsn = Max(early_end_lsn, MyWalSnd->sentPtr);
  const XLogRecPtr requested_lsn = pg_atomic_read_u64(&shared_state->requested_lsn);
  if (requested_lsn <= begin_lsn || !may_send_early()) return;
  const XLogRecPtr inserted_lsn = poll_for_inserted_lsn(requested_lsn, kPollTimeoutUs);
  TimeLineID timeline = 0;
  const XLogRecPtr flush_lsn = GetFlushRecPtr(&timeline);
  // A message ends at a record's end or at a page boundary. Recovery keeps the WAL up to either.
  const XLogRecPtr limit_lsn =
      TYPEALIGN_DOWN(XLOG_BLCKSZ, Min(begin_lsn + kMaxMessageBytes, flush_lsn + kWalBackupBytes));
  const XLogRecPtr end_lsn = Min(inserted_lsn, limit_lsn);
  if (begin_lsn < flush_lsn || end_lsn <= begin_lsn) return;
  begin_wal_message(&message, begin_lsn, flush_lsn);
  if (!copy_buffered_wal(begin_lsn, end_lsn, &message)) return;
  back_up_wal(timeline, flush_lsn, begin_lsn, message.data + kWalHeaderBytes, end_lsn - begin_lsn);
  queue_message();
  early_end_lsn = end_lsn;
  if (end_lsn < inserted_lsn) SetLatch(MyLatch);
}

/// The witness forwards WAL up to the flush position in the last message.
void queue_flush_report() {
  const XLogRecPtr flush_lsn = MyWalSnd->sentPtr;
  begin_wal_message(&message, Max(early_end_lsn, flush_lsn), flush_lsn);
  queue_message();
}

/// Spares the next commit or reply the wakeup of this process, and the commit a system call.
void poll_for_event() {
  const auto has_flushed_wal = [] { return GetFlushRecPtr(nullptr) > MyWalSnd->sentPtr; };
  // The socket is the first field of Port.
  pollfd input{.fd = *reinterpret_cast<pgsocket*>(MyProcPort), .events = POLLIN};
  const volatile Latch* latch = MyLatch;
  // Since PostgreSQL 16, a flush sets only the latches of sleeping senders.
  has_slept = !has_flushed_wal() &&
              !event_wait.poll_until([&] { return latch->is_set || poll(&input, 1, 0) != 0; }) &&
              !has_flushed_wal();
  if (!has_slept) SetLatch(MyLatch);
}

/// The server calls this in each iteration of WalSndLoop, after it has read the replies.
int flush_stream() {
  const int status = next_methods->flush_if_writable();
  if (!is_active || status != 0) return status;
  if (std::exchange(has_slept, false)) event_wait.record_wakeup();
  if (!next_methods->is_send_pending()) queue_early_wal();
  if (has_unreported_flush) queue_flush_report();
  // The witness cannot tell whether a page boundary ends a commit, so the WAL writer must pass it.
  if (MyWalSnd->sentPtr % XLOG_BLCKSZ == 0 && MyWalSnd->sentPtr < early_end_lsn) {
    XLogSetAsyncXactLSN(early_end_lsn);
  }
  if (next_methods->flush_if_writable() != 0) return EOF;
  if (!next_methods->is_send_pending()) poll_for_event();
  return 0;
}

/// The witness verifies each record, so it has stored no such bytes.
void report_misread(XLogRecPtr lsn) {
  pg_atomic_write_u32(&shared_state->has_misread, 1);
  ereport(FATAL,
          errmsg("the WAL that was flushed at %X/%X differs from that in the WAL buffers",
                 static_cast<uint32>(lsn >> 32), static_cast<uint32>(lsn)),
          errdetail("The parallel flush is off until the server restarts."));
}

/// Removes the part below `early_end_lsn` from the server's own XLogData messages.
void put_stream_message(char type, const char* body, size_t body_bytes) {
  if (type == 'c') is_active = false;
  if (!is_active || type != 'd' || body[0] != 'w' || read_message_lsn(body) >= early_end_lsn) {
    return next_methods->putmessage_noblock(type, body, body_bytes);
  }
  const XLogRecPtr begin_lsn = read_message_lsn(body);
  const XLogRecPtr end_lsn = begin_lsn + (body_bytes - kWalHeaderBytes);
  if (!matches_wal_backup(begin_lsn, body + kWalHeaderBytes, end_lsn - begin_lsn)) {
    report_misread(begin_lsn);
  }
  has_unreported_flush = true;
  if (end_lsn <= early_end_lsn) return;
  begin_wal_message(&message, early_end_lsn, end_lsn);
  appendBinaryStringInfo(&message, body + kWalHeaderBytes + (early_end_lsn - begin_lsn),
                         static_cast<int>(end_lsn - early_end_lsn));
  queue_message();
}

int put_message(char type, const char* body, size_t body_bytes) {
  // CopyBothResponse starts the streaming, and an error ends it.
  if (type == 'W' || type == 'E') is_active = false;
  if (type == 'W') start_stream();
  return next_methods->putmessage(type, body, body_bytes);
}

}  // namespace

void attach_early_sender_state() {
  shared_state = attach_shared_memory<SharedState>(
      "walwitness early senders v1",
      [](SharedState& state) { memset(static_cast<void*>(&state), 0, sizeof state); });
  install_wal_backups();
}

void install_early_sender_hooks() {
  if (shared_state == nullptr) return;
  next_methods = PqCommMethods;
  methods = *next_methods;
  methods.putmessage = put_message;
  methods.putmessage_noblock = put_stream_message;
  methods.flush_if_writable = flush_stream;
  PqCommMethods = &methods;
}

void request_early_send() {
  if (shared_state == nullptr) return;
  bool has_requested = false;
  for (pg_atomic_uint32& sender_number : shared_state->sender_numbers) {
    const uint32 number = pg_atomic_read_u32(&sender_number);
    if (number == 0) continue;
    if (!has_requested) raise_atomic_value(&shared_state->requested_lsn, GetXLogInsertRecPtr() + 1);
    has_requested = true;
    SetLatch(&ProcGlobal->allProcs[number - 1].procLatch);
  }
}

}  // namespace walwitness::postgres_module
