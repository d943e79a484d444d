#include "postgres_module/replay.h"

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {
namespace {

constexpr int kMaxWaitMs = 1000;
constexpr long kPollIntervalUs = 2000;

/// The first sample of the WAL sender's end of log. Under load, replay never reaches the latest.
struct ReplayTarget {
  XLogRecPtr lsn;
  TimestampTz sample_time;
};

/// In shared memory, guarded by `WalRcv->mutex`.
ReplayTarget* shared_target = nullptr;
bool is_caught_up = false;

void attach_shared_memory() {
  bool is_initialized = false;
  LWLockAcquire(AddinShmemInitLock, LW_EXCLUSIVE);
  shared_target = static_cast<ReplayTarget*>(
      ShmemInitStruct("walwitness replay target v1", sizeof(ReplayTarget), &is_initialized));
  if (!is_initialized) *shared_target = {};
  LWLockRelease(AddinShmemInitLock);
}

/// Any other server in recovery is no node of a stream, and may never reach the end of its WAL.
bool is_streaming_standby() {
  return RecoveryInProgress() && PrimaryConnInfo[0] != '\0' && recoveryRestoreCommand[0] == '\0' &&
         recovery_min_apply_delay == 0;
}

/// The LSN is invalid until the WAL receiver, which starts after the local WAL is replayed, has
/// received a message.
ReplayTarget sample_target() {
  if (shared_target == nullptr) return {};
  const TimestampTz now = GetCurrentTimestamp();
  SpinLockAcquire(&WalRcv->mutex);
  // A lower end replaces the sample, because a promotion has dropped the log above it.
  if (shared_target->lsn == InvalidXLogRecPtr || WalRcv->latestWalEnd < shared_target->lsn) {
    *shared_target = {WalRcv->latestWalEnd, now};
  }
  const ReplayTarget target = *shared_target;
  SpinLockRelease(&WalRcv->mutex);
  return target;
}

bool has_replayed(const ReplayTarget& target) {
  return target.lsn != InvalidXLogRecPtr && GetXLogReplayRecPtr(nullptr) >= target.lsn;
}

}  // namespace

void wait_for_catch_up(bool may_wait) {
  if (is_caught_up || !is_streaming_standby()) return;
  if (shared_target == nullptr) attach_shared_memory();
  const ReplayTarget target = sample_target();
  while (may_wait && target.lsn != InvalidXLogRecPtr && !has_replayed(target) &&
         !TimestampDifferenceExceeds(target.sample_time, GetCurrentTimestamp(), kMaxWaitMs)) {
    CHECK_FOR_INTERRUPTS();
    pg_usleep(kPollIntervalUs);
  }
}

void refresh_replay_state() {
  is_caught_up = is_caught_up || !is_streaming_standby() || has_replayed(sample_target());
}

bool has_caught_up() {
  return is_caught_up;
}

void refuse_during_replay() {
  ereport(ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
          errmsg("the standby has not caught up with its witness since it started"),
          errdetail("This statement could see an older state than the standby has shown before."),
          errhint("Retry the transaction, or check the stream with \"walwitness status\"."));
}

}  // namespace walwitness::postgres_module
