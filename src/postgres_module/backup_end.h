/// Keeps a primary's base backup from succeeding with an end record that a promotion drops. Such a
/// backup cannot recover along the stream's history.
#pragma once

namespace walwitness::postgres_module {

/// Call after the process has ended a backup, and before the client has the result. Returns once
/// the witness has confirmed the end record. Commits can be waiting for the standby that the backup
/// creates, so it only warns if the witness confirms the term but not the log. Raises an error if
/// the witness confirms neither within `walwitness.confirmation_timeout`.
void confirm_backup_end();

}  // namespace walwitness::postgres_module
