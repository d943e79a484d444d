/// Makes `pg_logical_slot_get_changes` and its siblings wait until the witness has confirmed the
/// log that they would decode. An error after the call would lose the changes that it consumed, so
/// the wait precedes it, and `upto_lsn` excludes log that is flushed meanwhile. No hook covers
/// built-in functions, so this edits executor state.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Call for each function that the executor prepares to call.
void count_decoding_call(Oid function);

/// Runs `start` for `query`, and limits the calls that it prepared. Raises an error for a call that
/// it cannot limit.
void start_with_decoding_limit(ExecutorStart_hook_type start, QueryDesc* query, int flags);

}  // namespace walwitness::postgres_module
