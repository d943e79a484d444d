#include "postgres_module/confirmation.h"

#include "postgres/module_protocol.h"
#include "postgres_module/roles.h"
#include "postgres_module/settings.h"
#include "postgres_module/shared_memory.h"

namespace walwitness::postgres_module {
namespace {

/// Values of `unconfirmed_lsn` that are not log positions. After a start or a promotion, any commit
/// in the log may be unconfirmed.
constexpr uint64 kAllConfirmed = 0;
constexpr uint64 kEndOfLog = PG_UINT64_MAX;

/// In shared memory: the witness must reach this LSN before every visible commit is confirmed.
pg_atomic_uint64* unconfirmed_lsn = nullptr;

struct WitnessProgress {
  pg_atomic_uint64 confirmed_lsn;
  ConditionVariable condition;
};

WitnessProgress* witness_progress = nullptr;

bool is_witness_name(const char* name) {
  const postgres::WitnessName parsed = postgres::decode_witness_name(name);
  return parsed.term != 0 && !parsed.is_marker;
}

/// Counts the elements of `synchronous_standby_names` that satisfy `predicate`.
template <typename Predicate>
int count_listed_names(Predicate predicate) {
  int match_count = 0;
  const char* name = SyncRepConfig->member_names;
  for (int index = 0; index < SyncRepConfig->nmembers; ++index, name += strlen(name) + 1) {
    if (predicate(name)) ++match_count;
  }
  return match_count;
}

/// Commits skip the server's wait until the checkpointer has reloaded and set this flag.
bool is_server_wait_enabled() {
  const volatile WalSndCtlData* control = WalSndCtl;
  return (control->sync_standbys_status & SYNC_STANDBY_DEFINED) != 0;
}

/// Starts at the previous result, because each commit can call this.
bool is_witness_process(pid_t pid) {
  static int index = 0;
  const volatile PgBackendStatus* entries = get_status_array();
  for (int count = 0; count < MaxBackends; ++count, index = (index + 1) % MaxBackends) {
    const volatile PgBackendStatus& entry = entries[index];
    if (entry.st_procpid != pid) continue;
    return is_witness_name(entry.st_appname) && is_witness_role(entry.st_userid);
  }
  return false;
}

/// Advances `unconfirmed_lsn` from `kEndOfLog` to an LSN, or from there to `kAllConfirmed`.
void refresh_unconfirmed_lsn() {
  uint64 current_lsn = pg_atomic_read_u64(unconfirmed_lsn);
  if (current_lsn == kEndOfLog) {
    pg_atomic_compare_exchange_u64(unconfirmed_lsn, &current_lsn, write_marker_record());
  } else if (current_lsn != kAllConfirmed && is_lsn_confirmed(current_lsn)) {
    pg_atomic_compare_exchange_u64(unconfirmed_lsn, &current_lsn, kAllConfirmed);
  }
}

/// Sleeps for one poll interval. Returns false if the timeout has expired or the postmaster died.
bool wait_for_next_poll(TimestampTz start_time) {
  const int events = WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_POSTMASTER_DEATH,
                               kPollIntervalMs, PG_WAIT_EXTENSION);
  ResetLatch(MyLatch);
  return (events & WL_POSTMASTER_DEATH) == 0 &&
         !TimestampDifferenceExceeds(start_time, GetCurrentTimestamp(),
                                     settings.confirmation_timeout_ms);
}

}  // namespace

void attach_confirmation_state() {
  witness_progress =
      attach_shared_memory<WitnessProgress>("walwitness progress v1", [](WitnessProgress& state) {
        pg_atomic_init_u64(&state.confirmed_lsn, InvalidXLogRecPtr);
        ConditionVariableInit(&state.condition);
      });
  unconfirmed_lsn = attach_shared_memory<pg_atomic_uint64>(
      "walwitness unconfirmed_lsn v1",
      [](pg_atomic_uint64& lsn) { pg_atomic_init_u64(&lsn, kEndOfLog); });
}

bool is_witness_configured() {
  if (SyncRepConfig == nullptr || SyncRepConfig->num_sync != 1) return false;
  const uint64 term = postgres::decode_witness_name(SyncRepConfig->member_names).term;
  return term != 0 && SyncRepConfig->nmembers == count_listed_names([term](const char* name) {
                        return postgres::decode_witness_name(name).term == term;
                      });
}

XLogRecPtr get_confirmed_lsn() {
  pg_atomic_uint64* confirmed_lsn = &witness_progress->confirmed_lsn;
  for (int index = 0; index < max_wal_senders; ++index) {
    WalSnd* sender = &WalSndCtl->walsnds[index];
    SpinLockAcquire(&sender->mutex);
    const pid_t pid = sender->sync_standby_priority > 0 ? sender->pid : 0;
    const XLogRecPtr flush_lsn = sender->flush;
    SpinLockRelease(&sender->mutex);
    if (pid != 0 && flush_lsn > pg_atomic_read_u64(confirmed_lsn) && is_witness_process(pid)) {
      raise_atomic_value(confirmed_lsn, flush_lsn);
    }
  }
  return pg_atomic_read_u64(confirmed_lsn);
}

bool is_lsn_confirmed(XLogRecPtr lsn) {
  return pg_atomic_read_u64(&witness_progress->confirmed_lsn) >= lsn || get_confirmed_lsn() >= lsn;
}

bool is_active_standby_missing() {
  if (SyncRepConfig == nullptr || SyncRepConfig->nmembers == 1) return false;
  for (int index = 0; index < max_wal_senders; ++index) {
    WalSnd* sender = &WalSndCtl->walsnds[index];
    SpinLockAcquire(&sender->mutex);
    const pid_t pid = sender->sync_standby_priority > 0 ? sender->pid : 0;
    const bool has_report = sender->write == sender->flush + postgres::kNoActiveStandbyOffset;
    SpinLockRelease(&sender->mutex);
    if (pid != 0 && has_report && is_witness_process(pid)) return true;
  }
  return false;
}

void publish_confirmed_lsn(XLogRecPtr lsn) {
  WitnessProgress& progress = *witness_progress;
  if (lsn <= pg_atomic_read_u64(&progress.confirmed_lsn)) return;
  raise_atomic_value(&progress.confirmed_lsn, lsn);
  ConditionVariableBroadcast(&progress.condition);
}

void wait_for_witness_progress() {
  ConditionVariable* condition = &witness_progress->condition;
  ConditionVariablePrepareToSleep(condition);
  ConditionVariableTimedSleep(condition, kPollIntervalMs, PG_WAIT_EXTENSION);
  ConditionVariableCancelSleep();
  CHECK_FOR_INTERRUPTS();
}

XLogRecPtr insert_empty_record() {
  // A standby does not replay a record that is only a header while that ends the log.
  static char padding[8] = {};
  XLogBeginInsert();
  XLogRegisterData(padding, sizeof(padding));
  return XLogInsert(RM_XLOG_ID, XLOG_NOOP);
}

XLogRecPtr write_marker_record() {
  const XLogRecPtr transaction_end_lsn = XactLastRecEnd;
  const XLogRecPtr marker_lsn = insert_empty_record();
  XLogFlush(marker_lsn);
  XactLastRecEnd = transaction_end_lsn;
  return marker_lsn;
}

bool is_configured_witness(const char* name) {
  return is_witness_configured() && is_witness_name(name) &&
         count_listed_names([name](const char* listed) { return strcmp(listed, name) == 0; }) > 0;
}

bool is_protected() {
  return pg_atomic_read_u64(unconfirmed_lsn) == kAllConfirmed && is_server_wait_enabled() &&
         is_witness_configured();
}

void require_protection() {
  if (is_protected()) return;
  if (!is_witness_configured()) {
    ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
            errmsg("synchronous_standby_names is \"%s\", but walwitness.enforce requires it to "
                   "list only the witnesses of one term",
                   SyncRepStandbyNames),
            errhint("Restore the setting. %s", kDetachHint));
  }
  const TimestampTz start_time = GetCurrentTimestamp();
  for (refresh_unconfirmed_lsn(); !is_protected(); refresh_unconfirmed_lsn()) {
    CHECK_FOR_INTERRUPTS();
    if (wait_for_next_poll(start_time)) continue;
    ereport(ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
            errmsg("witness %s has not confirmed the visible commits within "
                   "walwitness.confirmation_timeout (%d ms)",
                   SyncRepStandbyNames, settings.confirmation_timeout_ms),
            errdetail("A failover could lose commits that this statement would see."),
            errhint("Check the stream with \"walwitness status\"."));
  }
}

void record_unconfirmed_commit(XLogRecPtr lsn) {
  raise_atomic_value(unconfirmed_lsn, lsn);
}

bool has_unconfirmed_commit() {
  refresh_unconfirmed_lsn();
  return pg_atomic_read_u64(unconfirmed_lsn) != kAllConfirmed;
}

bool wait_for_confirmed_lsn(XLogRecPtr lsn, int timeout_ms) {
  if (is_lsn_confirmed(lsn)) {
    // With the parallel flush, the witness can be ahead of the server.
    XLogFlush(lsn);
    return true;
  }
  // `lsn` can be unflushed, or inside a record.
  write_marker_record();
  const TimestampTz start_time = GetCurrentTimestamp();
  while (!is_lsn_confirmed(lsn)) {
    if (TimestampDifferenceExceeds(start_time, GetCurrentTimestamp(), timeout_ms)) return false;
    wait_for_witness_progress();
  }
  return true;
}

void require_confirmed_lsn(XLogRecPtr lsn) {
  if (!wait_for_confirmed_lsn(lsn, settings.confirmation_timeout_ms)) {
    raise_unconfirmed_lsn_error(lsn);
  }
}

void raise_unconfirmed_lsn_error(XLogRecPtr lsn) {
  ereport(ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
          errmsg("witness %s has not confirmed LSN %X/%X within "
                 "walwitness.confirmation_timeout (%d ms)",
                 SyncRepStandbyNames, static_cast<uint32>(lsn >> 32), static_cast<uint32>(lsn),
                 settings.confirmation_timeout_ms),
          errdetail("A failover could lose WAL that this statement depends on."),
          errhint("Check the stream with \"walwitness status\"."));
}

}  // namespace walwitness::postgres_module
