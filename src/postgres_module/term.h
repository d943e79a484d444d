/// Keeps a deposed primary from answering with stale data, without a clock.
///
/// A later term needs a seal of the witness or of the primary. A statement therefore waits for a
/// message that the witness sent after the statement arrived, and that found the primary unsealed.
/// One such message serves all statements that were waiting; see term_exchange.h.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

struct TermRequest {
  uint64 index = 0;
  /// A record that was written after the request, or 0. The witness's flush of it is a response
  /// too.
  XLogRecPtr marker_lsn = InvalidXLogRecPtr;
};

TermRequest send_term_request();

/// Whether the term is known to have been current after `request` was sent.
bool has_term_response(const TermRequest& request);

/// Returns false after `timeout_ms`. Raises the error of an interrupt.
bool wait_for_term_response(TermRequest& request, int timeout_ms);

/// Call before each commit, the first of which ends the login. Does not wait.
void start_login_confirmation();

/// A deposed primary accepts revoked credentials, so a user's own `walwitness.confirm_reads = off`
/// applies only once the term is known to have been current after the login.
bool must_confirm_reads();

/// Whether a confirmation covers the client's request, or the transaction's only snapshot.
bool is_term_confirmed();

/// Sends the request that `confirm_request` waits for, once per message of the client. Call it only
/// from a statement: the server sends ReadyForQuery after it has reset the state for the next
/// message.
void start_confirmation();

/// Returns the request of `start_confirmation`, or one with index 0.
TermRequest get_message_request();

/// Returns once the term is known to have been current after the client's request arrived. Raises
/// an error if the statement is canceled, or after `walwitness.confirmation_timeout`.
/// Without `start_confirmation`, the result covers only the replies so far, or those of the message
/// in which `earlier_request` was sent.
void confirm_request(TermRequest earlier_request = {});

/// The same for a statement, which can rely on the confirmation of its transaction's only snapshot.
void require_current_term();

/// Whether the term is known to have been current after the transaction began.
bool has_confirmed_transaction();

/// Whether any session received a confirmation within `walwitness.deferral_window`.
bool has_recent_confirmation();

/// Raises no error.
void record_confirmation_time();

/// Call if the server has read further input within one statement, which no earlier request covers.
void reset_request_term();

/// Call at the end of each transaction.
void reset_transaction_term();

}  // namespace walwitness::postgres_module
