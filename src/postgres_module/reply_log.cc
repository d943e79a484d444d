#include "postgres_module/reply_log.h"

#include "postgres/module_protocol.h"
#include "postgres_module/assigned_ids.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/settings.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

/// Writes wait well before replies do, so that reads continue while the stream is throttled.
constexpr uint64 kMaxUnconfirmedWriteCount = kSkippedIdCount / 2;
/// Only IDs that no recognized write has taken reach this count, such as those of `lo_create`.
constexpr uint64 kMaxUnconfirmedReadCount = kSkippedIdCount * 3 / 4;
/// The columns of system views with the IDs of running transactions.
constexpr const char* kIdColumns[] = {"backend_xid", "backend_xmin", "transactionid"};

bool can_show_own_id = false;
/// Matters only for status queries, since any other reply is assumed to show an ID.
bool can_show_other_id = false;
bool can_show_commit_state = false;
bool has_holdable_cursor = false;
/// No subtransaction but the current one has a later ID.
uint64 max_subtransaction_id = 0;
/// Of the last plan that started.
bool has_system_view = false;
/// Whether the session has had an ID past `kMaxUnconfirmedReadCount`, so that all its statements
/// count as writes.
bool has_taken_excess_id = false;

void track_excess_id() {
  has_taken_excess_id |= TransactionIdIsValid(GetCurrentTransactionIdIfAny()) &&
                         count_unconfirmed_ids() >= kMaxUnconfirmedReadCount;
}

bool has_unconfirmed_own_id() {
  const uint64 top_id = GetTopFullTransactionIdIfAny().value;
  if (!can_show_own_id || top_id == 0) return false;
  const uint64 id = Max(top_id, GetCurrentFullTransactionIdIfAny().value);
  return !is_id_confirmed({Max(id, max_subtransaction_id)});
}

/// Whether a successor could assign the server's newest ID again.
bool has_reusable_id() {
  return count_unconfirmed_ids() > kSkippedIdCount;
}

bool is_selected(const PermissionEntry* entry, int column) {
  return bms_is_member(column - FirstLowInvalidHeapAttributeNumber, entry->selectedCols);
}

bool selects_id_column(const PermissionEntry* view) {
  for (const char* name : kIdColumns) {
    const AttrNumber column = get_attnum(view->relid, name);
    // A reference to the whole row has the column number 0.
    if (column != InvalidAttrNumber && (is_selected(view, column) || is_selected(view, 0))) {
      return true;
    }
  }
  return false;
}

}  // namespace

void track_function_call(Oid function) {
  switch (function) {
    case F_PG_CURRENT_XACT_ID:
    case F_PG_CURRENT_XACT_ID_IF_ASSIGNED:
    case F_TXID_CURRENT:
    case F_TXID_CURRENT_IF_ASSIGNED:
      can_show_own_id = true;
      break;
    case F_PG_LOCK_STATUS:
    case F_PG_STAT_GET_ACTIVITY:
      // Only a view tells which columns the statement reads.
      can_show_other_id |= !has_system_view;
      break;
    case F_PG_CURRENT_SNAPSHOT:
    case F_PG_LAST_COMMITTED_XACT:
    case F_PG_PREPARED_XACT:
    case F_PG_REPLICATION_ORIGIN_PROGRESS:
    case F_PG_REPLICATION_ORIGIN_SESSION_PROGRESS:
    case F_PG_SHOW_REPLICATION_ORIGIN_STATUS:
    case F_PG_XACT_COMMIT_TIMESTAMP:
    case F_PG_XACT_COMMIT_TIMESTAMP_ORIGIN:
    case F_PG_XACT_STATUS:
    case F_PG_CREATE_LOGICAL_REPLICATION_SLOT:
    case F_TXID_CURRENT_SNAPSHOT:
    case F_TXID_STATUS:
      can_show_commit_state = true;
      break;
    default:
      break;
  }
}

void track_system_columns(const PlannedStmt* plan) {
#if PG_VERSION_NUM >= 160000
  const List* entries = plan->permInfos;
#else
  const List* entries = plan->rtable;
#endif
  has_system_view = false;
  for (int index = 0; index < list_length(entries); ++index) {
    const auto* entry = static_cast<const PermissionEntry*>(list_nth(entries, index));
    can_show_own_id |= is_selected(entry, MinTransactionIdAttributeNumber) ||
                       is_selected(entry, MaxTransactionIdAttributeNumber);
    if (OidIsValid(entry->relid) && entry->relid < FirstNormalObjectId &&
        get_rel_relkind(entry->relid) == RELKIND_VIEW) {
      has_system_view = true;
      can_show_other_id |= selects_id_column(entry);
    }
  }
}

void track_subtransaction(SubXactEvent event) {
  track_excess_id();
  // The server does not tell the ID of a parent that is a subtransaction.
  const bool hides_parent_id = event == SUBXACT_EVENT_START_SUB &&
                               GetCurrentTransactionNestLevel() > 2 &&
                               TransactionIdIsValid(GetTopTransactionIdIfAny());
  const FullTransactionId id =
      hides_parent_id ? get_newest_id() : GetCurrentFullTransactionIdIfAny();
  max_subtransaction_id = Max(max_subtransaction_id, id.value);
}

void track_cursor(const Node* utility_statement) {
  has_holdable_cursor |= IsA(utility_statement, DeclareCursorStmt) &&
                         (reinterpret_cast<const DeclareCursorStmt*>(utility_statement)->options &
                          CURSOR_OPT_HOLD) != 0;
}

bool depends_on_log(char type) {
  // CommandComplete has only a row count.
  return can_show_commit_state || (type != 'C' && (has_unconfirmed_own_id() || has_reusable_id()));
}

void confirm_reply_log() {
  const FullTransactionId id = log_newest_id();
  require_confirmed_lsn(GetXLogInsertRecPtr());
  record_confirmed_id(id);
}

void confirm_status_row() {
  if (can_show_other_id && has_reusable_id() &&
      !postgres::is_internal_connection(application_name)) {
    confirm_reply_log();
  }
}

void limit_unconfirmed_ids(bool is_write) {
  if (!(is_write || has_taken_excess_id) || TransactionIdIsValid(GetCurrentTransactionIdIfAny())) {
    return;
  }
  if (count_unconfirmed_ids() < kMaxUnconfirmedWriteCount) {
    has_taken_excess_id = false;
    return;
  }
  const FullTransactionId id = log_newest_id();
  const XLogRecPtr lsn = GetXLogInsertRecPtr();
  for (TermRequest request = send_term_request();
       !wait_for_confirmed_lsn(lsn, settings.confirmation_timeout_ms);
       request = send_term_request()) {
    if (!has_term_response(request)) raise_unconfirmed_lsn_error(lsn);
  }
  record_confirmed_id(id);
}

void log_shown_ids() {
  const bool has_id = TransactionIdIsValid(GetTopTransactionIdIfAny());
  // A later transaction can show what this one has stored in a cursor or in a table without WAL.
  if ((has_id ? XactLastRecEnd == InvalidXLogRecPtr : has_holdable_cursor) &&
      can_show_commit_state) {
    confirm_reply_log();
  }
  if (!has_id) return;
  // The client can ask for the outcome, and the server waits for no commit without WAL.
  if (can_show_own_id && XactLastRecEnd == InvalidXLogRecPtr) insert_empty_record();
  // The commit record has the transaction's own IDs.
  if (XactLastRecEnd != InvalidXLogRecPtr && (can_show_commit_state || has_reusable_id())) {
    log_newest_id();
  }
}

void reset_reply_log() {
  track_excess_id();
  can_show_own_id = false;
  can_show_other_id = false;
  can_show_commit_state = false;
  has_holdable_cursor = false;
  max_subtransaction_id = 0;
  has_system_view = false;
}

}  // namespace walwitness::postgres_module
