#include "postgres_module/replay.h"

#include "postgres/module_protocol.h"
#include "postgres_module/server_headers.h"
#include "postgres_module/settings.h"
#include "postgres_module/shared_memory.h"

namespace walwitness::postgres_module {
namespace {

constexpr int kMaxWaitMs = 1000;
constexpr long kPollIntervalUs = 2000;

/// The first sample of the witness's end of log. Under load, replay never reaches the latest.
struct ReplayTarget {
  XLogRecPtr lsn;
  TimestampTz sample_time;
};

/// In shared memory, guarded by `WalRcv->mutex`.
ReplayTarget* shared_target = nullptr;
/// In shared memory: when a process first found that the server had caught up, or 0.
pg_atomic_uint64* catch_up_time = nullptr;
bool is_caught_up = false;

/// An archive holds log that the witness has not confirmed, so the witness's end is no bound.
bool has_restore_command() {
  return recoveryRestoreCommand[0] != '\0';
}

/// The LSN is invalid until the WAL receiver, which starts after the local WAL is replayed, has
/// received a confirmed end. Any other end can be that of a replaced witness or a deposed primary.
/// That end must also cover the local WAL, since a base backup can hold unconfirmed commits.
ReplayTarget sample_target() {
  const TimestampTz now = GetCurrentTimestamp();
  const XLogRecPtr replay_lsn = GetXLogReplayRecPtr(nullptr);
  SpinLockAcquire(&WalRcv->mutex);
  const XLogRecPtr end_lsn = WalRcv->latestWalEnd & ~postgres::kConfirmedEndFlag;
  const bool is_confirmed =
      end_lsn != WalRcv->latestWalEnd && end_lsn >= replay_lsn && end_lsn >= WalRcv->flushedUpto;
  // A lower end replaces the sample, because a promotion has dropped the log above it.
  if (is_confirmed && (shared_target->lsn == InvalidXLogRecPtr || end_lsn < shared_target->lsn)) {
    *shared_target = {end_lsn, now};
  }
  const ReplayTarget target = *shared_target;
  SpinLockRelease(&WalRcv->mutex);
  return target;
}

/// A standby that has passed a fork streams the new timeline, but never replays it.
bool has_replayed(const ReplayTarget& target) {
  TimeLineID timeline = 0;
  const XLogRecPtr lsn = GetXLogReplayRecPtr(&timeline);
  return target.lsn != InvalidXLogRecPtr && lsn >= target.lsn && timeline >= WalRcv->receivedTLI;
}

}  // namespace

void attach_replay_state() {
  shared_target = attach_shared_memory<ReplayTarget>("walwitness replay target v1",
                                                     [](ReplayTarget& target) { target = {}; });
  catch_up_time = attach_shared_memory<pg_atomic_uint64>(
      "walwitness catch-up time v1", [](pg_atomic_uint64& time) { pg_atomic_init_u64(&time, 0); });
}

void wait_for_catch_up(bool may_wait) {
  if (is_caught_up || !RecoveryInProgress()) return;
  const ReplayTarget target = sample_target();
  while (may_wait && target.lsn != InvalidXLogRecPtr && !has_replayed(target) &&
         !TimestampDifferenceExceeds(target.sample_time, GetCurrentTimestamp(), kMaxWaitMs)) {
    CHECK_FOR_INTERRUPTS();
    pg_usleep(kPollIntervalUs);
  }
}

void refresh_replay_state() {
  if (is_caught_up || (RecoveryInProgress() && !has_replayed(sample_target()))) return;
  is_caught_up = true;
  uint64 unset_time = 0;
  pg_atomic_compare_exchange_u64(catch_up_time, &unset_time,
                                 static_cast<uint64>(GetCurrentTimestamp()));
}

void load_standby_settings() {
  if (!ConfigReloadPending || !RecoveryInProgress() || IsInParallelMode() ||
      MyBackendType != B_BACKEND)
    return;
  ConfigReloadPending = false;
  ProcessConfigFile(PGC_SIGHUP);
}

bool has_caught_up() {
  if (!is_caught_up) {
    // The session may have been idle since before that time.
    const auto time = static_cast<TimestampTz>(pg_atomic_read_u64(catch_up_time));
    is_caught_up = time != 0 && time < GetCurrentTransactionStartTimestamp();
  }
  return is_caught_up &&
         !(RecoveryInProgress() && (has_restore_command() || settings.has_unverified_log));
}

void refuse_during_replay() {
  if (has_restore_command() && RecoveryInProgress()) {
    ereport(
        ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
        errmsg("restore_command is set, but walwitness.enforce requires a standby to take its "
               "WAL from the witness"),
        errdetail("An archive can hold commits that a failover loses."),
        errhint("Reset restore_command, or set walwitness.enforce to detached on a server that is "
                "not a node of a stream."));
  }
  if (settings.has_unverified_log && RecoveryInProgress()) {
    ereport(
        ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
        errmsg("the standby is being promoted, or can hold unconfirmed WAL from a switchover"),
        errhint("Retry the transaction once a controller has promoted or verified the standby."));
  }
  ereport(ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
          errmsg("the standby has not caught up with its witness since it started"),
          errdetail("This statement could see an older state than the standby has shown before."),
          errhint("Retry the transaction. primary_conninfo must lead to the current witness, and "
                  "that must reach the primary; check the stream with \"walwitness status\". On a "
                  "server that is not a node of a stream, set walwitness.enforce to detached."));
}

}  // namespace walwitness::postgres_module
