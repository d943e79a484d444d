#include "postgres_module/table_synchronization.h"

#include "postgres_module/confirmation.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

/// Appends a condition on `slot_name` for each table whose synchronization can need its slot.
void exclude_unfinished_tables(StringInfo statement, Oid subscription) {
#if PG_VERSION_NUM >= 160000
  const List* tables = GetSubscriptionRelations(subscription, /*not_ready=*/true);
#else
  const List* tables = GetSubscriptionNotReadyRelations(subscription);
#endif
  for (int index = 0; index < list_length(tables); ++index) {
    const auto* table = static_cast<const SubscriptionRelState*>(list_nth(tables, index));
    if (table->state == SUBREL_STATE_SYNCDONE) continue;
    char name[NAMEDATALEN];
    ReplicationSlotNameForTablesync(subscription, table->relid, name, sizeof(name));
    appendStringInfo(statement, " AND slot_name <> '%s'", name);
  }
}

}  // namespace

void commit_finished_synchronization() {
  if (!is_session_covered() || !am_tablesync_worker() ||
      MyLogicalRepWorker->relstate != SUBREL_STATE_SYNCDONE || !IsTransactionState()) {
    return;
  }
  // Until the drop, the transaction's lock must still keep DROP SUBSCRIPTION from ending the
  // worker.
  const Oid subscription = MyLogicalRepWorker->subid;
  LockSharedObjectForSession(SubscriptionRelationId, subscription, 0, AccessShareLock);
  CommitTransactionCommand();
  StartTransactionCommand();
  LockSharedObject(SubscriptionRelationId, subscription, 0, AccessShareLock);
  UnlockSharedObjectForSession(SubscriptionRelationId, subscription, 0, AccessShareLock);
  // A commit that has given up its wait ends the process here.
  CHECK_FOR_INTERRUPTS();
}

void drop_finished_synchronization_slots(WalReceiverConn* connection) {
  if (!is_session_covered() || am_tablesync_worker() || IsTransactionState()) return;
  MemoryContext previous_context = CurrentMemoryContext;
  StartTransactionCommand();
  const Oid subscription = MyLogicalRepWorker->subid;
  StringInfoData statement;
  initStringInfo(&statement);
  appendStringInfo(&statement,
                   "SELECT pg_catalog.pg_drop_replication_slot(slot_name) "
                   "FROM pg_catalog.pg_replication_slots "
                   "WHERE NOT active AND slot_name ~ '^pg_%u_sync_[0-9]+_" UINT64_FORMAT "$'",
                   subscription, GetSystemIdentifier());
  exclude_unfinished_tables(&statement, subscription);
  require_protection();
  constexpr Oid kColumnTypes[] = {VOIDOID};
  // After a failure, the next worker tries again.
  walrcv_clear_result(walrcv_exec(connection, statement.data, 1, kColumnTypes));
  CommitTransactionCommand();
  MemoryContextSwitchTo(previous_context);
}

}  // namespace walwitness::postgres_module
