/// Keeps a successor, and this server after a crash, from assigning a transaction ID again. The
/// server logs no assignment, but replay skips all IDs up to that of each record. The module skips
/// `kSkippedIdCount` more after each recovery, and shows no ID that is further from the witness's.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Every release must skip at least as many as any other may leave unconfirmed.
inline constexpr uint64 kSkippedIdCount = 8192;

/// Call before anything that can assign an ID. The server's first call after a recovery logs the
/// next `kSkippedIdCount` IDs as aborted.
void skip_unlogged_ids();

/// Returns the last ID that the server has assigned. Takes no lock, so an error report can call it.
FullTransactionId get_newest_id();

/// Whether the witness is known to have a record with `id`, or with a later one.
bool is_id_confirmed(FullTransactionId id);

/// Returns an upper bound for the assigned IDs that the witness lacks, once it has the log of the
/// server's start, as `require_protection` ensures.
uint64 count_unconfirmed_ids();

/// Inserts a record with the newest ID, unless that `is_id_confirmed`, and returns the ID.
FullTransactionId log_newest_id();

/// Call once the witness has a record with `id`.
void record_confirmed_id(FullTransactionId id);

}  // namespace walwitness::postgres_module
