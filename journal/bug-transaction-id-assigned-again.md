# A successor assigned a transaction ID, or an identity value, that a client had seen

**Found by** independent model-run tests of the fix in
[bug-state-of-unconfirmed-transaction-shown.md](bug-state-of-unconfirmed-transaction-shown.md), and of each later fix.

**Symptom.** After a failover, `pg_xact_status()` said `committed` for a dropped transaction, if its ID was that of a later
subtransaction, or came from another session's `xmax`, `pg_locks`, `pg_stat_activity`, an error's text, a session variable or an extension.
An unlogged table's identity column repeated values of a logged sequence.

**Cause.** `GetNewTransactionId` in `varsup.c` has no hook and writes no WAL, and the module logged only the session's own ID, once per
transaction. An identity column calls `nextval_internal` directly (`ExecEvalNextValueExpr`), which passes no hook.

**Fix.**

- The first use of the module after a recovery assigns the next 8,192 IDs and logs them as aborted, under `ProcArrayLock` and `XidGenLock`.
  Each record has 60, because a standby lists them as running before it removes them, in an array of fixed size
  (`RecordKnownAssignedTransactionIds`).
- A primary sends no data while its newest ID is more than 8,192 above the last that the witness is known to have. So it need not know
  which replies show an ID. Each confirmed commit raises that value, and otherwise a record with the newest ID does: replay advances
  `nextXid` past the ID of every record. `XLogInsert` takes only the caller's ID, so the module assembles these records for `XLogInsertRecord`.
- Writes wait at half that distance. Otherwise a batch with many subtransactions would stop all reads of a throttled stream. An independent
  model-run test found that the first version missed `COPY` and DDL. A session that takes IDs in any other way now waits from three quarters on.
- A transaction's own ID still waits for the witness, so the documented use of `pg_xact_status()` does not depend on the successor's module.
- `pg_xact_status()` waits for the log, because a transaction without WAL commits without the witness.
- Before a commit without WAL, the module looks for a logged sequence that a written table owns and the transaction has locked. The
  commit then waits, as after `nextval()`. That also covers `COPY`, and an unlogged partition of a logged table.

The shared values lie in the padding of an existing object. New objects made every login fail after an upgrade of the module's file, on a
server whose lock table had overflowed (`test_module_adds_no_shared_object`).

| Alternative | Result |
|---|---|
| Recognize each reply that can show an ID, and wait for the witness | Built first (39aa501, 12ee4f6). Tests found six more sources. `SELECT xmax` took 3.3 instead of 1.1 ms, and lock queries failed with 57P03 while the stream was throttled |
| Skip 32,768 IDs | Built. With its 160 kB, a restored disk outgrew the standby of `test_postgres_dropped_log.py`, which is recognized only by its position. Any WAL before an override has that effect; 40 kB makes it less likely |
| Skip IDs after a crash only once a term has begun | The seal's own transaction, or autovacuum, would take the first ID |
| Skip IDs without a limit on the primary | The gap has no bound. We first rejected the skip for this reason, and overlooked that the primary can enforce one |
| The primary logs IDs in advance | A standby would list each as running, which allows only a few hundred |
| The candidate advances `nextXid` before its promotion | It can write no WAL yet, so the other standbys would lack the pages of `pg_xact`, and overflow their array |
| Lower `xidStopLimit` until the skip | Replay resets it, and clients would be told of a wraparound |
| `LogStandbySnapshot` | Crash recovery ignores that record (`standby_redo`) |

**What remains.** With only `session_preload_libraries`, autovacuum lacks the module, and no hook runs at the end of recovery. It can take an ID
if no controller, witness or client runs a statement between the promotion and its first write. An expected failure shows that. A status query must answer
before the witness has confirmed a start, and can then show the ID of an administrative session or of autovacuum. If administrative sessions take over 8,192 IDs without
the witness, `SHOW` and the errors that are never held can show one too.

**Why no module can prevent that.** In the source of PostgreSQL 15 and 18:

- Only `InitPostgres` calls `process_session_preload_libraries`, and only if its caller asks for that. The autovacuum launcher and its workers do not.
  The postmaster and the startup process load only `shared_preload_libraries`. After a crash, no process with the module's code is left.
- The postmaster starts the launcher as soon as recovery has ended (`PM_RUN`), whether or not a session exists. A worker takes an ID when it drops an orphaned
  temporary table, analyzes a table or truncates one. `GetNewTransactionId` has no hook.
- `autovacuum = off` is no barrier: against a wraparound, the launcher starts a worker anyway (`start_autovac_launcher`).
- `recovery_end_command` runs before the server accepts writes, so it can log no ID, and it does not run after a crash.
- The former primary cannot reserve the IDs either. Replay continues directly after the last logged ID, which is where the unlogged ones begin. It
  would have to log each ID before any reply can show it, which is the first alternative above.

Hiding the effect would need a replicated list of the IDs that were taken before each skip, and a replacement for `pg_xact_status()`. We did not build that.
The interval is narrow: the first worker normally starts after `autovacuum_naptime` divided by the number of databases, and after a crash, which discards the
statistics, `do_start_worker` skips each database that no session has used, unless it is near a wraparound.

**Tests.** `test_postgres_skipped_ids.py` and `test_postgres_reused_values.py`.

**Cost.** 8,192 IDs, about 40 kB of WAL and one flush per promotion or crash. One flush and round trip per 4,096 IDs that no commit covers. While
the stream is throttled, the writes beyond that wait before they run, and without a witness they fail.
