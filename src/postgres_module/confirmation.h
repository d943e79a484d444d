/// Decides whether the witness has confirmed a log position, and tracks, in shared memory, commits
/// that became visible without that confirmation.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// How often a session that waits for the witness reads its position.
inline constexpr long kPollIntervalMs = 2;

void attach_confirmation_state();

/// Whether `synchronous_standby_names` lets any one of a term's witnesses, and nothing else,
/// release a commit.
bool is_witness_configured();

/// Whether that holds, and the witness `name` is one of them.
bool is_configured_witness(const char* name);

/// Returns the highest position that a witness is known to have flushed while
/// `synchronous_standby_names` listed it, or 0. That is the end of a record. With the parallel
/// flush it can be above the server's own flush position.
XLogRecPtr get_confirmed_lsn();
bool is_lsn_confirmed(XLogRecPtr lsn);

/// Whether a connected witness reports that no standby is active. Only the owner of two does.
bool is_active_standby_missing();

/// In the witness's WAL sender: records the witness's position, and ends the calls of
/// `wait_for_witness_progress`.
void publish_confirmed_lsn(XLogRecPtr lsn);

/// Sleeps until `get_confirmed_lsn` may have advanced, at most for one poll interval. Raises the
/// error of a pending interrupt.
void wait_for_witness_progress();

/// Returns the record's end. The record counts as WAL of the current transaction.
XLogRecPtr insert_empty_record();

/// Returns a flushed LSN above every existing record. The witness confirms only record ends, which
/// the server's flush and insert positions need not be, so this writes an empty record.
XLogRecPtr write_marker_record();

/// Whether `require_protection` is known to return at once.
bool is_protected();

/// Returns once commits wait for the witness alone and it has confirmed every visible commit.
/// Raises an error if `synchronous_standby_names` does not list only witnesses, if the statement
/// is canceled, or after `walwitness.confirmation_timeout`. Requires that recovery has ended.
void require_protection();

/// Holds all sessions in `require_protection` until the witness has confirmed `lsn`. Raises no
/// error.
void record_unconfirmed_commit(XLogRecPtr lsn);

/// Whether a commit that the witness lacks can be visible. Requires that recovery has ended.
bool has_unconfirmed_commit();

/// Returns true once both sides have flushed `lsn`, which must not exceed the insert position, or
/// false after `timeout_ms`. Raises an error if the statement is canceled.
bool wait_for_confirmed_lsn(XLogRecPtr lsn, int timeout_ms);

/// The same, but raises an error after `walwitness.confirmation_timeout`.
void require_confirmed_lsn(XLogRecPtr lsn);
void raise_unconfirmed_lsn_error(XLogRecPtr lsn);

}  // namespace walwitness::postgres_module
