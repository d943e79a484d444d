#include "postgres_module/backup_end.h"

#include "postgres_module/confirmation.h"
#include "postgres_module/settings.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

/// After this long, a confirmation of the term is accepted in place of one of the log.
constexpr int kLogTimeoutMs = 3000;

}  // namespace

void confirm_backup_end() {
  if (settings.enforce != kOn || settings.administrative || !settings.confirm_reads ||
      RecoveryInProgress() || !is_witness_configured()) {
    return;
  }
  const XLogRecPtr end_lsn = XactLastRecEnd;
  if (wait_for_confirmed_lsn(end_lsn, kLogTimeoutMs)) return;
  TermRequest request = send_term_request();
  request.marker_lsn = end_lsn;
  const bool has_response = wait_for_term_response(request, settings.confirmation_timeout_ms);
  if (is_lsn_confirmed(end_lsn)) return;
  ereport(
      has_response ? WARNING : ERROR, errcode(ERRCODE_CANNOT_CONNECT_NOW),
      errmsg("witness %s has not confirmed the end of the backup at LSN %X/%X", SyncRepStandbyNames,
             static_cast<uint32>(end_lsn >> 32), static_cast<uint32>(end_lsn)),
      errdetail("After a promotion below that LSN, the backup cannot recover through the "
                "archive."),
      has_response ? errhint("Take another backup if a node is promoted before commits resume.")
                   : errhint("This server may no longer be the primary; check the stream with "
                             "\"walwitness status\". To accept such a backup, set "
                             "walwitness.confirm_reads to off."));
}

}  // namespace walwitness::postgres_module
