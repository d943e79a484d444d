#include "postgres_module/reply_log.h"

#include "postgres_module/confirmation.h"

namespace walwitness::postgres_module {
namespace {

bool can_show_id = false;
/// Whether the witness has a record with the transaction's ID, or with a later one.
bool is_id_confirmed = false;
bool can_show_commit_state = false;

bool needs_id_record() {
  return can_show_id && !is_id_confirmed && TransactionIdIsValid(GetTopTransactionIdIfAny());
}

bool has_transaction_id_column(const Bitmapset* columns) {
  constexpr int kOffset = FirstLowInvalidHeapAttributeNumber;
  return bms_is_member(MinTransactionIdAttributeNumber - kOffset, columns) ||
         bms_is_member(MaxTransactionIdAttributeNumber - kOffset, columns);
}

}  // namespace

void track_function_call(Oid function) {
  switch (function) {
    case F_PG_CURRENT_XACT_ID:
    case F_PG_CURRENT_XACT_ID_IF_ASSIGNED:
    case F_TXID_CURRENT:
    case F_TXID_CURRENT_IF_ASSIGNED:
      can_show_id = true;
      break;
    case F_PG_CURRENT_SNAPSHOT:
    case F_PG_LAST_COMMITTED_XACT:
    case F_PG_PREPARED_XACT:
    case F_PG_REPLICATION_ORIGIN_PROGRESS:
    case F_PG_REPLICATION_ORIGIN_SESSION_PROGRESS:
    case F_PG_SHOW_REPLICATION_ORIGIN_STATUS:
    case F_PG_XACT_COMMIT_TIMESTAMP:
    case F_PG_XACT_COMMIT_TIMESTAMP_ORIGIN:
    case F_PG_CREATE_LOGICAL_REPLICATION_SLOT:
    case F_TXID_CURRENT_SNAPSHOT:
      can_show_commit_state = true;
      break;
    default:
      break;
  }
}

void track_system_columns(const PlannedStmt* plan) {
#if PG_VERSION_NUM >= 160000
  using Entry = RTEPermissionInfo;
  const List* entries = plan->permInfos;
#else
  using Entry = RangeTblEntry;
  const List* entries = plan->rtable;
#endif
  for (int index = 0; index < list_length(entries); ++index) {
    const auto* entry = static_cast<const Entry*>(list_nth(entries, index));
    can_show_id |= has_transaction_id_column(entry->selectedCols);
  }
}

bool depends_on_log(char type) {
  // CommandComplete has only a row count.
  return can_show_commit_state || (type != 'C' && needs_id_record());
}

void confirm_reply_log() {
  bool has_id_record = false;
  if (needs_id_record() && IsTransactionState()) {
    // A record has the ID of the innermost subtransaction, and replay skips all IDs up to that.
    if (!IsInParallelMode()) GetCurrentTransactionId();
    has_id_record = TransactionIdIsValid(GetCurrentTransactionIdIfAny());
    // This also makes the commit wait, whose status the client can then ask for.
    insert_empty_record();
  }
  require_confirmed_lsn(GetXLogInsertRecPtr());
  is_id_confirmed |= has_id_record;
}

void reset_reply_log() {
  can_show_id = false;
  is_id_confirmed = false;
  can_show_commit_state = false;
}

}  // namespace walwitness::postgres_module
