/// Keeps a successor, and this server after a crash, from assigning a transaction ID again. The
/// server logs no assignment, but replay skips all IDs up to that of each record.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Returns the last ID that the server has assigned. Takes no lock, so an error report can call it.
FullTransactionId get_newest_id();

/// Whether the witness is known to have a record with `id`, or with a later one.
bool is_id_confirmed(FullTransactionId id);

/// Inserts a record with the newest ID, unless that `is_id_confirmed`, and returns the ID.
FullTransactionId log_newest_id();

/// Call with the result of `log_newest_id`, once the witness has the log up to that call's return.
void record_confirmed_id(FullTransactionId id);

}  // namespace walwitness::postgres_module
