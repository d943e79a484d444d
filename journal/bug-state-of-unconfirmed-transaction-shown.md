# Replies showed the ID or the outcome of a transaction that a failover forgot

An independent model-run test of the PostgreSQL module found two cases.

- `pg_xact_status()` on the new primary said `committed` for 5 of 5 dropped transactions. No confirmed record held their IDs, so the
  successor assigned them again.
- `pg_prepared_xacts` and `pg_xact_commit_timestamp()` showed transactions that still waited for the witness.

The server publishes this state before its WAL is confirmed, and no snapshot hides it. The module confirmed only the term.

## Fix

Once a transaction has called such a function, or has read `xmin` or `xmax` while it has an ID, its replies are buffered until the
witness has the log up to the insert position. For an ID, the module first writes a record that carries it; see
[bug-transaction-id-assigned-again.md](bug-transaction-id-assigned-again.md). The positions of
replication origins and of a new logical slot are treated alike. So is `pg_current_snapshot()`: an independent model-run test of this fix
showed a successor that assigned IDs below a returned xmin, so a consumer with that watermark skipped rows (`test_postgres_reused_values.py`).

| Alternative | Why it was not built |
|---|---|
| Only skip IDs at a promotion | Added later for other sessions' IDs. It needs the module in every process of the successor |
| Wait before the statement | The functions read the state later |

## Test and cost

`tests/integration/test_postgres_transaction_state.py`. A transaction block that returns its ID takes one more flush and round trip;
an autocommit write shares its commit's. A reply with commit state takes up to one per 1 MB. Both wait while the stream is throttled.
