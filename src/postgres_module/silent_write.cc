#include "postgres_module/silent_write.h"

namespace walwitness::postgres_module {
namespace {

/// Returns the column's number if `column` is one and `value` is the same for all rows, or else 0.
AttrNumber get_fixed_column(Node* column, Node* value) {
  if (IsA(column, RelabelType)) {
    column = reinterpret_cast<Node*>(reinterpret_cast<RelabelType*>(column)->arg);
  }
  if (!IsA(column, Var) || contain_var_clause(value) || contain_volatile_functions(value)) return 0;
  return reinterpret_cast<const Var*>(column)->varattno;
}

bool has_equality(const List* conditions, AttrNumber column) {
  for (int index = 0; index < list_length(conditions); ++index) {
    const auto* condition = static_cast<const OpExpr*>(list_nth(conditions, index));
    if (!IsA(condition, OpExpr) || list_length(condition->args) != 2) continue;
    auto* left = static_cast<Node*>(linitial(condition->args));
    auto* right = static_cast<Node*>(lsecond(condition->args));
    if ((get_fixed_column(left, right) == column || get_fixed_column(right, left) == column) &&
        get_mergejoin_opfamilies(condition->opno) != NIL) {
      return true;
    }
  }
  return false;
}

const List* get_index_conditions(const Plan* scan) {
  if (IsA(scan, IndexScan)) return reinterpret_cast<const IndexScan*>(scan)->indexqualorig;
  if (!IsA(scan, BitmapHeapScan)) return NIL;
  return reinterpret_cast<const BitmapHeapScan*>(scan)->bitmapqualorig;
}

/// Whether the index `index_id` is unique, and `scan` compares each of its columns with one value.
bool is_unique_lookup(const Plan* scan, Oid index_id) {
  HeapTuple tuple = SearchSysCache1(INDEXRELID, ObjectIdGetDatum(index_id));
  if (tuple == nullptr) return false;
  const auto* row = reinterpret_cast<const FormData_pg_index*>(GETSTRUCT(tuple));
  bool is_unique = row->indisunique && row->indisvalid && row->indimmediate &&
                   heap_attisnull(tuple, Anum_pg_index_indpred, nullptr);
  for (int index = 0; is_unique && index < row->indnkeyatts; ++index) {
    // 0 stands for an expression.
    const AttrNumber column = row->indkey.values[index];
    is_unique = column != 0 && (has_equality(get_index_conditions(scan), column) ||
                                has_equality(scan->qual, column));
  }
  ReleaseSysCache(tuple);
  return is_unique;
}

bool finds_at_most_one_row(const PlannedStmt* plan, const Plan* source) {
  if (IsA(source, Result)) {
    return outerPlan(source) == nullptr || finds_at_most_one_row(plan, outerPlan(source));
  }
  if (!IsA(source, SeqScan) && !IsA(source, IndexScan) && !IsA(source, BitmapHeapScan)) {
    return false;
  }
  const int table_index = static_cast<int>(reinterpret_cast<const Scan*>(source)->scanrelid);
  Relation table = relation_open(rt_fetch(table_index, plan->rtable)->relid, NoLock);
  const List* index_ids = RelationGetIndexList(table);
  relation_close(table, NoLock);
  for (int index = 0; index < list_length(index_ids); ++index) {
    if (is_unique_lookup(source, list_nth_oid(index_ids, index))) return true;
  }
  return false;
}

bool reads_no_table(const PlannedStmt* plan) {
  int table_count = 0;
  for (int index = 0; index < list_length(plan->rtable); ++index) {
    const auto* entry = static_cast<const RangeTblEntry*>(list_nth(plan->rtable, index));
    table_count += entry->rtekind == RTE_RELATION ? 1 : 0;
  }
  // That one is the target.
  return table_count == 1;
}

}  // namespace

bool reports_only_success(const PlannedStmt* plan) {
  if (!IsA(plan->planTree, ModifyTable) || plan->hasReturning || plan->hasModifyingCTE)
    return false;
  const auto* write = reinterpret_cast<const ModifyTable*>(plan->planTree);
  return (write->operation == CMD_INSERT && write->onConflictAction == ONCONFLICT_NONE &&
          reads_no_table(plan)) ||
         finds_at_most_one_row(plan, outerPlan(write));
}

}  // namespace walwitness::postgres_module
