/// Keeps a primary's base backup from succeeding with an end record that lies past the fork of a
/// promotion. Such a backup cannot recover along the stream's history.
#pragma once

namespace walwitness::postgres_module {

/// Call after the process has ended a backup, and before the client has the result. Returns once
/// the witness has the end record, or with a warning once the witness, a controller or an agent has
/// found that no promotion had begun after that record. Raises an error if none of them answers,
/// and on a standby whose own promotion has begun.
void confirm_backup_end();

/// Calls `confirm_backup_end` if `pg_backup_stop` has run since the previous call.
void track_session_backup();

}  // namespace walwitness::postgres_module
