/// Keeps the logins of the witness and of controllers, on which every commit depends, from waiting
/// for a commit themselves.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Call before each commit. The one that ends the login of such a connection disables its login
/// triggers, whose statements would wait for the witness.
void skip_login_triggers();

/// Whether the current transaction has a lock on a system catalog that can block logins.
bool has_exclusive_catalog_lock();

/// Call for each statement, also a nested one. `utility_statement` may be nullptr.
void track_maintenance(const Node* utility_statement, bool is_top_level);
/// Call before each commit. Returns true, and makes the commit asynchronous, if the transaction has
/// only rewritten or reindexed a system catalog. Its exclusive lock blocks logins, and a failover
/// that drops it loses no row.
bool begin_catalog_commit();
/// Call at the end of each transaction.
void end_catalog_commit();

}  // namespace walwitness::postgres_module
