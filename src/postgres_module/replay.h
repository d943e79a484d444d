/// Keeps a standby's reads from going backward across its restart. The server admits queries at its
/// minimum recovery point, which can lie far below what it had shown before. Its local WAL is no
/// bound either, because the disk can be an old copy. The end of the witness's log is one,
/// if the witness has confirmed that it was not replaced.
#pragma once

namespace walwitness::postgres_module {

void attach_replay_state();

/// Call before each commit, the first of which ends a session's start. With `may_wait`, waits at
/// most one second, so that a standby's ordinary lag does not fail the first sessions. Can raise an
/// error.
void wait_for_catch_up(bool may_wait);

/// Call at the end of each transaction. The result applies only to later transactions, because a
/// statement has its snapshot before any hook runs.
void refresh_replay_state();

/// Call before a statement. The server reloads only between a client's messages, and one message
/// can take a snapshot after a handover has begun.
void load_standby_settings();

/// Whether, before the current transaction began, the server had replayed up to an end of log that
/// the current witness reported after the server's start. False with a `restore_command`, and
/// with unverified log.
bool has_caught_up();

/// Raises the error for a statement that cannot run until `has_caught_up`.
void refuse_during_replay();

}  // namespace walwitness::postgres_module
