/// Keeps a reply from reaching the client while it can show unconfirmed or stale state. Parsing and
/// planning read the catalogs before any hook can hold the statement, so this wraps the server's
/// functions that send protocol messages.
#pragma once

namespace walwitness::postgres_module {

void install_output_hooks();

/// Buffers further messages, unless the client's request is already confirmed. Whatever would send
/// them calls `confirm_output` first. Call it for each statement or error that the hold is to
/// cover, after any `start_confirmation`.
void hold_output();

/// The same for a statement that is about to run before its confirmation.
void hold_result();

/// Whether the hold includes such a statement.
bool is_result_held();

/// Ends a hold by confirming the request. Raises the errors of `require_protection`,
/// `confirm_request` and `refuse_during_replay`, which then replace the buffered messages.
void confirm_output();

/// Whether the hold also needs `confirm_reply_log`, or a commit, which proves the same.
bool is_output_held_for_log();

/// Ends a hold. Requires that the caller has confirmed all that it needs.
void release_output();

/// Call before the last message of a session whose commit is unconfirmed. Drops the held messages,
/// and sends nothing more if the client would get a row or a CommandComplete of that transaction.
void abandon_output();

/// Call after a top-level utility statement. Returns whether it has read COPY data from the client.
bool end_copy_input();

/// While `is_in_commit`, a fatal error has the effect of `abandon_output` on unsent replies.
void set_commit_output(bool is_in_commit);

/// While `shows_data`, a reply starts a hold if a commit that the witness lacks can be visible, or
/// if it `depends_on_log`. Requires that recovery has ended.
void set_data_output(bool shows_data);

/// While `is_exempt`, errors are sent without confirmation. Any other error starts a hold. Reset it
/// at each abort of a transaction or subtransaction.
void set_error_exemption(bool is_exempt);

}  // namespace walwitness::postgres_module
