# A committed `nextval()` was issued again

An independent model-run test of the PostgreSQL module found it. `INSERT INTO temporary_table SELECT nextval(...)` returned 1002 to
1004, and after a failover the sequence returned 1001 to 1005.

The values came from a range that another, uncommitted transaction had logged. The module forced a waiting commit only if the
transaction had no ID, but the server also skips the wait for one that has an ID and no WAL. The module now tests the server's
own condition.

Test: `test_nextval_waits_in_a_transaction_with_an_id_and_no_wal`. Such a transaction now costs a flush and a round trip.
