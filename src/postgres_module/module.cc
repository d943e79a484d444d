/// A preload module that keeps PostgreSQL from acknowledging, or acting on, a commit that the
/// witness has not confirmed. This file holds the server hooks. See docs/postgresql-module.md.

#include <utility>

#include "postgres_module/archive_barrier.h"
#include "postgres_module/assigned_ids.h"
#include "postgres_module/base_backup.h"
#include "postgres_module/commit_wait.h"
#include "postgres_module/confirmation.h"
#include "postgres_module/decoding.h"
#include "postgres_module/deferral.h"
#include "postgres_module/early_sender.h"
#include "postgres_module/identity_columns.h"
#include "postgres_module/output.h"
#include "postgres_module/override_record.h"
#include "postgres_module/own_logins.h"
#include "postgres_module/preload_check.h"
#include "postgres_module/replay.h"
#include "postgres_module/reply_log.h"
#include "postgres_module/rewind_filter.h"
#include "postgres_module/roles.h"
#include "postgres_module/routing.h"
#include "postgres_module/sender.h"
#include "postgres_module/server_headers.h"
#include "postgres_module/settings.h"
#include "postgres_module/shared_memory.h"
#include "postgres_module/silent_write.h"
#include "postgres_module/status_query.h"
#include "postgres_module/subscription.h"
#include "postgres_module/tablespaces.h"
#include "postgres_module/term.h"
#include "postgres_module/term_exchange.h"
#include "postgres_module/wal_decompression.h"

namespace walwitness::postgres_module {
namespace {

ClientAuthentication_hook_type next_client_authentication = nullptr;
post_parse_analyze_hook_type next_post_parse_analyze = nullptr;
planner_hook_type next_planner = nullptr;
object_access_hook_type next_object_access = nullptr;
ExecutorStart_hook_type next_executor_start = nullptr;
ExecutorRun_hook_type next_executor_run = nullptr;
ProcessUtility_hook_type next_process_utility = nullptr;

/// Whether the current transaction ran a statement that can depend on other sessions' commits.
bool has_accessed_user_data = false;
/// Whether the current transaction's commit is to confirm its held replies.
bool has_deferred_result = false;
/// Whether the current transaction has started a statement whose confirmation may be outstanding.
bool has_overlapped_statement = false;
/// Whether the current transaction's last statement relied on another one's confirmation.
bool has_silent_statement = false;
/// The write for which `reports_only_success`, until it has run.
const QueryDesc* silent_write = nullptr;
/// Whether the current transaction prepared a call for which `has_effect_without_transaction`.
bool has_nontransactional_effect = false;

bool is_enforced() {
  return is_session_covered() && !RecoveryInProgress();
}

/// The condition under which the server waits for synchronous replication at commit.
bool has_written_log() {
  return TransactionIdIsValid(GetTopTransactionIdIfAny()) && XactLastRecEnd != InvalidXLogRecPtr;
}

/// `nextval` can return a value from a range that an uncommitted transaction has logged. A
/// non-transactional message and a replication origin need no transaction ID. The server waits for
/// none of them at commit.
bool has_effect_without_transaction(Oid function) {
  // The names of these OIDs depend on the server's version.
  constexpr Oid kEmitTextMessage = 3577;
  constexpr Oid kEmitBinaryMessage = 3578;
  return function == F_NEXTVAL || function == kEmitTextMessage || function == kEmitBinaryMessage ||
         function == F_PG_REPLICATION_ORIGIN_ADVANCE;
}

/// Call after COMMIT PREPARED or ROLLBACK PREPARED.
void finish_second_phase() {
  HOLD_INTERRUPTS();
  // A subscription's worker can have skipped the rollback, and written other records.
  XLogFlush(XactLastRecEnd);
  confirm_protected_commit(XactLastRecEnd);
  end_protected_commit();
  RESUME_INTERRUPTS();
}

void handle_pre_commit(bool is_prepare) {
  if (is_commit_protected()) finish_second_phase();
  load_roles();
  skip_unlogged_ids();
  remove_expired_barrier();
  start_login_confirmation();
  wait_for_catch_up(/*may_wait=*/is_session_covered());
  // A prepared transaction keeps its locks in any case.
  const bool blocks_logins = !is_prepare && is_enforced() && has_exclusive_catalog_lock();
  has_deferred_result = (has_deferred_result || is_output_held_for_log()) && !blocks_logins;
  if (!has_deferred_result || !has_written_log()) confirm_output();
  protect_subscription_worker();
  skip_login_triggers();
  if (begin_catalog_commit() || !is_enforced()) return;
  if (!has_written_log() && (has_nontransactional_effect || has_used_logged_identity())) {
    GetTopTransactionId();
    insert_empty_record();
  }
  log_shown_ids();
  if (is_prepare || has_written_log()) {
    begin_protected_commit(blocks_logins);
  } else if (has_accessed_user_data) {
    // A statement that waited for a row lock can see a commit that is newer than its snapshot.
    require_protection();
  }
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  switch (event) {
    case XACT_EVENT_PRE_COMMIT:
    case XACT_EVENT_PRE_PREPARE: {
      set_commit_output(true);
      // Since PostgreSQL 16, an abort would advance the origin past the refused transaction.
      const XLogRecPtr origin_lsn = std::exchange(replorigin_session_origin_lsn, InvalidXLogRecPtr);
      handle_pre_commit(event == XACT_EVENT_PRE_PREPARE);
      replorigin_session_origin_lsn = origin_lsn;
      return;
    }
    case XACT_EVENT_COMMIT:
      if (is_commit_protected()) confirm_protected_commit(XactLastCommitEnd);
      if (is_commit_protected() && is_lsn_confirmed(XactLastCommitEnd)) {
        record_confirmed_id(GetTopFullTransactionIdIfAny());
      }
      if (is_commit_protected() && has_deferred_result) {
        release_output();
        record_confirmation_time();
      }
      break;
    case XACT_EVENT_PREPARE:
      // The server has discarded the record's end.
      if (is_commit_protected()) confirm_protected_commit(ProcLastRecPtr + 1);
      break;
    default:
      break;
  }
  end_protected_commit();
  end_catalog_commit();
  has_accessed_user_data = false;
  set_commit_output(false);
  set_data_output(false);
  has_deferred_result = false;
  has_overlapped_statement = false;
  has_silent_statement = false;
  silent_write = nullptr;
  reset_reply_log();
  reset_identity_tracking();
  has_nontransactional_effect = false;
  reset_transaction_term();
  refresh_replay_state();
  set_error_exemption(false);
}

void handle_subtransaction_event(SubXactEvent event, SubTransactionId /*id*/,
                                 SubTransactionId /*parent_id*/, void* /*argument*/) {
  track_subtransaction(event);
  if (event == SUBXACT_EVENT_ABORT_SUB) set_error_exemption(false);
}

/// Superusers, monitoring roles and replication roles, such as the witness's, may always run status
/// queries.
bool is_exempt_statement(bool accesses_user_data) {
  const Oid role = GetSessionUserId();
  return !accesses_user_data &&
         (has_privs_of_role(role, ROLE_PG_MONITOR) || has_rolreplication(role));
}

/// Runs after the statement's snapshot is taken, so it covers every commit in that snapshot.
void admit_statement(bool accesses_user_data) {
  deliver_deferred_cancel();
  skip_unlogged_ids();
  check_tablespaces();
  load_standby_settings();
  if (!has_caught_up() && is_session_covered() && !is_exempt_statement(accesses_user_data)) {
    refuse_during_replay();
  }
  if (!is_enforced()) return;
  has_accessed_user_data |= accesses_user_data;
  set_data_output(has_accessed_user_data);
  if (is_exempt_statement(accesses_user_data)) return confirm_output();
  require_complete_tablespaces();
  require_protection();
  if (must_confirm_reads()) require_current_term();
  has_silent_statement = false;
  if (!is_output_held_for_log()) release_output();
}

PlannedStmt* plan_query(Query* query, const char* query_text, int options,
                        ParamListInfo parameters) {
  // The planner modifies `query`, and replaces calls by their results or their bodies.
  const bool is_status = is_status_query(query);
  PlannedStmt* plan = next_planner(query, query_text, options, parameters);
  if (!is_status) mark_data_plan(plan);
  return plan;
}

void handle_object_access(ObjectAccessType access, Oid catalog, Oid object, int column,
                          void* argument) {
  if (access == OAT_FUNCTION_EXECUTE && MyBackendType == B_BACKEND &&
      debug_query_string == nullptr) {
    // A call through the fast-path protocol has no query text and passes no other hook.
    admit_statement(/*accesses_user_data=*/true);
  } else if (access == OAT_FUNCTION_EXECUTE &&
             (object >= FirstNormalObjectId
                  ? has_deferred_result || has_overlapped_statement
                  : has_overlapped_statement && func_volatile(object) == PROVOLATILE_VOLATILE)) {
    // Such a function can have effects that no abort undoes.
    confirm_output();
  }
  if (access == OAT_FUNCTION_EXECUTE && object >= FirstNormalObjectId && has_silent_statement) {
    // It can also show the rows that it is given.
    admit_statement(/*accesses_user_data=*/true);
  }
  if (access == OAT_FUNCTION_EXECUTE) {
    if (is_enforced()) track_function_call(object);
    count_decoding_call(object);
    has_nontransactional_effect |= has_effect_without_transaction(object);
  }
  if (next_object_access != nullptr) next_object_access(access, catalog, object, column, argument);
}

/// How a statement gets the confirmation of the term. journal/postgresql-read-confirmation.md shows
/// why no choice lets a stale answer reach the client.
enum class Confirmation {
  /// Before it runs.
  kFirst,
  /// While it runs. Its replies are held.
  kOverlapped,
  /// From its commit or a later statement. Its replies are held.
  kDeferred,
  /// From an earlier statement and the commit, unless it fails or changes no row.
  kSilentWrite,
  /// From the statement whose foreign key it enforces, unless it fails.
  kForeignKey,
};

Confirmation choose_confirmation(const PlannedStmt* statement) {
  if (!is_enforced() || !settings.confirm_reads || !is_data_plan(statement)) {
    return Confirmation::kFirst;
  }
  if (InNoForceRLSOperation()) {
    return uses_only_plain_relations(statement) ? Confirmation::kForeignKey : Confirmation::kFirst;
  }
  if (statement->commandType == CMD_SELECT && !statement->hasModifyingCTE) {
    return can_overlap_read(statement) ? Confirmation::kOverlapped : Confirmation::kFirst;
  }
  if (has_written_log() && has_confirmed_transaction() && !is_term_confirmed() &&
      !is_result_held() && uses_only_plain_relations(statement) &&
      reports_only_success(statement)) {
    return Confirmation::kSilentWrite;
  }
  if (can_defer_confirmation(statement)) return Confirmation::kDeferred;
  // A later write would hold its row locks for longer.
  return !has_written_log() && can_overlap_write(statement) ? Confirmation::kOverlapped
                                                            : Confirmation::kFirst;
}

void admit_unconfirmed_statement(const QueryDesc* query, Confirmation confirmation) {
  deliver_deferred_cancel();
  skip_unlogged_ids();
  require_complete_tablespaces();
  require_protection();
  has_accessed_user_data = true;
  set_data_output(true);
  has_deferred_result |= confirmation == Confirmation::kDeferred;
  if (confirmation == Confirmation::kOverlapped) {
    has_overlapped_statement = true;
    start_confirmation();
  }
  has_silent_statement =
      confirmation == Confirmation::kSilentWrite || confirmation == Confirmation::kForeignKey;
  if (!has_silent_statement) return hold_result();
  if (confirmation == Confirmation::kForeignKey) return;
  silent_write = query;
  // The hold has only the replies to Parse and Describe.
  if (!is_output_held_for_log()) release_output();
}

void start_executor(QueryDesc* query, int flags) {
  track_maintenance(nullptr, /*is_top_level=*/false);
  const PlannedStmt* statement = query->plannedstmt;
  const Confirmation confirmation = choose_confirmation(statement);
  if (confirmation == Confirmation::kFirst) {
    admit_statement(is_data_plan(statement));
  } else {
    admit_unconfirmed_statement(query, confirmation);
  }
  if (is_enforced()) track_system_columns(statement);
  if (is_enforced() && is_data_plan(statement)) {
    limit_unconfirmed_ids(/*is_write=*/!CommandIsReadOnly(query->plannedstmt));
  }
  start_with_decoding_limit(next_executor_start, query, flags);
}

/// The other parameters depend on the server's version.
template <typename... Arguments>
void run_executor(QueryDesc* query, Arguments... arguments) {
  const bool is_pipelined = has_overlapped_statement && is_followed_by_statement();
  // Row locks would be held during the round trip.
  if (has_overlapped_statement && !is_pipelined && query->operation == CMD_SELECT &&
      query->plannedstmt->rowMarks != NIL) {
    confirm_output();
  }
  set_error_exemption(is_exempt_statement(is_data_plan(query->plannedstmt)));
  install_rewind_filter(query);
  next_executor_run(query, arguments...);
  track_session_backup();
  // statement_timeout still applies here.
  if (has_overlapped_statement && !is_pipelined) confirm_output();
  has_deferred_result |= is_pipelined;
  has_overlapped_statement = false;
  if (query == silent_write) {
    silent_write = nullptr;
    if (query->estate->es_processed == 0) admit_statement(/*accesses_user_data=*/true);
  }
  set_error_exemption(false);
}

bool is_commit_statement(const Node* statement) {
  return IsA(statement, TransactionStmt) &&
         reinterpret_cast<const TransactionStmt*>(statement)->kind == TRANS_STMT_COMMIT;
}

bool is_ending_prepared_transaction(const Node* statement) {
  if (!IsA(statement, TransactionStmt)) return false;
  const TransactionStmtKind kind = reinterpret_cast<const TransactionStmt*>(statement)->kind;
  return kind == TRANS_STMT_COMMIT_PREPARED || kind == TRANS_STMT_ROLLBACK_PREPARED;
}

/// The server evaluates the parameters of EXECUTE outside the executor.
bool has_only_literal_parameters(const ExecuteStmt* statement) {
  for (int index = 0; index < list_length(statement->params); ++index) {
    if (!IsA(list_nth(statement->params, index), A_Const)) return false;
  }
  return true;
}

/// Whether such a statement succeeds depends on the catalogs.
bool names_catalog_object(const VariableSetStmt* statement) {
  constexpr const char* kNames[] = {"default_table_access_method", "default_tablespace",
                                    "default_text_search_config",  "role",
                                    "session_authorization",       "temp_tablespaces"};
  if (statement->kind != VAR_SET_VALUE) return false;
  for (const char* name : kNames) {
    if (pg_strcasecmp(statement->name, name) == 0) return true;
  }
  return false;
}

/// Whether the statement itself neither reads nor changes data. Any query that it runs passes
/// through the hooks.
bool is_control_statement(const Node* statement) {
  switch (nodeTag(statement)) {
    case T_ExecuteStmt:
      return has_only_literal_parameters(reinterpret_cast<const ExecuteStmt*>(statement));
    case T_VariableSetStmt:
      return !names_catalog_object(reinterpret_cast<const VariableSetStmt*>(statement));
    case T_AlterSystemStmt:
    case T_CheckPointStmt:
    case T_ClosePortalStmt:
    case T_DeallocateStmt:
    case T_DiscardStmt:
    case T_TransactionStmt:
    case T_VariableShowStmt:
      return true;
    default:
      return false;
  }
}

/// A client can parse and describe a statement without running it. If it does run it before it
/// requests the replies, that confirmation covers both.
void handle_parsed_query(ParseState* state, Query* query, JumbleState* jumble_state) {
  // The queries of foreign keys have no replies.
  if (query->commandType == CMD_UTILITY
          ? !is_control_statement(query->utilityStmt)
          : !InNoForceRLSOperation() && !is_exempt_statement(!is_status_query(query))) {
    // A Parse message has a parameter hook, and its statement runs in a later message.
    const bool needs_round_trip = (query->commandType == CMD_SELECT && !query->hasModifyingCTE) ||
                                  (IsTransactionBlock() && !has_written_log());
    if (needs_round_trip && state->p_paramref_hook == nullptr && is_enforced() &&
        settings.confirm_reads && !is_term_confirmed()) {
      start_confirmation();
    }
    hold_output();
  }
  if (next_post_parse_analyze != nullptr) next_post_parse_analyze(state, query, jumble_state);
}

void process_utility(PlannedStmt* statement, const char* query_text, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters,
                     QueryEnvironment* environment, DestReceiver* receiver,
                     QueryCompletion* completion) {
  if (is_term_exchange(statement->utilityStmt)) {
    set_error_exemption(true);
    run_term_exchange(statement->utilityStmt, query_text);
    return set_error_exemption(false);
  }
  // COMMIT PREPARED and ROLLBACK PREPARED wait inside the statement, with no transaction event.
  // They fail in a subtransaction, whose abort would not call `end_protected_commit`.
  const bool is_second_phase = is_ending_prepared_transaction(statement->utilityStmt) &&
                               !IsSubTransaction() && is_enforced();
  if (is_second_phase || !is_control_statement(statement->utilityStmt)) {
    admit_statement(/*accesses_user_data=*/true);
    if (is_enforced()) {
      limit_unconfirmed_ids(/*is_write=*/GetCommandLogLevel(statement->utilityStmt) <= LOGSTMT_MOD);
    }
  } else {
    if (!has_deferred_result || !is_commit_statement(statement->utilityStmt)) confirm_output();
    // EXECUTE can parse and plan its statement again.
    set_error_exemption(!IsA(statement->utilityStmt, ExecuteStmt));
  }
  track_cursor(statement->utilityStmt);
  track_maintenance(statement->utilityStmt, context == PROCESS_UTILITY_TOPLEVEL);
  if (is_second_phase) begin_protected_commit();
  // The abort after an error restores the variable.
  const bool is_shown_read_only = !XactReadOnly && must_show_read_only(statement->utilityStmt);
  if (is_shown_read_only) XactReadOnly = true;
  next_process_utility(statement, query_text, is_tree_read_only, context, parameters, environment,
                       receiver, completion);
  if (is_shown_read_only) XactReadOnly = false;
  track_session_backup();
  set_error_exemption(false);
  if (context == PROCESS_UTILITY_TOPLEVEL && end_copy_input()) {
    reset_request_term();
    admit_statement(/*accesses_user_data=*/true);
  }
  if (is_second_phase) finish_second_phase();
}

void handle_authentication(Port* port, int status) {
  if (next_client_authentication != nullptr) next_client_authentication(port, status);
  if (!am_walsender) return;
  install_early_sender_hooks();
  install_sender_hooks();
}

void install_hooks() {
  next_client_authentication = ClientAuthentication_hook;
  ClientAuthentication_hook = handle_authentication;
  RegisterXactCallback(handle_transaction_event, nullptr);
  RegisterSubXactCallback(handle_subtransaction_event, nullptr);
  install_routing_hooks();
  install_commit_hook();
  install_output_hooks();
  install_identity_hook();
  install_redo_hooks();
  next_post_parse_analyze = post_parse_analyze_hook;
  post_parse_analyze_hook = handle_parsed_query;
  next_planner = planner_hook ? planner_hook : standard_planner;
  planner_hook = plan_query;
  next_object_access = object_access_hook;
  object_access_hook = handle_object_access;
  next_executor_run = ExecutorRun_hook ? ExecutorRun_hook : standard_ExecutorRun;
  ExecutorRun_hook = run_executor;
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
  walwitness::postgres_module::install_shared_memory();
  walwitness::postgres_module::define_settings();
  walwitness::postgres_module::install_hooks();
  walwitness::postgres_module::install_override_record();
  walwitness::postgres_module::install_wal_decompression();
  walwitness::postgres_module::report_ignored_libraries();
}
}
#pragma GCC visibility pop
