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

/// Call before each row that `depends_on_log` does not hold, such as a status query's. If the row
/// can show another session's ID, waits up to 1 s per statement for a connected witness to have
/// that.
void delay_status_reply();

/// Call before a commit, which then covers the IDs that the transaction has shown or stored.
/// Raises the errors of `confirm_reply_log`.
void log_shown_ids();

/// Call at the end of each transaction.
void reset_reply_log();

}  // namespace walwitness::postgres_module
