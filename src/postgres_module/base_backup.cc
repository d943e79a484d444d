#include "postgres_module/base_backup.h"

#include <unistd.h>

#include <utility>

#include "postgres/module_protocol.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/settings.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

/// After this long, the witness's confirmation of the term replaces one of the log. At the cap, the
/// witness confirms no log until the standby that this backup creates streams.
constexpr int kLogTimeoutMs = 3000;
/// Controllers and agents look for a request every few seconds.
constexpr int kRegistryTimeoutMs = 30'000;

bool is_check_needed() {
  return settings.enforce == kOn && !settings.administrative && settings.confirm_reads &&
         is_witness_configured();
}

/// Returns false after `timeout_ms`. A new witness has another name, so this follows reloads.
template <typename Condition>
bool wait_for_condition(Condition is_true, int timeout_ms) {
  const TimestampTz start_time = GetCurrentTimestamp();
  while (!is_true() && is_check_needed()) {
    if (TimestampDifferenceExceeds(start_time, GetCurrentTimestamp(), timeout_ms)) return false;
    wait_for_witness_progress();
    if (!ConfigReloadPending) continue;
    ConfigReloadPending = false;
    ProcessConfigFile(PGC_SIGHUP);
  }
  return true;
}

/// Returns true once a controller or an agent has removed the file that this creates, or the
/// witness has answered `request`.
bool wait_for_registry(const TermRequest& request) {
  const char* path = psprintf("%s%d_" UINT64_FORMAT, postgres::kBackupRequestPrefix, MyProcPid,
                              static_cast<uint64>(request.marker_lsn));
  const int descriptor = OpenTransientFile(path, O_WRONLY | O_CREAT);
  if (descriptor < 0) {
    ereport(ERROR, errcode_for_file_access(), errmsg("could not create file \"%s\": %m", path));
  }
  CloseTransientFile(descriptor);
  // After an interrupt the file stays, until a controller or an agent removes it.
  const bool has_answer = wait_for_condition(
      [&] { return has_term_response(request) || (access(path, F_OK) != 0 && errno == ENOENT); },
      kRegistryTimeoutMs);
  unlink(path);
  return has_answer;
}

/// The server fails a standby's backup only once the promotion has ended. Before that, the backup
/// can end on the new timeline, which no witness has yet and which a second failure abandons.
void refuse_during_promotion() {
  if (!PromoteIsTriggered()) return;
  ereport(ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
          errmsg("the standby is being promoted, so the backup can end on an unconfirmed timeline"),
          errhint("Take another backup."));
}

}  // namespace

void confirm_backup_end() {
  if (!is_check_needed()) return;
  if (RecoveryInProgress()) return refuse_during_promotion();
  const XLogRecPtr end_lsn = write_marker_record();
  if (wait_for_condition([&] { return is_lsn_confirmed(end_lsn); }, kLogTimeoutMs)) return;
  TermRequest request = send_term_request();
  request.marker_lsn = end_lsn;
  // If the primary is cut off, a failover has begun by the end of this wait.
  const bool is_primary = wait_for_condition([&] { return has_term_response(request); },
                                             settings.confirmation_timeout_ms) ||
                          wait_for_registry(request);
  if (is_lsn_confirmed(end_lsn)) return;
  ereport(
      is_primary ? WARNING : ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
      errmsg("witness %s has not confirmed the end of the backup at LSN %X/%X", SyncRepStandbyNames,
             static_cast<uint32>(end_lsn >> 32), static_cast<uint32>(end_lsn)),
      errdetail("After a promotion below that LSN, the backup cannot recover through the "
                "archive."),
      is_primary ? errhint("Take another backup if this server is lost before commits resume.")
                 : errhint("No controller or agent has found this server to be the primary. "
                           "Check the stream with \"walwitness status\". To accept such a "
                           "backup, set walwitness.confirm_reads to off."));
}

void track_session_backup() {
  static bool was_running = false;
  const bool is_running = get_backup_status() == SESSION_BACKUP_RUNNING;
  if (std::exchange(was_running, is_running) && !is_running) confirm_backup_end();
}

}  // namespace walwitness::postgres_module
