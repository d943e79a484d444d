/// Finds the processes that can read and commit without the module: sessions that predate
/// `session_preload_libraries` or whose role overrides it, and background workers.
#pragma once

namespace walwitness::postgres_module {

/// Returns their PIDs, separated by spaces and truncated to a few. Valid until the next call.
const char* list_uncovered_processes();

/// The same for sessions that loaded another file as the module than this one did.
const char* list_outdated_processes();

/// Returns the PIDs of all WAL senders that are sending WAL or a backup, separated by spaces.
/// pg_stat_replication hides that state from the witness's role.
const char* list_active_senders();

}  // namespace walwitness::postgres_module
