# A successor assigned a transaction ID, or an identity value, that a client had seen

**Found by** an independent model-run test of the fix in
[bug-state-of-unconfirmed-transaction-shown.md](bug-state-of-unconfirmed-transaction-shown.md).

**Symptom.** After a failover, `pg_xact_status()` said `committed` for a dropped transaction, if its ID was that of a later
subtransaction, or came from another session's `xmax`, `pg_locks` or `pg_stat_activity`. An unlogged table's identity column
repeated values of a logged sequence.

**Cause.** The module logged only the session's own ID, once per transaction. An identity column calls `nextval_internal`
directly (`ExecEvalNextValueExpr`), which passes no hook.

**Fix.**

- A reply that can show an ID waits until the witness has a record with the server's *newest* ID. Replay advances `nextXid` past
  the ID of every record (`ApplyWalRecord` in `xlogrecovery.c`), so that covers all IDs, also across a crash of the same server.
  `XLogInsert` takes only the caller's ID, so the module assembles the record for `XLogInsertRecord`. Sessions share the highest
  confirmed ID. A commit that can have stored such an ID writes the same record first.
- `pg_xact_status()` waits for the log, because a transaction without WAL commits without the witness.
- Before a commit without WAL, the module looks for a logged sequence that a written table owns and the transaction has locked. The
  commit then waits, as after `nextval()`. That also covers `COPY`, and an unlogged partition of a logged table.

An independent model-run test of the first version found more faults. Under other writers, a result of 35 MB was 15 to 35 times slower, because
every 8 kB took a flush. Such a hold now buffers 1 MB, and a transaction's own IDs are compared with its own newest one. An ID
also escaped through a cursor `WITH HOLD`, a temporary table, and the `xmin` of an unlogged row. The commit now waits in the first two cases, and
the third counts as another session's ID. The same test showed that new shared objects made every login fail after an upgrade of the
module's file, on a server whose lock table had overflowed. The values now lie in the padding of an existing object
(`test_module_adds_no_shared_object`).

| Alternative | Why it was not built |
|---|---|
| The successor skips IDs | No hook runs between the end of recovery and autovacuum's first ID. The gap has no bound, and a crash of the same server would skip none |
| The primary logs IDs in advance | A standby would list each as running (`RecordKnownAssignedTransactionIds`), in an array of fixed size. Only an assignment creates an ID's page of `pg_xact` (`ExtendCLOG`) |
| `LogStandbySnapshot` | Crash recovery ignores that record (`standby_redo`) |

**What remains.** `GetNewTransactionId` in `varsup.c` has no hook and writes no WAL, so a module can only hold replies that it
recognizes. It does not recognize an ID in an error's text, in a session variable that outlives the transaction, or from an extension such as `pgrowlocks`, or a direct call of
`pg_stat_get_activity` beside a system view. A status query must answer without the witness, so it waits for at most 1 s, and not at all if no
witness is connected. The same applies with `confirm_reads = off`.

**Tests.** `test_postgres_reused_values.py`.

**Cost.** One flush and round trip for each 1 MB of such a reply, and of the transaction's later ones, whenever an ID was assigned since the last one, and for such a commit. On an
overloaded machine with two writers, in one run of 500 statements each, the median of `SELECT xmax` rose from 1.1 to 3.3 ms, that of
`SELECT backend_xid` from 1.0 to 3.3 ms, and that of the insert from 1.4 to 3.6 ms. A plain `SELECT` took 1.1 and 1.3 ms. In three runs, that
result of 35 MB took 0.36 to 0.47 s with `xmax`, against 0.20 to 0.24 s without. Except for status
queries, these wait while the stream is throttled.
