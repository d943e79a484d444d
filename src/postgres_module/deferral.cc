#include "postgres_module/deferral.h"

#include "postgres_module/replay.h"
#include "postgres_module/settings.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

/// A trigger or a foreign table can have effects that no abort undoes. A partitioned table can
/// route a row to either.
bool is_plain_relation(Oid relation) {
  HeapTuple tuple = SearchSysCache1(RELOID, ObjectIdGetDatum(relation));
  if (tuple == nullptr) return false;
  const auto* row = reinterpret_cast<const FormData_pg_class*>(GETSTRUCT(tuple));
  const bool is_plain = !row->relhastriggers &&
                        (row->relkind == RELKIND_RELATION || row->relkind == RELKIND_SEQUENCE);
  ReleaseSysCache(tuple);
  return is_plain;
}

/// Whether the client's own statement, a write, may run before the term is confirmed.
bool can_write_unconfirmed(const PlannedStmt* plan) {
  // With exit_on_error, an error cannot be held. Without a recent confirmation the witness may be
  // gone, and the wait for a commit or a lock has no timeout.
  if (!settings.confirm_reads || settings.deferral_window_ms == 0 || ExitOnAnyError ||
      is_term_confirmed() || MyBackendType != B_BACKEND || MessageContext == nullptr ||
      ActivePortal == nullptr || ActivePortal->strategy != PORTAL_MULTI_QUERY || !has_caught_up() ||
      !has_recent_confirmation()) {
    return false;
  }
  return uses_only_plain_relations(plan);
}

}  // namespace

bool uses_only_plain_relations(const PlannedStmt* plan) {
  for (int index = 0; index < list_length(plan->relationOids); ++index) {
    if (!is_plain_relation(list_nth_oid(plan->relationOids, index))) return false;
  }
  return true;
}

bool can_defer_confirmation(const PlannedStmt* plan) {
  return !IsTransactionBlock() && can_write_unconfirmed(plan);
}

bool can_overlap_write(const PlannedStmt* plan) {
  return IsTransactionBlock() && !IsolationUsesXactSnapshot() && can_write_unconfirmed(plan);
}

bool can_overlap_read(const PlannedStmt* plan) {
  // A transaction with one snapshot confirms only once.
  if (!settings.confirm_reads || plan->commandType != CMD_SELECT || plan->hasModifyingCTE ||
      plan->rowMarks != NIL || MyBackendType != B_BACKEND || ActivePortal == nullptr ||
      ActivePortal->strategy != PORTAL_ONE_SELECT || ActivePortal->status != PORTAL_DEFINED ||
      IsolationUsesXactSnapshot() || is_term_confirmed() || !has_caught_up()) {
    return false;
  }
  for (int index = 0; index < list_length(plan->rtable); ++index) {
    const auto* entry = static_cast<const RangeTblEntry*>(list_nth(plan->rtable, index));
    if (entry->relkind == RELKIND_FOREIGN_TABLE) return false;
  }
  return true;
}

}  // namespace walwitness::postgres_module
