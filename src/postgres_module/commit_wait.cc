#include <csignal>

#include "postgres_module/commit_wait.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/early_sender.h"
#include "postgres_module/output.h"
#include "postgres_module/polling.h"
#include "postgres_module/settings.h"
#include "postgres_module/shutdown.h"
#include "postgres_module/wait_groups.h"

namespace walwitness::postgres_module {
namespace {

/// After this long, a commit releases locks that block logins.
constexpr int kMaxLoginDelayMs = 500;
constexpr long kStandbyPollIntervalMs = 20;

/// What `end_protected_commit` restores.
struct SessionState {
  int synchronous_commit;
  int log_min_messages;
  emit_log_hook_type log_hook;
  sigset_t signal_mask;
};

SessionState session_state;
bool is_protecting = false;
bool has_waited = false;
bool is_blocking_logins = false;
/// The end of a commit whose wait continues after the release of its locks, or 0.
XLogRecPtr postponed_lsn = InvalidXLogRecPtr;
bool is_cancel_deferred = false;
TimestampTz canceled_statement_start_time = 0;
PollingWait leader_wait;

/// Bypasses the GUC machinery, which would allocate and add an entry to the transaction's stack.
void set_synchronous_commit(int level) {
  synchronous_commit = level;
  assign_synchronous_commit(level, nullptr);
}

/// A negative `timeout_ms` means no timeout. If the postmaster is dead, exits without the cleanup
/// that would make the commit visible and release its locks; the next start needs crash recovery
/// in any case.
void wait_for_latch(long timeout_ms, uint32 wait_event) {
  const int events = WL_LATCH_SET | WL_POSTMASTER_DEATH | (timeout_ms >= 0 ? WL_TIMEOUT : 0);
  if ((WaitLatch(MyLatch, events, timeout_ms, wait_event) & WL_POSTMASTER_DEATH) != 0) _exit(2);
  ResetLatch(MyLatch);
}

/// Waits before the commit record, since the server takes either witness's flush of that.
void wait_for_active_standby(bool blocks_logins) {
  for (long wait_ms = 0; is_active_standby_missing(); wait_ms += kStandbyPollIntervalMs) {
    if (blocks_logins && wait_ms >= kMaxLoginDelayMs) {
      ereport(ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
              errmsg("cannot commit a transaction that has locked a system catalog while the "
                     "witness reports no active standby"),
              errhint("Check the stream with \"walwitness status\"."));
    }
    wait_for_latch(kStandbyPollIntervalMs, WAIT_EVENT_SYNC_REP);
    CHECK_FOR_INTERRUPTS();
  }
}

/// Unlike a shutdown, `pg_terminate_backend` takes effect only after the wait.
bool is_shutdown_requested() {
  return ProcDiePending && is_server_stopping();
}

/// An error would claim that the transaction aborted, so the client gets a warning and then EOF.
void end_session_without_reply(XLogRecPtr lsn) {
  abandon_output();
  ereport(WARNING, errcode(ERRCODE_TRANSACTION_RESOLUTION_UNKNOWN),
          errmsg("terminating connection because the witness has not confirmed LSN %X/%X",
                 static_cast<uint32>(lsn >> 32), static_cast<uint32>(lsn)),
          errdetail("The transaction has committed locally, but a failover can lose it."));
  whereToSendOutput = DestNone;
  ProcDiePending = true;
  InterruptPending = true;
}

/// For a commit that is in none of the server's queues. It cannot reload the configuration to
/// notice an override, so it gives up after a timeout. Other sessions are held before it does.
void poll_for_confirmation(XLogRecPtr lsn) {
  if (is_lsn_confirmed(lsn)) return;
  record_unconfirmed_commit(lsn);
  const TimestampTz start_time = GetCurrentTimestamp();
  while (!is_lsn_confirmed(lsn)) {
    if (is_shutdown_requested() || TimestampDifferenceExceeds(start_time, GetCurrentTimestamp(),
                                                              settings.confirmation_timeout_ms)) {
      return end_session_without_reply(lsn);
    }
    wait_for_latch(kPollIntervalMs, PG_WAIT_EXTENSION);
  }
}

bool must_wait_for_release() {
  const volatile PGPROC* process = MyProc;
  return process->syncRepState == SYNC_REP_WAITING && !is_shutdown_requested();
}

/// Returns once the server has taken the process from its queue, a shutdown has begun, or a commit
/// that blocks logins has waited for `kMaxLoginDelayMs`.
void wait_for_release() {
  const TimestampTz end_time =
      is_blocking_logins ? TimestampTzPlusMilliseconds(GetCurrentTimestamp(), kMaxLoginDelayMs) : 0;
  GroupSleepResult result = GroupSleepResult::kWoken;
  while (result == GroupSleepResult::kWoken) {
    if (!must_wait_for_release()) return;
    result = sleep_in_wait_group();
  }
  if (result == GroupSleepResult::kNoGroup) open_wait_group();
  // The sender wakes a sleeping leader with a system call, while it holds SyncRepLock.
  const bool has_polled = leader_wait.poll_until([] { return !must_wait_for_release(); });
  while (must_wait_for_release()) {
    const long timeout_ms =
        is_blocking_logins ? TimestampDifferenceMilliseconds(GetCurrentTimestamp(), end_time) : -1;
    if (timeout_ms == 0) break;
    wait_for_latch(timeout_ms, WAIT_EVENT_SYNC_REP);
  }
  if (!has_polled) leader_wait.record_wakeup();
  close_wait_groups();
}

/// Call before the server takes SyncRepLock. A release of that lock wakes one sleeper, and no other
/// release wakes any until that process has run. Its queue thus shrinks by only about 25,000
/// processes a second, and can grow without bound. This lets the next release wake one more.
void permit_lock_wakeup() {
  // The private flag LW_FLAG_RELEASE_OK is the state of a new lock. The server sets it whenever it
  // is in doubt, since it only avoids wakeups.
  LWLock new_lock;
  LWLockInitialize(&new_lock, SyncRepLock->tranche);
  const uint32 release_flag = pg_atomic_read_u32(&new_lock.state);
  pg_atomic_uint32* state = &SyncRepLock->state;
  if ((pg_atomic_read_u32(state) & release_flag) == 0) pg_atomic_fetch_or_u32(state, release_flag);
}

/// The process is in the server's queue, and leaves it once this returns.
void handle_log_message(ErrorData* message) {
  if (message->elevel != WARNING || message->funcname == nullptr ||
      strcmp(message->funcname, "SyncRepWaitForLSN") != 0) {
    if (session_state.log_hook != nullptr) session_state.log_hook(message);
    return;
  }
  message->output_to_server = false;
  message->output_to_client = false;
  wait_for_release();
  confirm_protected_commit(MyProc->waitLSN);
  permit_lock_wakeup();
}

void handle_resource_release(ResourceReleasePhase phase, bool /*is_commit*/, bool is_top_level,
                             void* /*argument*/) {
  if (postponed_lsn == InvalidXLogRecPtr || phase != RESOURCE_RELEASE_AFTER_LOCKS ||
      !is_top_level) {
    return;
  }
  poll_for_confirmation(postponed_lsn);
  postponed_lsn = InvalidXLogRecPtr;
  end_protected_commit();
}

}  // namespace

void install_commit_hook() {
  RegisterResourceReleaseCallback(handle_resource_release, nullptr);
}

void begin_protected_commit(bool blocks_logins) {
  if (synchronous_commit == SYNCHRONOUS_COMMIT_REMOTE_APPLY) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("synchronous_commit is \"remote_apply\", but the witness never applies WAL"),
            errhint("Set synchronous_commit to on."));
  }
  require_protection();
  deliver_deferred_cancel();
  wait_for_active_standby(blocks_logins);
  session_state = {synchronous_commit, log_min_messages, emit_log_hook, {}};
  sigset_t cancel_signal;
  sigemptyset(&cancel_signal);
  sigaddset(&cancel_signal, SIGINT);
  sigprocmask(SIG_BLOCK, &cancel_signal, &session_state.signal_mask);
  is_protecting = true;
  has_waited = false;
  is_blocking_logins = blocks_logins;
  CHECK_FOR_INTERRUPTS();
  set_synchronous_commit(SYNCHRONOUS_COMMIT_REMOTE_FLUSH);
  // The server calls the hook only for a message that it would log.
  if (log_min_messages == LOG || log_min_messages > WARNING) log_min_messages = WARNING;
  emit_log_hook = handle_log_message;
  // Only the wait for synchronous replication ignores this count.
  QueryCancelHoldoffCount = 1;
  QueryCancelPending = true;
  permit_lock_wakeup();
  request_early_send();
}

bool is_commit_protected() {
  return is_protecting;
}

void confirm_protected_commit(XLogRecPtr lsn) {
  if (has_waited) return;
  has_waited = true;
  if (!is_blocking_logins || is_lsn_confirmed(lsn)) return poll_for_confirmation(lsn);
  record_unconfirmed_commit(lsn);
  postponed_lsn = lsn;
}

void end_protected_commit() {
  if (!is_protecting || postponed_lsn != InvalidXLogRecPtr) return;
  is_protecting = false;
  set_synchronous_commit(session_state.synchronous_commit);
  log_min_messages = session_state.log_min_messages;
  emit_log_hook = session_state.log_hook;
  QueryCancelPending = false;
  QueryCancelHoldoffCount = 0;
  // The handler of a pending SIGINT runs before this returns.
  sigprocmask(SIG_SETMASK, &session_state.signal_mask, nullptr);
  if (!QueryCancelPending) return;
  QueryCancelPending = false;
  is_cancel_deferred = true;
  canceled_statement_start_time = GetCurrentStatementStartTimestamp();
}

void deliver_deferred_cancel() {
  if (!is_cancel_deferred || is_protecting) return;
  is_cancel_deferred = false;
  if (canceled_statement_start_time != GetCurrentStatementStartTimestamp()) return;
  QueryCancelPending = true;
  InterruptPending = true;
  CHECK_FOR_INTERRUPTS();
}

}  // namespace walwitness::postgres_module
