#include "postgres_module/replay.h"

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {
namespace {

bool is_local_log_replayed = false;

/// Any other server in recovery is no node of a stream, and may never reach the end of its WAL.
bool is_streaming_standby() {
  return RecoveryInProgress() && PrimaryConnInfo[0] != '\0' && recoveryRestoreCommand[0] == '\0' &&
         recovery_min_apply_delay == 0;
}

}  // namespace

void refresh_replay_state() {
  if (is_local_log_replayed) return;
  // The startup process sets this position when it has run out of local WAL, even if the WAL
  // receiver then cannot connect.
  is_local_log_replayed =
      !is_streaming_standby() || GetWalRcvFlushRecPtr(nullptr, nullptr) != InvalidXLogRecPtr;
}

bool has_replayed_local_log() {
  return is_local_log_replayed;
}

void refuse_during_replay() {
  ereport(ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
          errmsg("the standby has not replayed its local WAL since it started"),
          errdetail("This statement could see an older state than the standby has shown before."),
          errhint("Retry the transaction."));
}

}  // namespace walwitness::postgres_module
