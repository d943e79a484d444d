/// Finds out whether a transaction has taken a value of an identity column from a logged sequence.
/// Unlike a call of `nextval`, that passes no hook of the server.
#pragma once

namespace walwitness::postgres_module {

void install_identity_hook();

/// Call before a commit, and only if the transaction has written no WAL. Reads the catalogs.
bool has_used_logged_identity();

/// Call at the end of each transaction.
void reset_identity_tracking();

}  // namespace walwitness::postgres_module
