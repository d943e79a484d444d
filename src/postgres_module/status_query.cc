#include "postgres_module/status_query.h"

#include <string_view>

namespace walwitness::postgres_module {
namespace {

/// The statistics views look up names in the first two, and pg_rewind locations in the third.
constexpr Oid kLookupCatalogs[] = {AuthIdRelationId, DatabaseRelationId, TableSpaceRelationId};
static_assert(Anum_pg_authid_oid == 1 && Anum_pg_database_oid == 1 && Anum_pg_tablespace_oid == 1);

/// The allowed built-in functions that are not immutable. A final `*` matches any suffix.
// clang-format off
constexpr const char* kStatusFunctions[] = {
    // Sessions, settings and statistics.
    "current_database", "current_setting", "current_user", "inet_client_*", "inet_server_*",
    "pg_backend_pid", "pg_blocking_pids", "pg_cancel_backend", "pg_conf_load_time",
    "pg_hba_file_rules", "pg_lock_status", "pg_postmaster_start_time",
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

/// Returns the column that `node` reads or casts, or nullptr.
const Var* find_column(const void* node) {
  if (IsA(node, RelabelType)) return find_column(static_cast<const RelabelType*>(node)->arg);
  if (IsA(node, CoerceViaIO)) return find_column(static_cast<const CoerceViaIO*>(node)->arg);
  return IsA(node, Var) ? static_cast<const Var*>(node) : nullptr;
}

/// Whether `node`, a condition or a part of the join tree of `query`, leaves of the catalog at
/// `catalog_index` only rows whose OID comes from something other than a table.
bool restricts_to_lookup(const Query* query, const void* node, int catalog_index) {
  if (node == nullptr) return false;
  const auto restricts = [&](const void* child) {
    return restricts_to_lookup(query, child, catalog_index);
  };
  switch (nodeTag(node)) {
    case T_List:
      for (int index = 0; index < list_length(static_cast<const List*>(node)); ++index) {
        if (restricts(list_nth(static_cast<const List*>(node), index))) return true;
      }
      return false;
    case T_FromExpr: {
      const auto* from = static_cast<const FromExpr*>(node);
      return restricts(from->fromlist) || restricts(from->quals);
    }
    case T_JoinExpr: {
      const auto* join = static_cast<const JoinExpr*>(node);
      const bool is_filtered =
          join->jointype == JOIN_INNER ||
          (join->jointype == JOIN_LEFT && IsA(join->rarg, RangeTblRef) &&
           reinterpret_cast<const RangeTblRef*>(join->rarg)->rtindex == catalog_index);
      return restricts(join->larg) || restricts(join->rarg) ||
             (is_filtered && restricts(join->quals));
    }
    case T_BoolExpr:
      return is_andclause(node) && restricts(static_cast<const BoolExpr*>(node)->args);
    case T_OpExpr: {
      const auto* operation = static_cast<const OpExpr*>(node);
      if (strcmp(get_opname(operation->opno), "=") != 0) return false;
      const auto is_lookup = [&](const Var* key, const Var* source) {
        if (key == nullptr || source == nullptr || key->varlevelsup != 0) return false;
        return key->varno == catalog_index && key->varattno == 1 &&
               (source->varlevelsup != 0 ||
                static_cast<RangeTblEntry*>(list_nth(query->rtable, source->varno - 1))->rtekind !=
                    RTE_RELATION);
      };
      const Var* left = find_column(linitial(operation->args));
      const Var* right = find_column(llast(operation->args));
      return is_lookup(left, right) || is_lookup(right, left);
    }
    default:
      return false;
  }
}

/// What the walk of a statement has found so far.
struct QueryTraits {
  bool lists_databases = false;
  bool reads_database_statistics = false;
};

bool is_data_relation(const Query* query, int relation_index, QueryTraits& traits) {
  const auto* entry = static_cast<RangeTblEntry*>(list_nth(query->rtable, relation_index - 1));
  if (is_user_object(entry->relid)) return true;
  if (entry->relkind == RELKIND_VIEW) {
    traits.reads_database_statistics |=
        std::string_view(get_rel_name(entry->relid)).starts_with("pg_stat_database");
    return false;
  }
  if (entry->rtekind != RTE_RELATION) return false;
  // A witness checks this catalog before it confirms anything.
  if (entry->relid == DbRoleSettingRelationId) {
    return !std::string_view(application_name).starts_with("walwitness_");
  }
  for (const Oid catalog : kLookupCatalogs) {
    if (entry->relid != catalog) continue;
    if (restricts_to_lookup(query, query->jointree, relation_index)) return false;
    traits.lists_databases |= catalog == DatabaseRelationId;
    return catalog != DatabaseRelationId;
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
  for (int index = 1; index <= list_length(query->rtable); ++index) {
    if (is_data_relation(query, index, *static_cast<QueryTraits*>(context))) return true;
  }
  return query_tree_walker(query, walker, context, 0);
}

}  // namespace

bool is_status_query(Query* query) {
  QueryTraits traits;
  return !accesses_data(reinterpret_cast<Node*>(query), &traits) &&
         (!traits.lists_databases || traits.reads_database_statistics);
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
