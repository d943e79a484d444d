# Keeping PostgreSQL from acknowledging a commit with one durable copy

## Problem

PostgreSQL commits locally, waits for the synchronous standby, and then makes the rows visible. The
wait also ends on a cancel, on termination, and when `synchronous_standby_names` is cleared; a cancel
and a cleared setting are reported as success. A restart forgets the wait altogether. The witness sees
none of this, and drivers send a cancel on every query timeout, which is when the witness is slow or
down. `tests/integration/test_postgres_module.py` reproduces each case on a server without the module.

The server has a hook before the commit record (`XACT_EVENT_PRE_COMMIT`) and one after the rows are
visible (`XACT_EVENT_COMMIT`), but none between the wait and visibility.

## Options

Only the chosen design was built. The others were rejected from the server's source and have no
measurements.

| Option | Verdict |
|---|---|
| `HOLD_CANCEL_INTERRUPTS` from the pre-commit hook | No effect: the wait reads `QueryCancelPending` itself, and already runs with interrupts held |
| Block SIGINT and SIGTERM with `sigprocmask` | Two system calls per commit, and a blocked SIGTERM prevents fast shutdown |
| Repeat the wait from `emit_log_hook` when the warning is logged | Precedes visibility, but depends on `log_min_messages`, and clearing the names logs nothing |
| Only verify after the commit | Withholds the reply, but every cancel exposes the rows, so every reader would then have to wait |
| Replace the check hook of `synchronous_standby_names` | The checkpointer releases the waiters, and it has the module only after a restart |
| Refuse connections after a restart | Misses sessions that survive a promotion, and locks out monitoring |
| Refuse `synchronous_commit = off` instead of raising it | Equally safe, but breaks applications that set it for speed |

## Chosen design

1. **Keep the server's wait intact.** The module wraps the two signal handlers once per process and
   defers the signals with a flag. `si_pid` distinguishes the postmaster's SIGTERM, which passes. A
   deferred cancel is delivered only to a later statement of the same client request: delivered at
   once, it would report a committed transaction as canceled, and if it were always dropped, a
   procedure that commits in a loop could hardly be stopped.
2. **Verify after the wait.** The usual case is one read of `WalSndCtl->lsn`. Any synchronous standby
   advances that position, so if a reload is pending, the module looks for a WAL sender with the
   witness's name, a non-zero priority and a sufficient flush position. The priority excludes the
   witness of an older term.
3. **Hold statements while a visible commit is unconfirmed.** One shared LSN records such commits. It
   starts as "the end of the log", so restart and promotion need no code of their own. The check runs
   after the snapshot is taken, and again before a read-only commit, because `ON CONFLICT DO NOTHING`
   acts on rows that are newer than its snapshot.

Details that were not obvious:

- The witness confirms only record ends, and an idle server's flush position can lie inside a record.
  The module therefore writes an empty record and waits for its end.
- A backend cannot safely reload its configuration inside a commit, so it cannot notice a detach. The
  module's own waits have a timeout instead.
- Shared memory cannot be requested after startup. The eight bytes come from the server's reserve,
  which makes both preload settings use the same code.
- `LSN_FORMAT_ARGS` does not compile as C++. The headers of conda-forge's 18.6 include `xlocale.h`,
  which current glibc lacks; the build generates one.

## Reads across a standby's restart

A standby admits queries at its minimum recovery point, which moves only when a data page is written.
After a crash it showed 0 rows of a table in which it had shown 1.

| Gate | Result |
|---|---|
| The end of the local WAL | The first version. It needs no witness, but a standby restored from an old copy of its disk showed 0 rows again, both while it streamed and while it could not connect |
| The sender's latest end of log | Not built. Under load, replay may never reach it |
| A file with the highest position shown | Not built. It is restored with the old disk, and costs a flush before reads |
| The first end of log that is sampled after the start, in shared memory | Chosen. The witness puts its end into every message, also for an older timeline |

The price is that a restarted standby answers nothing while the witness is unreachable, like `walkv`.

The first version of that gate trusted any sender, and exempted a standby with `restore_command`, with
`recovery_min_apply_delay` or without `primary_conninfo` as "no node of a stream". An old disk can have
any of these, or lead to a replaced witness or a deposed primary. Tests showed 0 rows after 1 with the
delay, without `primary_conninfo` and from both kinds of replaced server. Now the gate applies to every
server in recovery, and takes only an end that a witness has marked as confirmed.

| How the witness knows that it is current | Verdict |
|---|---|
| A read of the registry | Not built. It works while the primary is down, but not without etcd, and a standalone witness has no registry |
| A query on the primary, sent after the standby connected | Chosen. A later term needs a seal of the witness or of the primary, so if neither is sealed there is none. It is two more columns in the monitor's query |

| How the standby learns it | Verdict |
|---|---|
| The witness refuses the connection until then | Not built. A sealed witness must stream to a restarted candidate, and a deposed primary refuses nothing |
| The end of log is 0 until then | Not built. A deposed primary's end would still count |
| A pattern in the message's timestamp | Not built. Another sender could match it by chance |
| The lowest bit of the end of log | Chosen. Log positions are multiples of 8. It shows as one byte of lag in `latest_end_lsn` |

With `restore_command` there is no floor: the primary archives segments that the witness may never
confirm, so the standby can have shown more than the witness's end. The module refuses its reads.

The module refuses a statement below the floor instead of holding it, because its snapshot precedes every hook.
The sample is taken by the first session, when a loaded standby is always slightly behind, so sessions
that start within a second of the sample wait for replay before their first statement.

## Reads on a deposed primary

A primary that was cut off or frozen answered reads until a controller stopped it. In a test it showed 0
rows after its successor had acknowledged 1.

| Option | Verdict |
|---|---|
| A lease that promotion outwaits | Not built. Reads would be free, but safety would depend on clocks, which a paused virtual machine stops |
| Any standby reply that arrives after the statement | Not built. It can have been sent before the seal, and have waited in the socket of a frozen primary |
| A keepalive from the WAL sender, with a number to echo | Not built. The sender's loop has no hook, and `session_preload_libraries` does not load the module there |
| An empty WAL record that the witness must flush | The fallback. Alone, it would cost every read two serial flushes, and stop reads at the stream's cap |
| A statement of the witness that returns when a client waits, and that the witness repeats while it is unsealed | Chosen. The repetition follows the return, which follows the client's request, so no clock or disk is involved |

The fallback exists because the witness's session needs a connection slot, and clients that pile up
during the replacement of a witness can take them all. Without it, they would then hold their slots
while they wait for a witness that cannot connect.

An unsealed witness is not enough: a switchover without the witness seals only the primary. That seal
changes `synchronous_standby_names`, which each process reloads in its own time, so the exchange also
looks for the term's slot, which the seal drops before it returns.

The first idea was to let writes skip the confirmation, since their commit waits for the witness
anyway. That is unsound unless [replies are buffered](#autocommit-writes). An `INSERT` that violates a constraint on a stale row, or an `UPDATE` that finds
no row, answers the client without a commit, and no hook runs reliably between an error and its
delivery. Once per transaction is unsound too: drivers leave a `READ COMMITTED` transaction open
indefinitely, and each statement takes a new snapshot. What remains is to skip a write without
`RETURNING` in a transaction that has already confirmed and written, which takes `tpcb-like` from five
confirmations to two. The end of a client's request is detected by a reset callback on
`MessageContext`, not by comparing statement timestamps.

[postgresql-speed.md](postgresql-speed.md#the-first-measurement-of-read-confirmation) has every run. A serial read took 0.12 to
0.19 ms without the confirmation and 0.31 to 0.40 ms with it. The exchange passes four wakeups where the
read itself has two, which fits that ratio. 16 clients reached about a third of their rate. Spinning
before each sleep was not tried.

## Replies that no executor produces

The holds above sit in the executor and utility hooks. On a deposed primary, a restarted primary and a
restarted standby, tests still got an answer from a fast-path call (`lo_read` returned an overwritten
large object), 42P01 for a table that the successor had, a successful Parse, and a superuser's count of
`pg_class`. The belief that fast-path calls pass no hook was wrong: they invoke `object_access_hook`, and
are the caller that has no query text.

| How to hold an error | Verdict |
|---|---|
| Confirm before parsing | Not built. No hook precedes parse analysis, and the extended protocol would pay a second round trip |
| `emit_log_hook` | Not built. It runs only for errors that `log_min_messages` logs |
| Wait while the error is sent | Not built. The transaction has not aborted, so it can hold any lock, and a second error resets the memory of the first |
| Wrap `PqCommMethods`, buffer the error, and confirm when `MessageContext` is reset | Chosen. The reset follows the abort and precedes the next read, also if the client sent Flush and no Sync. A failure there is an ordinary error, which replaces the buffered one |

The same buffer holds the replies to Parse and Describe. If Bind and Execute follow before a flush, their
confirmation releases it, so the usual statement still costs one round trip.

The exemption used to cover every query without a user table, even an `UPDATE` of a catalog. It is now an
allowlist, taken from the queries of Patroni 3.0.2, `pg_rewind` and the witness, and from the server-wide
statistics views; the controller's sessions are administrative. A denylist would miss each function that a
new release adds. The check reads the query before planning, because the planner folds an immutable user
function into a constant, and records the result in the plan's dependencies, which a cached plan keeps.
Four shared catalogs stay readable: Patroni's REST API reads `pg_authid`, the statistics views join it and
`pg_database`, `pg_rewind` reads `pg_tablespace`, and the witness `pg_db_role_setting`. The campaign's `cut_record` fault
had relied on the old exemption to call `pg_logical_emit_message()` while the witness is paused; its session now turns
`confirm_reads` off.

## Autocommit writes

An autocommit `INSERT` paid two round trips, and missed every goal against `pg_receivewal`. A confirmation
after the snapshot proves as much as one before it, if nothing reaches the client first, and the witness's
flush of the commit record is one. The reply buffer made this safe without a list of the paths to the client:
an error, a notice, Flush, a row of another statement, a full buffer and a commit without a record all end in
an ordinary confirmation, and whatever cannot wait drops the buffer.

| Case | Decision |
|---|---|
| Transaction blocks | Confirm first. The reply precedes the commit, so a deferral would only hold row locks longer |
| Triggers, foreign and partitioned tables, user-defined functions | Confirm first. Through `dblink` or a foreign server they could act on stale rows in a way that no abort undoes |
| `RETURNING` | Confirms first. Not built: the extended protocol starts such a statement at Bind, and its rows would need buffering |
| An unreachable witness | An unconditional deferral would turn each write's 57P03 into a commit that waits without a timeout. Hence the window after the last confirmation. Its 20 ms were not tuned. The clock affects no guarantee |

The first version tested `is_protected()`, which is false until a process has attached the shared state, so
no session deferred its first write. The tests noticed because they check that the write ran. On
PostgreSQL 18, an `INSERT` into an unlogged table waited in its commit instead of failing with 57P03. `pg_waldump` showed a
page image for a hint bit in `pg_attribute`, which its default checksums require. That wait is safe; the test now vacuums first.

Five of six mutations failed a test: no hold, no confirmation before a commit without a record, ignoring triggers,
ignoring user-defined functions, and sending the buffer before a cancel's error. Not dropping the buffer when a commit's
session ends without a reply passed, because that session sends nothing more; the drop only lets its warning through.

`tools/postgres_bench/compare.py --seconds 1 --rounds 3`, with primaries on tmpfs and 32 vCPUs: 40 primaries at
40,000 commits/s, and one serial client. Each group of rows alternated within one invocation; for the first, the script's
second setting was changed to the window.

| Runs 1, 2, 3 | p50 at 40,000 (µs) | p99 (µs) | Steal (%) | Serial commits/s | Steal (%) |
|---|---|---|---|---|---|
| `deferral_window = 0`, as before | 1,504 / 4,037 / 4,448 | 8,661 / 19,600 / 19,086 | 0.1 / 5.8 / 9.1 | 1,499 / 1,395 / 568 | 0.0 / 0.0 / 0.5 |
| Default | 1,008 / 1,109 / 3,958 | 2,445 / 2,832 / 18,657 | 0.1 / 0.1 / 11.0 | 2,142 / 1,771 / 1,058 | 0.0 / 0.0 / 0.3 |
| | | | | | |
| `pg_receivewal` | 2,178 / 2,008 / 1,612 | 13,109 / 15,579 / 9,938 | 0.1 / 0.0 / 0.0 | 2,211 / 2,295 / 2,053 | 0.0 |
| Default | 943 / 1,082 / 1,037 | 2,449 / 3,462 / 3,681 | 0.0 | 2,295 / 2,125 / 1,928 | 0.0 |
| `confirm_reads = off` | 970 / 1,108 / 1,098 | 3,393 / 3,787 / 3,551 | 0.0 | 2,271 / 2,201 / 2,106 | 0.0 |

At 40,000 commits/s the default is now as fast as `confirm_reads = off`. The serial client's p50 was within 14 µs of it.

## Verification

Thirteen mutations, each removing one safeguard, were run once on PostgreSQL 15, and each failed a
test: no deferral, no SIGTERM handler, deferring shutdown too, keeping `synchronous_commit`, no
verification of a commit or of a prepare, ignoring a pending reload, ignoring the sender's name, not
raising the shared LSN, no hold at startup, ignoring the checkpointer's flag, no check before a
read-only commit, and no handling of `COMMIT PREPARED`. So did four of the term's confirmation:
ignoring the slot, ignoring the name, counting a message that was sent before the request, and treating
a `REPEATABLE READ` transaction as confirmed before it has a snapshot.

## Cost

The usual path adds no lock, allocation or system call. PostgreSQL 15 and `pg_receivewal --synchronous`
ran on tmpfs, so that no disk hides the cost, on a 32-vCPU virtual machine with at most 0.1% steal
time. Sessions with and without the module alternated on one server.

| Workload | Module | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|---|
| `pgbench -n -M prepared -T 3`, one client, one `INSERT`; commits/s | no | 2,207 | 2,429 | 2,653 | 2,389 |
| | yes | 2,351 | 2,173 | 2,692 | 2,587 |
| 200,000 times a one-row read and `COMMIT` in a `DO` block; µs each | no | 3.90 | 3.90 | 3.89 | 3.82 |
| | yes | 4.91 | 3.55 | 2.66 | 3.96 |

The difference is smaller than the variation between runs, so these runs do not resolve the cost.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

These are read-only:

| Name | Shows |
|---|---|
| `walwitness.version`, `walwitness.covers_replication` | The module's version, and whether WAL senders and workers have it |
| `walwitness.uncovered_processes` | Up to 8 PIDs that lack the module |
| `walwitness.outdated_processes` | Sessions whose module file has since been replaced |
| `walwitness.active_senders` | The replication clients that receive data |

Do not set `walwitness.wal_range`, `walwitness.postmaster_activity` or `walwitness_standby.unverified_log`. Log hosts and
controllers use them.

### What it prevents

| Case | Without the module | With it |
|---|---|---|
| A waiting commit, also a two-phase one, is canceled or terminated | It becomes visible with one copy | The wait continues |
| The server stops or crashes while a commit waits | Other sessions get its rows and notifications | They get neither |
| The server restarts or is promoted | Unconfirmed commits are visible | Statements and subscriptions wait until the witness has the log |
| A transaction without WAL takes a sequence's value, advances an origin or emits a non-transactional message | A failover can reuse the value | The commit waits |
| A client learns a transaction's ID | A successor can assign it again, so `pg_xact_status()` is wrong | The successor skips 8,192 IDs |
| A client reads `pg_prepared_xacts`, `pg_current_snapshot()`, `pg_xact_status()`, commit timestamps or origins | They show waiting transactions | The reply waits until the witness has the log |
| `synchronous_commit` is below `on`, also in a subscription | No wait for the flush | The commit waits |
| `synchronous_standby_names` lists other servers | Commits succeed without the witness | Error 55000 |
| A former primary still runs | Its rows and errors are stale | They are held |
| A standby restarts, also on an old disk | Its reads go backward | Error 57P03 until it has caught up |
| A standby has a `restore_command` | It can show unconfirmed commits | Error 55000 |
| A tablespace's volume is missing | Replay writes below the mount point | The server stops first |

So that a successor's skip covers every ID, a write waits once 4,096 IDs have been assigned since the last one that the
witness has. While the stream is throttled, that wait has no timeout.

Every commit depends on the logins of the witness and the controllers, so nothing may block those:

- They fire no login trigger.
- A `VACUUM FULL`, `CLUSTER` or `REINDEX` of a system catalog commits without the witness. A failover can undo it.
- Any other commit that has locked a catalog releases its locks after 500 ms. Other sessions are held until the witness
  has it, and it loses its connection after `confirmation_timeout`.
