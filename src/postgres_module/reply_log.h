/// Recognizes replies that show state which the server publishes before its WAL is confirmed, and
/// which no snapshot hides: transaction IDs, which a successor would assign again, prepared
/// transactions, commit timestamps, and the positions of origins and of new logical slots.
#pragma once

#include "postgres_module/server_headers.h"

namespace walwitness::postgres_module {

/// Call for each function that the executor prepares to call, and for each plan that it starts, in
/// a covered session of a primary. Either applies to the rest of the transaction, because cursors
/// and PL/pgSQL expressions are prepared only once.
void track_function_call(Oid function);
void track_system_columns(const PlannedStmt* plan);

void track_subtransaction(SubXactEvent event);
void track_cursor(const Node* utility_statement);

/// Whether a message of `type` that is produced now needs `confirm_reply_log`.
bool depends_on_log(char type);

/// Returns once the witness has confirmed all that the replies so far depend on. Raises the errors
/// of `require_confirmed_lsn`.
void confirm_reply_log();

/// Call before each row that `depends_on_log` does not hold, such as a status query's. Calls
/// `confirm_reply_log` if the row can show an ID beyond those that a successor skips.
void confirm_status_row();

/// Call before a statement that accesses data. A write waits if half as many IDs are unconfirmed as
/// a successor skips, and so does a session that has taken IDs far beyond that in another way. Like
/// a commit, it has no timeout while the witness throttles the stream, but it raises the errors of
/// `require_confirmed_lsn` if the witness does not confirm the term either.
void limit_unconfirmed_ids(bool is_write);

/// Call before a commit, which then covers the IDs that the transaction has shown or stored.
/// Raises the errors of `confirm_reply_log`.
void log_shown_ids();

/// Call at the end of each transaction.
void reset_reply_log();

}  // namespace walwitness::postgres_module
