/// Keeps a deposed primary from answering with stale data, without a clock.
///
/// A later term needs a seal of the witness or of the primary. A statement therefore waits for a
/// message that the witness sent after the statement arrived, and that found the primary unsealed.
/// The witness keeps one session in `kTermExchangeSetting`, which returns when a statement waits.
/// Its next use confirms the term for all statements that were waiting then.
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

/// Whether a confirmation covers the client's request, or the transaction's only snapshot.
bool is_term_confirmed();

/// Returns once the term is known to have been current after the client's request arrived. Raises
/// an error if the statement is canceled, or after `walwitness.confirmation_timeout`.
void confirm_request();

/// The same for a statement, which can rely on its transaction's earlier confirmation.
///
/// `is_silent_write` is for an INSERT, UPDATE, DELETE or MERGE that returns no rows, in a
/// transaction whose commit will wait for the witness. It relies on an earlier statement of that
/// transaction, if one has confirmed the term.
void require_current_term(bool is_silent_write);

/// Whether any session received a confirmation within `walwitness.deferral_window`.
bool has_recent_confirmation();

/// Raises no error. Requires an earlier `has_recent_confirmation` or `confirm_request`.
void record_confirmation_time();

/// Call at the end of each transaction.
void reset_transaction_term();

bool is_term_exchange(const Node* statement);

/// Runs the witness's side of one exchange. Requires `is_term_exchange(statement)`.
void run_term_exchange(Node* statement);

}  // namespace walwitness::postgres_module
