# The PostgreSQL campaign reported an aborted transaction as lost

CI found it: `test_every_fault_causes_no_violation` reported one `lost_transaction`, a canceled write without `RETURNING`, while no
member of the stream had failed. No read had shown its row, and the transactions after it were present.

The checker was wrong. In the extended protocol CommandComplete answers Execute, and the commit follows at Sync. A cancel that arrives in
between aborts the transaction, and the client receives CommandComplete, ErrorResponse and ReadyForQuery. Drivers report the error, as
they must for a deferred constraint. The campaign's client took the first result for the outcome. CI keeps no record of the replies, so
that this happened there is an inference.

A 40 s loop of canceled inserts on a lab gave these replies 36 times in 16,334 extended statements, and the row was absent each time.
Each of the 19,405 statements that received no error had its row. A server without the module gave them in none of 15,848, because the
module also checks for a cancel at the start of a commit.

The client now reads an extended statement's results up to ReadyForQuery. Such a transaction counts as aborted, so its row must be absent.

Test: `test_transaction_that_fails_at_commit_is_recorded_as_aborted`, which reports the same false loss with the former client.

**Cost.** An extended statement whose connection ends between CommandComplete and ReadyForQuery has an unknown outcome.
