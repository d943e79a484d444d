/// Keeps a standby's reads from going backward across its restart. The server admits queries at its
/// minimum recovery point, which can lie far below what it had replayed and shown before.
#pragma once

namespace walwitness::postgres_module {

/// Call at the end of each transaction. The result applies only to later transactions, because a
/// statement has its snapshot before any hook runs.
void refresh_replay_state();

/// Whether the server had replayed all of its local WAL before the current transaction began.
bool has_replayed_local_log();

/// Raises the error for a statement that cannot run until `has_replayed_local_log`.
void refuse_during_replay();

}  // namespace walwitness::postgres_module
