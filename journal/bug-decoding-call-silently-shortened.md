# A consumer that peeked and advanced skipped acknowledged rows

An independent model-run test of the PostgreSQL module found it. With the witness over 100 ms behind, 16 of 204 rows were never decoded.

The module lowered `upto_lsn` to the confirmed position without telling the caller, who then advanced the slot to the position
that it had asked for. A call without `upto_lsn` had the same fault, for a consumer that reads the flush position first.

A call now waits until the witness has confirmed all that it would decode, or fails with 57P03 before it consumes anything.
Limiting `pg_replication_slot_advance` instead would not help: the witness can catch up between the two calls.

`test_sql_function_decodes_all_that_was_asked_or_fails` replaces a test that expected the shortened result. While the witness
lags, a consumer gets older changes only with an `upto_lsn` that is confirmed. A call that waits writes one empty WAL record.

**Cost.** A decoding call waits for the witness, and fails after `confirmation_timeout` where it returned fewer changes. Its latency was
not measured.
