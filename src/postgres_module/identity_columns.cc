#include "postgres_module/identity_columns.h"

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {
namespace {

ExecutorCheckPerms_hook_type next_check_permissions = nullptr;
/// In TopTransactionContext: the targets of the transaction's INSERT, UPDATE, MERGE and COPY.
List* written_relations = NIL;

void track_written_relations(const List* entries) {
  for (int index = 0; index < list_length(entries); ++index) {
    const auto* entry = static_cast<const PermissionEntry*>(list_nth(entries, index));
    if ((entry->requiredPerms & (ACL_INSERT | ACL_UPDATE)) == 0) continue;
    MemoryContext previous_context = MemoryContextSwitchTo(TopTransactionContext);
    written_relations = list_append_unique_oid(written_relations, entry->relid);
    MemoryContextSwitchTo(previous_context);
  }
}

#if PG_VERSION_NUM >= 160000
bool check_permissions(List* range_table, List* entries, bool should_raise) {
  track_written_relations(entries);
  return next_check_permissions == nullptr ||
         next_check_permissions(range_table, entries, should_raise);
}
#else
bool check_permissions(List* entries, bool should_raise) {
  track_written_relations(entries);
  return next_check_permissions == nullptr || next_check_permissions(entries, should_raise);
}
#endif

/// Returns false if `table` has been dropped, or a rollback has released its lock.
bool has_identity_column(Oid table) {
  if (!CheckRelationOidLockedByMe(table, RowExclusiveLock, /*orstronger=*/true)) return false;
  Relation relation = RelationIdGetRelation(table);
  if (relation == nullptr) return false;
  bool has_column = false;
  for (int index = 0; index < relation->rd_att->natts; ++index) {
    has_column |= TupleDescAttr(relation->rd_att, index)->attidentity != '\0';
  }
  RelationClose(relation);
  return has_column;
}

/// The server locks a sequence that it advances until the top-level transaction ends.
bool has_used_owned_sequence(Oid table) {
  const List* sequences = getOwnedSequences(table);
  for (int index = 0; index < list_length(sequences); ++index) {
    const Oid sequence = list_nth_oid(sequences, index);
    if (CheckRelationOidLockedByMe(sequence, RowExclusiveLock, /*orstronger=*/false) &&
        get_rel_persistence(sequence) == RELPERSISTENCE_PERMANENT) {
      return true;
    }
  }
  return false;
}

}  // namespace

void install_identity_hook() {
  next_check_permissions = ExecutorCheckPerms_hook;
  ExecutorCheckPerms_hook = check_permissions;
}

bool has_used_logged_identity() {
  for (int index = 0; index < list_length(written_relations); ++index) {
    const Oid table = list_nth_oid(written_relations, index);
    if (!has_identity_column(table)) continue;
    if (has_used_owned_sequence(table)) return true;
    // Since version 17, a partition uses the sequence of its root.
    const List* ancestors = get_partition_ancestors(table);
    if (ancestors != NIL && has_used_owned_sequence(llast_oid(ancestors))) return true;
  }
  return false;
}

void reset_identity_tracking() {
  written_relations = NIL;
}

}  // namespace walwitness::postgres_module
