/// Decides whether the witness has confirmed a log position, and tracks, in shared memory, commits
/// that became visible without that confirmation.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Returns once commits wait for the witness alone and it has confirmed every visible commit.
/// Raises an error if `synchronous_standby_names` does not name only the witness, if the statement
/// is canceled, or after `walwitness.confirmation_timeout`. Requires that recovery has ended.
void require_protection();

/// Whether `require_protection` would return at once. Takes no lock.
bool is_protected();

/// Call after the server's own wait for the record that ends at `lsn`. Returns at once if the
/// witness ended that wait. Otherwise waits for the witness, and holds other sessions in
/// `require_protection` meanwhile; on shutdown or timeout, ends the session with no reply. Raises
/// no error, since the transaction is already committed locally.
/// Requires an earlier `require_protection`.
void confirm_commit(XLogRecPtr lsn);

/// The same for the last record that this process wrote, whose end PREPARE TRANSACTION discards.
void confirm_prepare();

}  // namespace walwitness::postgres_module
