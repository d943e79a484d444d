# The wait of a PostgreSQL commit

## Problem

With the module of 0.3.0, one primary stopped at about 20,000 commits/s from 64 clients on, with two thirds of its cores idle. With
`pg_receivewal --synchronous` and no module it reached 25,000 to 31,000, and alone 45,000 to 59,000.

All runs here use `tools/postgres_bench/single_primary.py`: PostgreSQL 15 and pgbench on 24 of 32 vCPUs, TLS on every connection, two
standbys on tmpfs, and inserts of one constant 1,400 B row. Variants alternate in turns of 2 s. A disk of 200 µs is **modelled**: tmpfs, and
that much sleep per flush on each side.

## Cause

`--wait-events` samples `pg_stat_activity`, and divides the mean latency by the samples. With 256 clients, 10.3 of a commit's 13.4 ms
were spent waiting for `SyncRepLock`.

The WAL sender holds that lock while it sets the latch of each released commit. For a sleeping process that is a `kill`, and here an
interrupt of an idle vCPU. Each commit takes the lock to enter the queue. The module's hook lies in the server's cancel path, which takes it again to leave.
So each woken process ran straight into the lock that its waker still held, and slept a second time. A contended `LWLock` then wakes its
exclusive waiters one at a time, and the sender waits in the same line. That is a convoy with one wakeup per acquisition: two per commit with the
module and one without, at about 25 to 30 µs each. Those figures are inferred from the two rates.

## Options

| Design | Verdict |
|---|---|
| Wait in `XACT_EVENT_COMMIT`, with no lock at all | Built to find the limit. **Unsafe:** the rows are visible by then |
| Another hook between the flush and visibility | None exists in 15 to 18. Between `XLogFlush` and `ProcArrayEndTransaction` the server calls only the commit log, `SyncRepWaitForLSN` and `pfree` |
| Point `MainLWLockArray` at a private copy, or patch the server's code | Not built. No hook could restore the pointer before `ProcArrayLock` is taken, and a patch breaks with each build |
| Wait in the queue for `remote_apply`, which the sender never wakes, and let the sender's hook wake the commits | Not built. Under `session_preload_libraries` the sender has no module, and a prepare cannot choose that queue |
| Stay in the queue, but sleep on a futex. `SetLatch` then makes no system call. One leader per group sleeps on its latch and wakes the rest | **Chosen** |

The lock therefore stays, but it is held only for list operations and one `kill` per flush. The server still decides who is released, so an
override, a prepare and a session with the module of 0.3.0 need no new code. Such a session is a leader without members.

## What each change gained

Thousand commits/s. Each column is one alternating comparison of 4 s per variant, with under 1% steal time.

| Variant | 64 clients, real disk | 64, 200 µs | 256, 200 µs | 64, 200 µs, shared preload | 256, the same |
|---|---|---|---|---|---|
| No synchronous standby | 45.0 | | 59.2 | | |
| `pg_receivewal` | 24.8 | 30.9 | 31.1 | | |
| 0.3.0's wait | 18.7 | 21.8 | 19.0 | 20.7 | 19.0 |
| Groups whose leader has the lowest LSN | 26.9 | 34.7 | 27.1 | 33.2 | 32.1 |
| The same, and spin until the lock is free before leaving the queue | 27.5 | 33.1 | 30.1 | | |
| **One group per flush** | 26.9 | 34.0 | 44.3 | | |
| The same, and spin | 27.2 | 34.0 | 43.5 | | |
| The limit: no lock (unsafe) | | | | 32.3 | 45.1 |

I expected the first rule to be enough. It never delays a member, and about ln(n) of n commits are a new minimum. But commits arrive late
under load, and each extra leader is a `kill` under the lock, which keeps the convoy alive at 256 clients. With one group per flush, a member can
wait for up to 400 kB of log past its own commit, if the witness confirms a flush in parts. That showed in no percentile: the p99 at 256 clients
was 18 ms, against 31 with the first rule and 37 before.

The code that was kept differs in one detail from that row: a commit joins the earliest group that covers it, not the first that it finds. Runs of 20 s with it gave
27,600 (4.7% steal time) and 41,700 on the 200 µs disk, which is 1.12 and 1.42 times `pg_receivewal`. On a disk of 800 µs, 64 clients reached only 0.97 times its rate, in one run with 7.9%
steal time that was not repeated. At 13,000 commits/s the lock should limit neither side, so I expect about 1 there until the flushes overlap.

Commit e4635fa has the other variants, as `tools/parallel_flush_prototype/commit-wait-variants.patch`.

Spinning gained nothing once the convoy was gone. Removing the lock altogether would gain no more than these runs can resolve.

## Where a commit's time goes

Mean microseconds per commit in a closed loop, from the same runs with the 200 µs disk. States under 25 µs are left out.

| State | 64 clients: 0.3.0 | Now | `pg_receivewal` | 256 clients: 0.3.0 | Now | `pg_receivewal` | Alone |
|---|---|---|---|---|---|---|---|
| Waiting for `SyncRepLock` | 1,476 | 17 | 453 | 10,257 | 1,393 | 4,494 | |
| Waiting for the standby | 519 | 772 | 588 | 2,152 | 1,346 | 2,242 | |
| The local flush, and `WALWriteLock` | 531 | 598 | 591 | 559 | 849 | 639 | 943 |
| Running or runnable | 181 | 166 | 169 | 208 | 224 | 214 | 192 |
| Extending the table | 14 | 39 | 30 | 18 | 111 | 118 | 392 |
| Waiting for pgbench | 158 | 164 | 152 | 217 | 1,094 | 260 | 1,505 |
| Total, as clients divided by rate | 2,933 | 1,881 | 2,069 | 13,479 | 5,774 | 8,230 | 4,322 |

**The limit** for 64 clients is two flushes in turn. A commit waits on average for half of the flush in progress and for its own, so 2 × 1.5 × 200 µs,
plus 330 µs of work and client: 930 µs, against 1,881. The rest is wakeups: PostgreSQL's own hand-over of `WALWriteLock` (about 300 µs, with or without
a standby), and the path through the sender, the log host and the leader (about 470 µs). The next large step is to overlap the two flushes:
[parallel-flush.md](parallel-flush.md).

## A flush in two writes

With 64 clients and the modelled disk of 800 µs, a quiet machine gave only 0.91 of `pg_receivewal`'s rate. One flush is then about 24 kB, which is two TLS records. The log host stored the first as soon as it arrived, so the
rest waited a whole write more; `pg_receivewal` reads whole messages. The log host now holds the parts of a message of up to 128 KiB. In one alternating comparison of 6 s per variant, that raised the ratio from 0.95 to 1.00.

Three runs of 20 s then gave 0.97 to 1.00, so the target of more than 1 is **missed** there. Both wait for the same two flushes in turn, and at 15,000 commits/s the lock limits neither. A polling leader gained nothing here.

[A later change](parallel-flush.md#the-senders-wait-the-lock-and-the-journals-deadline) lets the queue of `SyncRepLock` drain in parallel, with and without the parallel flush.

## Failures

- A stopped leader would strand its members. Each other leader that wakes closes every group that the server has released, and a member sleeps on the futex
  for at most 20 ms, and then on its own latch. So a long outage causes no polling, and the postmaster's death is noticed as before.
- A new shared object would make every login fail on a server whose lock table has overflowed, once its module file is replaced. The 14 groups lie in
  the padding of an existing object.

`tests/integration/test_postgres_wait_groups.py` stops each half of a group in turn. Without the timeout it fails.
