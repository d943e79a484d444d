#include "postgres_module/deferral.h"

#include "postgres_module/replay.h"
#include "postgres_module/settings.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

/// A trigger can have effects that no abort undoes. Those of foreign keys run queries, which pass
/// the hooks. The caller has locked `table_id`.
bool has_only_constraint_triggers(Oid table_id) {
  Relation table = relation_open(table_id, NoLock);
  const TriggerDesc* triggers = table->trigdesc;
  bool has_other = false;
  for (int index = 0; triggers != nullptr && index < triggers->numtriggers; ++index) {
    const Oid function = triggers->triggers[index].tgfoid;
    has_other |=
        function != F_UNIQUE_KEY_RECHECK && RI_FKey_trigger_type(function) == RI_TRIGGER_NONE;
  }
  relation_close(table, NoLock);
  return !has_other;
}

/// Whether the client's own statement may take locks or write before the term is confirmed.
bool can_lock_unconfirmed(const PlannedStmt* plan) {
  // With exit_on_error, an error cannot be held. Without a recent confirmation the witness may be
  // gone, and the wait for a commit or a lock has no timeout.
  return settings.confirm_reads && settings.deferral_window_ms != 0 && !ExitOnAnyError &&
         !is_term_confirmed() && MyBackendType == B_BACKEND && MessageContext != nullptr &&
         has_caught_up() && has_recent_confirmation() && uses_only_plain_relations(plan);
}

bool can_write_unconfirmed(const PlannedStmt* plan) {
  return ActivePortal != nullptr && ActivePortal->strategy != PORTAL_ONE_SELECT &&
         ActivePortal->strategy != PORTAL_UTIL_SELECT && can_lock_unconfirmed(plan);
}

}  // namespace

bool uses_only_plain_relations(const PlannedStmt* plan) {
  // A foreign table can have effects that no abort undoes, and a partitioned one can route a row to
  // that or to a trigger.
  for (int index = 0; index < list_length(plan->relationOids); ++index) {
    const char kind = get_rel_relkind(list_nth_oid(plan->relationOids, index));
    if (kind != RELKIND_RELATION && kind != RELKIND_SEQUENCE) return false;
  }
  for (int index = 0; index < list_length(plan->resultRelations); ++index) {
    const RangeTblEntry* entry = rt_fetch(list_nth_int(plan->resultRelations, index), plan->rtable);
    if (!has_only_constraint_triggers(entry->relid)) return false;
  }
  return true;
}

bool is_followed_by_statement() {
#if PG_VERSION_NUM >= 170000
  const bool has_input = pq_buffer_remaining_data() > 0;
#else
  const bool has_input = pq_buffer_has_data();
#endif
  if (!has_input || pq_is_reading_msg()) return false;
  pq_startmsgread();
  const int type = pq_peekbyte();
  pq_endmsgread();
  // Parse or Bind.
  return type == 'P' || type == 'B';
}

bool can_defer_confirmation(const PlannedStmt* plan) {
  return (!IsTransactionBlock() || is_followed_by_statement()) && can_write_unconfirmed(plan);
}

bool can_overlap_write(const PlannedStmt* plan) {
  return IsTransactionBlock() && !IsolationUsesXactSnapshot() && can_write_unconfirmed(plan);
}

bool can_overlap_read(const PlannedStmt* plan) {
  // A transaction with one snapshot confirms only once.
  if (!settings.confirm_reads || plan->commandType != CMD_SELECT || plan->hasModifyingCTE ||
      MyBackendType != B_BACKEND || ActivePortal == nullptr ||
      ActivePortal->strategy != PORTAL_ONE_SELECT || ActivePortal->status != PORTAL_DEFINED ||
      IsolationUsesXactSnapshot() || is_term_confirmed() || !has_caught_up()) {
    return false;
  }
  for (int index = 0; index < list_length(plan->rtable); ++index) {
    const auto* entry = static_cast<const RangeTblEntry*>(list_nth(plan->rtable, index));
    if (entry->relkind == RELKIND_FOREIGN_TABLE) return false;
  }
  return plan->rowMarks == NIL || can_lock_unconfirmed(plan);
}

}  // namespace walwitness::postgres_module
