/// Keeps a commit invisible until the witness has confirmed it.
///
/// The server's wait for synchronous replication lies between the flush of a commit and its
/// visibility, but also ends on a cancel, on termination, on the postmaster's death and on another
/// standby's flush. Its only call into a module is the warning about a cancel. Each commit is
/// therefore given a pending cancel, and waits for the witness in the log hook of that warning.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

void install_commit_hook();

/// Applies that to the server's next wait, and defers SIGINT. Raises the errors of
/// `require_protection` and of a pending interrupt, so call it while the transaction can abort.
/// Waits while `is_active_standby_missing`.
///
/// A witness must log in before it confirms. So with `blocks_logins`, a commit that stays
/// unconfirmed holds all other sessions, releases its locks, and only then finishes its wait. No
/// reply may be buffered.
void begin_protected_commit(bool blocks_logins = false);

/// Whether the process is between `begin_protected_commit` and `end_protected_commit`.
bool is_commit_protected();

/// Call once the server has committed the record that contains the byte before `lsn`. The server
/// skips its wait if any synchronous standby already has the record. Raises no error.
void confirm_protected_commit(XLogRecPtr lsn);

/// Does nothing unless `is_commit_protected`. A deferred SIGINT stays deferred, because its error
/// would tell the client that a committed transaction has failed.
void end_protected_commit();

/// Raises the error of a deferred SIGINT if the client's statement that it targeted is still
/// running, such as a procedure that continues after COMMIT. Otherwise discards the signal.
void deliver_deferred_cancel();

}  // namespace walwitness::postgres_module
