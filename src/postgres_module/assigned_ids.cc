#include "postgres_module/assigned_ids.h"

#include "postgres_module/confirmation.h"
#include "postgres_module/settings.h"
#include "postgres_module/shared_caches.h"

namespace walwitness::postgres_module {
namespace {

/// Per record. A standby lists its IDs as running before it removes them, in an array of fixed
/// size.
constexpr int kMaxAbortedIdCount = 60;
static_assert(kMaxAbortedIdCount <= PGPROC_MAX_CACHED_SUBXIDS);

auto& get_id_state() {
#if PG_VERSION_NUM >= 170000
  return *TransamVariables;
#else
  return *ShmemVariableCache;
#endif
}

/// Inserts a record of any `id`, whereas XLogInsert uses the caller's own.
void insert_record(TransactionId id, RmgrId manager, uint8 type, const void* data, uint8 bytes) {
  struct {
    XLogRecord header;
    uint8 body[SizeOfXLogRecordDataHeaderShort + PG_UINT8_MAX];
  } record{};
  static_assert(offsetof(decltype(record), body) == SizeOfXLogRecord);
  record.body[0] = XLR_BLOCK_ID_DATA_SHORT;
  record.body[1] = bytes;
  memcpy(record.body + SizeOfXLogRecordDataHeaderShort, data, bytes);
  const uint32 body_bytes = SizeOfXLogRecordDataHeaderShort + bytes;
  record.header.xl_tot_len = SizeOfXLogRecord + body_bytes;
  record.header.xl_xid = id;
  record.header.xl_info = type;
  record.header.xl_rmid = manager;
  // XLogInsertRecord adds the header to the checksum.
  INIT_CRC32C(record.header.xl_crc);
  COMP_CRC32C(record.header.xl_crc, record.body, body_bytes);
  XLogRecData chunk{.data = reinterpret_cast<char*>(&record), .len = record.header.xl_tot_len};
  // It returns no position if full-page writes have begun since the process's last record.
  while (XLogInsertRecord(&chunk, /*fpw_lsn=*/InvalidXLogRecPtr, /*flags=*/0, /*num_fpi=*/0,
                          /*topxid_included=*/false) == InvalidXLogRecPtr) {
  }
}

/// After any record, the server assumes that the log has the caller's own ID.
void log_own_id() {
  if (TransactionIdIsValid(GetCurrentTransactionIdIfAny())) insert_empty_record();
}

/// Assigns `id_count` IDs as one transaction and its subtransactions, and aborts them. Requires
/// ProcArrayLock and XidGenLock in exclusive mode.
void abort_next_ids(int id_count) {
  struct {
    xl_xact_abort header;
    xl_xact_xinfo parts;
    int child_count;
    TransactionId child_ids[kMaxAbortedIdCount - 1];
  } abort{{GetCurrentTimestamp()}, {XACT_XINFO_HAS_SUBXACTS}, id_count - 1, {}};
  static_assert(offsetof(decltype(abort), parts) == MinSizeOfXactAbort);
  constexpr size_t kFixedBytes = offsetof(decltype(abort), child_ids);
  static_assert(kFixedBytes + sizeof(abort.child_ids) <= PG_UINT8_MAX);
  auto& state = get_id_state();
  const TransactionId top_id = XidFromFullTransactionId(state.nextXid);
  for (int index = 0; index < id_count; ++index) {
    const TransactionId id = XidFromFullTransactionId(state.nextXid);
    ExtendCLOG(id);
    ExtendCommitTs(id);
    ExtendSUBTRANS(id);
    FullTransactionIdAdvance(&state.nextXid);
    if (index > 0) abort.child_ids[index - 1] = id;
  }
  insert_record(top_id, RM_XACT_ID, XLOG_XACT_ABORT | XLOG_XACT_HAS_INFO, &abort,
                kFixedBytes + abort.child_count * sizeof(TransactionId));
  TransactionIdAbortTree(top_id, abort.child_count, abort.child_ids);
  state.latestCompletedXid = get_newest_id();
  ++state.xactCompletionCount;
}

}  // namespace

void skip_unlogged_ids() {
  pg_atomic_uint64* start_id = &get_shared_caches().start_id;
  // A server in single-user mode becomes a standby or is rewound.
  if (pg_atomic_read_u64(start_id) != 0 || settings.enforce != kOn || !IsUnderPostmaster ||
      RecoveryInProgress()) {
    return;
  }
  const bool has_recovered = GetXLogReplayRecPtr(nullptr) != InvalidXLogRecPtr;
  if (has_recovered) log_own_id();
  const XLogRecPtr transaction_end_lsn = XactLastRecEnd;
  LWLockAcquire(ProcArrayLock, LW_EXCLUSIVE);
  LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
  if (pg_atomic_read_u64(start_id) == 0) {
    const auto& state = get_id_state();
    // No server assigns an ID above the limit, which reserves the rest for a VACUUM.
    const auto free_count =
        static_cast<int32>(state.xidStopLimit - XidFromFullTransactionId(state.nextXid));
    int remaining_count = has_recovered ? Min(free_count, int32{kSkippedIdCount}) : 0;
    for (; remaining_count > 0; remaining_count -= kMaxAbortedIdCount) {
      abort_next_ids(Min(remaining_count, kMaxAbortedIdCount));
    }
    pg_atomic_write_u64(start_id, get_newest_id().value);
  }
  LWLockRelease(XidGenLock);
  LWLockRelease(ProcArrayLock);
  if (XactLastRecEnd != transaction_end_lsn) XLogFlush(XactLastRecEnd);
  XactLastRecEnd = transaction_end_lsn;
}

FullTransactionId get_newest_id() {
  FullTransactionId id{__atomic_load_n(&get_id_state().nextXid.value, __ATOMIC_ACQUIRE)};
  FullTransactionIdRetreat(&id);
  return id;
}

bool is_id_confirmed(FullTransactionId id) {
  return id.value <= pg_atomic_read_u64(&get_shared_caches().confirmed_id);
}

uint64 count_unconfirmed_ids() {
  SharedCaches& caches = get_shared_caches();
  const uint64 start_id = pg_atomic_read_u64(&caches.start_id);
  if (start_id == 0) return 0;
  const uint64 confirmed_id = pg_atomic_read_u64(&caches.confirmed_id);
  const uint64 logged_id = Max(start_id, confirmed_id);
  const uint64 newest_id = get_newest_id().value;
  return newest_id - Min(logged_id, newest_id);
}

FullTransactionId log_newest_id() {
  const FullTransactionId id = get_newest_id();
  if (is_id_confirmed(id)) return id;
  log_own_id();
  if (id.value == GetCurrentFullTransactionIdIfAny().value) return id;
  const XLogRecPtr transaction_end_lsn = XactLastRecEnd;
  // A standby does not replay a record that is only a header while that ends the log.
  constexpr uint8 kPadding[6] = {};
  insert_record(XidFromFullTransactionId(id), RM_XLOG_ID, XLOG_NOOP, kPadding, sizeof(kPadding));
  XactLastRecEnd = transaction_end_lsn;
  return id;
}

void record_confirmed_id(FullTransactionId id) {
  raise_atomic_value(&get_shared_caches().confirmed_id, id.value);
}

}  // namespace walwitness::postgres_module
