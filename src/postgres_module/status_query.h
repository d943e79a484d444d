/// Recognizes status queries: those that describe the server, as opposed to the contents of a
/// database. Patroni, pg_rewind, the witness and monitoring need them while no witness confirms.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Whether `query` is a SELECT that uses only system views, and built-in functions and types that
/// read no catalog and no transaction's status. It may look up the role, database or tablespace of
/// a session, slot or file, but list only the databases, with their statistics. Covers the
/// definition of a view only if the rewriter has expanded it.
bool is_status_query(Query* query);

/// Records in `plan`, which a session can cache, that its query is no status query.
void mark_data_plan(PlannedStmt* plan);

bool is_data_plan(const PlannedStmt* plan);

}  // namespace walwitness::postgres_module
