#include "postgres_module/own_logins.h"

#include "postgres/module_protocol.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

/// Whether the last statement that started was a VACUUM, CLUSTER or REINDEX outside a transaction.
bool is_in_maintenance = false;
/// The session's synchronous_commit during such a commit, and otherwise -1.
int session_synchronous_commit = -1;

}  // namespace

bool has_exclusive_catalog_lock() {
  if ((MyXactFlags & XACT_FLAGS_ACQUIREDACCESSEXCLUSIVELOCK) == 0) return false;
  const LockData* locks = GetLockStatusData();
  for (int index = 0; index < locks->nelements; ++index) {
    const LockInstanceData& lock = locks->locks[index];
    if (lock.pid == MyProcPid && lock.locktag.locktag_type == LOCKTAG_RELATION &&
        lock.locktag.locktag_field2 < FirstNormalObjectId &&
        (lock.holdMask & LOCKBIT_ON(AccessExclusiveLock)) != 0) {
      return true;
    }
  }
  return false;
}

void skip_login_triggers() {
#if PG_VERSION_NUM >= 170000
  if (IsInitProcessingMode() && MyDatabaseHasLoginEventTriggers &&
      postgres::is_internal_connection(application_name) &&
      has_rolreplication(GetSessionUserId())) {
    MyDatabaseHasLoginEventTriggers = false;
  }
#endif
}

void track_maintenance(const Node* utility_statement, bool is_top_level) {
  is_in_maintenance = utility_statement != nullptr && is_top_level && !IsTransactionBlock() &&
                      !TransactionIdIsValid(GetTopTransactionIdIfAny()) &&
                      (IsA(utility_statement, VacuumStmt) || IsA(utility_statement, ClusterStmt) ||
                       IsA(utility_statement, ReindexStmt));
}

bool begin_catalog_commit() {
  if (!is_in_maintenance || settings.enforce != kOn ||
      !TransactionIdIsValid(GetTopTransactionIdIfAny()) || !has_exclusive_catalog_lock()) {
    return false;
  }
  session_synchronous_commit = synchronous_commit;
  synchronous_commit = SYNCHRONOUS_COMMIT_LOCAL_FLUSH;
  return true;
}

void end_catalog_commit() {
  if (session_synchronous_commit < 0) return;
  synchronous_commit = session_synchronous_commit;
  session_synchronous_commit = -1;
}

}  // namespace walwitness::postgres_module
