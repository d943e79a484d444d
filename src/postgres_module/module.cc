/// A preload module that keeps PostgreSQL from acknowledging, or acting on, a commit that the
/// witness has not confirmed. This file holds the server hooks. See docs/postgresql-module.md.

#include "postgres_module/confirmation.h"
#include "postgres_module/interrupts.h"
#include "postgres_module/replay.h"
#include "postgres_module/server_headers.h"
#include "postgres_module/settings.h"
#include "postgres_module/term.h"

namespace walwitness::postgres_module {
namespace {

ExecutorStart_hook_type next_executor_start = nullptr;
ProcessUtility_hook_type next_process_utility = nullptr;

/// Whether the current transaction ran a statement that can depend on other sessions' commits.
bool has_accessed_user_data = false;
/// Whether the process is between `begin_protected_commit` and `end_protected_commit`.
bool is_commit_protected = false;
int session_synchronous_commit = SYNCHRONOUS_COMMIT_ON;

/// Autovacuum and the cleanup of temporary tables at exit acknowledge nothing to a client. A
/// parallel worker is covered by its leader.
bool is_session_covered() {
  return settings.enforce == kOn && !settings.administrative &&
         (MyBackendType == B_BACKEND || MyBackendType == B_BG_WORKER) && !IsParallelWorker() &&
         !proc_exit_inprogress;
}

bool is_enforced() {
  return is_session_covered() && !RecoveryInProgress();
}

/// Bypasses the GUC machinery, which would allocate and add an entry to the transaction's stack.
void set_synchronous_commit(int level) {
  synchronous_commit = level;
  assign_synchronous_commit(level, nullptr);
}

/// Makes the server's next wait for synchronous replication mandatory and uninterruptible.
void begin_protected_commit() {
  if (synchronous_commit == SYNCHRONOUS_COMMIT_REMOTE_APPLY) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("synchronous_commit is \"remote_apply\", but the witness never applies WAL"),
            errhint("Set synchronous_commit to on."));
  }
  require_protection();
  session_synchronous_commit = synchronous_commit;
  is_commit_protected = true;
  set_synchronous_commit(SYNCHRONOUS_COMMIT_REMOTE_FLUSH);
  defer_interrupts();
}

void end_protected_commit() {
  if (!is_commit_protected) return;
  is_commit_protected = false;
  set_synchronous_commit(session_synchronous_commit);
  resume_interrupts();
}

/// The condition under which the server waits for synchronous replication at commit.
bool has_written_log() {
  return TransactionIdIsValid(GetTopTransactionIdIfAny()) && XactLastRecEnd != InvalidXLogRecPtr;
}

void handle_pre_commit(bool is_prepare) {
  wait_for_catch_up(/*may_wait=*/is_session_covered());
  if (!is_enforced()) return;
  if (is_prepare || has_written_log()) {
    begin_protected_commit();
  } else if (has_accessed_user_data) {
    // A statement that waited for a row lock can see a commit that is newer than its snapshot.
    require_protection();
  }
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  switch (event) {
    case XACT_EVENT_PRE_COMMIT:
    case XACT_EVENT_PRE_PREPARE:
      return handle_pre_commit(event == XACT_EVENT_PRE_PREPARE);
    case XACT_EVENT_COMMIT:
      if (is_commit_protected) confirm_commit(XactLastCommitEnd);
      break;
    case XACT_EVENT_PREPARE:
      if (is_commit_protected) confirm_prepare();
      break;
    default:
      break;
  }
  end_protected_commit();
  has_accessed_user_data = false;
  reset_transaction_term();
  refresh_replay_state();
}

/// Superusers, monitoring roles and replication roles, such as the witness's, may always query
/// system catalogs, views and functions.
bool is_exempt_statement(bool accesses_user_data) {
  const Oid role = GetSessionUserId();
  return !accesses_user_data &&
         (has_privs_of_role(role, ROLE_PG_MONITOR) || has_rolreplication(role));
}

/// Runs after the statement's snapshot is taken, so it covers every commit in that snapshot.
void admit_statement(bool accesses_user_data, bool is_silent_write = false) {
  deliver_deferred_cancel();
  if (!has_caught_up() && is_session_covered() && !is_exempt_statement(accesses_user_data)) {
    refuse_during_replay();
  }
  if (!is_enforced()) return;
  has_accessed_user_data |= accesses_user_data;
  if (is_exempt_statement(accesses_user_data)) return;
  require_protection();
  if (settings.confirm_reads) require_current_term(is_silent_write);
}

bool has_user_relation(const PlannedStmt* statement) {
  for (int index = 0; index < list_length(statement->relationOids); ++index) {
    if (list_nth_oid(statement->relationOids, index) >= FirstNormalObjectId) return true;
  }
  return false;
}

void start_executor(QueryDesc* query, int flags) {
  const PlannedStmt* statement = query->plannedstmt;
  admit_statement(has_user_relation(statement), statement->commandType != CMD_SELECT &&
                                                    !statement->hasReturning && has_written_log());
  next_executor_start(query, flags);
}

bool is_ending_prepared_transaction(const Node* statement) {
  if (!IsA(statement, TransactionStmt)) return false;
  const TransactionStmtKind kind = reinterpret_cast<const TransactionStmt*>(statement)->kind;
  return kind == TRANS_STMT_COMMIT_PREPARED || kind == TRANS_STMT_ROLLBACK_PREPARED;
}

/// Whether the statement itself neither reads nor changes data. Any query that it runs passes
/// through the hooks.
bool is_control_statement(const Node* statement) {
  switch (nodeTag(statement)) {
    case T_AlterSystemStmt:
    case T_CheckPointStmt:
    case T_ClosePortalStmt:
    case T_DeallocateStmt:
    case T_DiscardStmt:
    case T_ExecuteStmt:
    case T_PrepareStmt:
    case T_TransactionStmt:
    case T_VariableSetStmt:
    case T_VariableShowStmt:
      return true;
    default:
      return false;
  }
}

void process_utility(PlannedStmt* statement, const char* query_text, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters,
                     QueryEnvironment* environment, DestReceiver* receiver,
                     QueryCompletion* completion) {
  if (is_term_exchange(statement->utilityStmt)) return run_term_exchange(statement->utilityStmt);
  // COMMIT PREPARED and ROLLBACK PREPARED wait inside the statement, with no transaction event.
  // They fail in a subtransaction, whose abort would not call `end_protected_commit`.
  const bool is_second_phase = is_ending_prepared_transaction(statement->utilityStmt) &&
                               !IsSubTransaction() && is_enforced();
  if (is_second_phase || !is_control_statement(statement->utilityStmt)) {
    admit_statement(/*accesses_user_data=*/true);
  }
  if (is_second_phase) begin_protected_commit();
  next_process_utility(statement, query_text, is_tree_read_only, context, parameters, environment,
                       receiver, completion);
  if (is_second_phase) {
    HOLD_INTERRUPTS();
    confirm_commit(XactLastRecEnd);
    end_protected_commit();
    RESUME_INTERRUPTS();
  }
}

void install_hooks() {
  RegisterXactCallback(handle_transaction_event, nullptr);
  next_executor_start = ExecutorStart_hook ? ExecutorStart_hook : standard_ExecutorStart;
  ExecutorStart_hook = start_executor;
  next_process_utility = ProcessUtility_hook ? ProcessUtility_hook : standard_ProcessUtility;
  ProcessUtility_hook = process_utility;
}

}  // namespace
}  // namespace walwitness::postgres_module

#pragma GCC visibility push(default)
extern "C" {

PG_MODULE_MAGIC;

void _PG_init() {  // NOLINT(bugprone-reserved-identifier, readability-identifier-naming)
  walwitness::postgres_module::define_settings();
  walwitness::postgres_module::install_hooks();
}
}
#pragma GCC visibility pop
