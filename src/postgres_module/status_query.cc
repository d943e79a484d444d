#include "postgres_module/status_query.h"

namespace walwitness::postgres_module {
namespace {

/// The statistics views join the first two, pg_rewind reads the third and the witness the fourth.
constexpr Oid kStatusCatalogs[] = {AuthIdRelationId, DatabaseRelationId, TableSpaceRelationId,
                                   DbRoleSettingRelationId};

/// The allowed built-in functions that are not immutable. A final `*` matches any suffix.
// clang-format off
constexpr const char* kStatusFunctions[] = {
    // Sessions, settings and statistics.
    "current_database", "current_setting", "current_user", "inet_client_*", "inet_server_*",
    "pg_backend_pid", "pg_blocking_pids", "pg_cancel_backend", "pg_conf_load_time",
    "pg_get_userbyid", "pg_hba_file_rules", "pg_lock_status", "pg_postmaster_start_time",
    "pg_reload_conf", "pg_show_all_*", "pg_sleep*", "pg_stat_*", "pg_terminate_backend",
    "session_user", "set_config", "version",
    // WAL, recovery and replication slots.
    "pg_backup_*", "pg_control_*", "pg_copy_physical_replication_slot",
    "pg_create_physical_replication_slot", "pg_current_wal_*", "pg_drop_replication_slot",
    "pg_get_replication_slots", "pg_get_wal_replay_pause_state", "pg_is_in_recovery",
    "pg_is_wal_replay_paused", "pg_last_wal_*", "pg_last_xact_replay_timestamp", "pg_promote",
    "pg_replication_slot_advance", "pg_switch_wal", "pg_wal*",
    // Files.
    "pg_database_size", "pg_ls_*", "pg_read_*", "pg_tablespace_location", "pg_tablespace_size",
    // Time, arithmetic and formatting.
    "age", "anytextcat", "array_to_*", "clock_timestamp", "concat*", "date*", "extract", "format",
    "interval*", "json*", "mxid_age", "now", "quote_*", "row_to_json", "statement_timestamp",
    "textanycat", "time*", "to_char", "to_json*", "to_timestamp", "transaction_timestamp"};
// clang-format on

/// As a dependency of a plan, pg_class marks it. The only other effect is a rare invalidation.
constexpr Oid kDataPlanMarker = RelationRelationId;

bool is_user_object(Oid object) {
  return object >= FirstNormalObjectId;
}

bool is_data_relation(const RangeTblEntry* entry) {
  if (is_user_object(entry->relid)) return true;
  if (entry->rtekind != RTE_RELATION || entry->relkind == RELKIND_VIEW) return false;
  for (const Oid catalog : kStatusCatalogs) {
    if (entry->relid == catalog) return false;
  }
  return true;
}

bool is_data_function(Oid function, void* /*context*/) {
  if (is_user_object(function)) return true;
  if (func_volatile(function) == PROVOLATILE_IMMUTABLE) return false;
  const char* name = get_func_name(function);
  for (const char* pattern : kStatusFunctions) {
    const size_t length = strcspn(pattern, "*");
    if (strncmp(name, pattern, pattern[length] == '*' ? length : length + 1) == 0) return false;
  }
  return true;
}

/// The input and output of regclass and its siblings look up names in the catalogs.
bool is_data_type(Oid type) {
  return is_user_object(type) || strncmp(format_type_be(type), "reg", 3) == 0;
}

/// Whether `node` itself names a type, an operator or a collation that depends on the catalogs.
bool names_data_object(const Node* node) {
  switch (nodeTag(node)) {
    case T_ArrayCoerceExpr:
    case T_ArrayExpr:
    case T_CoerceToDomain:
    case T_CoerceViaIO:
    case T_Const:
    case T_FuncExpr:
    case T_Param:
    case T_RelabelType:
    case T_RowExpr:
    case T_Var:
      return is_data_type(exprType(node));
    case T_CollateExpr:
      return is_user_object(exprCollation(node));
    case T_OpExpr:
      return is_user_object(reinterpret_cast<const OpExpr*>(node)->opno);
    default:
      return false;
  }
}

bool accesses_data(Node* node, void* context) {
  if (node == nullptr) return false;
  const auto walker = adapt_walker(accesses_data);
  if (!IsA(node, Query)) {
    return names_data_object(node) || check_functions_in_node(node, is_data_function, context) ||
           expression_tree_walker(node, walker, context);
  }
  auto* query = reinterpret_cast<Query*>(node);
  if (query->commandType != CMD_SELECT || query->rowMarks != NIL) return true;
  for (int index = 0; index < list_length(query->rtable); ++index) {
    if (is_data_relation(static_cast<RangeTblEntry*>(list_nth(query->rtable, index)))) return true;
  }
  return query_tree_walker(query, walker, context, 0);
}

}  // namespace

bool is_status_query(Query* query) {
  return !accesses_data(reinterpret_cast<Node*>(query), nullptr);
}

void mark_data_plan(PlannedStmt* plan) {
  if (!is_data_plan(plan)) plan->relationOids = lappend_oid(plan->relationOids, kDataPlanMarker);
}

bool is_data_plan(const PlannedStmt* plan) {
  for (int index = 0; index < list_length(plan->relationOids); ++index) {
    const Oid relation = list_nth_oid(plan->relationOids, index);
    if (is_user_object(relation) || relation == kDataPlanMarker) return true;
  }
  return false;
}

}  // namespace walwitness::postgres_module
