#include "postgres_module/decoding.h"

#include "postgres_module/confirmation.h"
#include "postgres_module/settings.h"

namespace walwitness::postgres_module {
namespace {

constexpr int kUptoLsnIndex = 1;

uint64 prepared_call_count = 0;

bool is_decoding_function(Oid function) {
  return function == F_PG_LOGICAL_SLOT_GET_CHANGES || function == F_PG_LOGICAL_SLOT_PEEK_CHANGES ||
         function == F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES ||
         function == F_PG_LOGICAL_SLOT_PEEK_BINARY_CHANGES;
}

Datum decode_confirmed_log(FunctionCallInfo call) {
  if (is_session_covered() && !RecoveryInProgress()) {
    NullableDatum& upto_lsn = call->args[kUptoLsnIndex];
    XLogRecPtr limit_lsn = GetFlushRecPtr(nullptr);
    if (!upto_lsn.isnull && DatumGetLSN(upto_lsn.value) != InvalidXLogRecPtr) {
      limit_lsn = Min(limit_lsn, DatumGetLSN(upto_lsn.value));
    }
    require_confirmed_lsn(limit_lsn);
    upto_lsn = {LSNGetDatum(limit_lsn), false};
  }
  FmgrInfo function;
  fmgr_info(call->flinfo->fn_oid, &function);
  return function.fn_addr(call);
}

void limit_call(void* expression, uint64* limited_call_count) {
  if (!IsA(expression, SetExprState)) return;
  FmgrInfo& function = static_cast<SetExprState*>(expression)->func;
  if (!is_decoding_function(function.fn_oid) || function.fn_addr == decode_confirmed_log) return;
  function.fn_addr = decode_confirmed_log;
  ++*limited_call_count;
}

bool limit_calls(PlanState* node, void* context) {
  if (node == nullptr) return false;
  auto* limited_call_count = static_cast<uint64*>(context);
  if (IsA(node, FunctionScanState)) {
    // The elements' type is private, so only the first member of the first one is accessible.
    limit_call(*reinterpret_cast<void**>(reinterpret_cast<FunctionScanState*>(node)->funcstates),
               limited_call_count);
  } else if (IsA(node, ProjectSetState)) {
    const auto* projection = reinterpret_cast<ProjectSetState*>(node);
    for (int index = 0; index < projection->nelems; ++index) {
      limit_call(projection->elems[index], limited_call_count);
    }
  }
  return planstate_tree_walker(node, adapt_walker(limit_calls), context);
}

}  // namespace

void count_decoding_call(Oid function) {
  if (is_decoding_function(function)) ++prepared_call_count;
}

void start_with_decoding_limit(ExecutorStart_hook_type start, QueryDesc* query, int flags) {
  const uint64 previous_call_count = prepared_call_count;
  start(query, flags);
  if (prepared_call_count == previous_call_count) return;
  uint64 limited_call_count = 0;
  limit_calls(query->planstate, &limited_call_count);
  for (int index = 0; index < list_length(query->estate->es_subplanstates); ++index) {
    limit_calls(static_cast<PlanState*>(list_nth(query->estate->es_subplanstates, index)),
                &limited_call_count);
  }
  if (limited_call_count == prepared_call_count - previous_call_count || !is_session_covered()) {
    return;
  }
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("walwitness.enforce cannot limit this logical decoding call to confirmed commits"),
          errhint("In ROWS FROM, list the logical decoding function first."));
}

}  // namespace walwitness::postgres_module
