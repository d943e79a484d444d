# Verifying the PostgreSQL promises

## Problem

Each PostgreSQL test injected one fault into a new cluster and looked only for lost rows. None read a
standby during a fault, compared WAL across failovers, or let one fault meet what an earlier one left.
This check was written from the promises alone, without reusing those tests' workload or checker.

It was repeated after the module gained read confirmation and the standby's read floor, the witness refused a restarted
primary, and an asynchronous primary forbade promotions. Each of these refuses something, so the check also asks whether
a failure leaves a refusal in force for good. [test-changes.md](test-changes.md#postgresql) has the reviews of changed
tests.

## Promises and their checks

| Promise | Source | Evidence |
|---|---|---|
| No acknowledged commit is lost after the failure of one machine | guarantees.md | Every recorded transaction against the final table; pgbench's count against its history table |
| Promotion takes all of the witness's log, and older terms are refused | guarantees.md | No timeline acknowledges a transaction that was sent after a later timeline acknowledged one |
| Without the witness, commits wait, also if cancelled or with a lower `synchronous_commit` | postgresql-module.md | Nothing sent to a primary whose witness is paused is acknowledged or read before it resumes |
| A standby shows no abandoned history and never goes backward | guarantees.md | Every version that any node showed names the same writer in the final table, and none decreases |
| A primary's reads are never stale | guarantees.md | Each shows every version that was acknowledged before it was sent. Readers that opt out get the check above |
| No gap; the witness serves the primary's bytes | postgresql-protocol.md | After each fault, `pg_wal` of the writer against each standby's, and `pg_waldump` |
| A standby past its cap is `broken`; one command rejoins it, or an old primary | postgresql.md | After each fault, all nodes must be `active` and replay a new commit |
| A link failure replaces the witness | architecture.md | Failovers per kind of fault, in the report |
| A primary's read is never stale | guarantees.md | `stale_read`, with a frozen or isolated primary |
| A standby on an old disk never goes backward, also behind a replaced witness | postgresql-module.md | `restore_standby_behind_replaced_log_host` |
| A restarted primary commits only in a new term | postgresql.md | `restore_primary_behind_replaced_log_host` |
| Only an asynchronous primary blocks a failover | postgresql.md | `destroy_primary_after_reconnects` and `destroy_primary_after_restart` must fail over |
| A standby that restarts without a primary answers after the failover | postgresql.md | `restart_standbys_while_primary_is_down`, and a test without load |

## Method

A transaction increments one of 64 registers and inserts its ID with the new version. A single counter
was the first design, and was not built: one waiting commit would hold its lock, so no later
transaction would reach its commit on a deposed primary.

`wal_keep_size` stays 0, since a larger value would hide a fault of the retention slots. The WAL
comparison therefore skips segments that a node has recycled, and a primary whose disk was destroyed.

To cut a record, the campaign pauses the witness, lets the primary write 24 MiB in one record, and kills
it while the socket buffers hold the start.

Until 676e3fe, every recorded write had `RETURNING`, and pgbench uses transaction blocks, so no statement of the
campaign had run before its confirmation. Each node now has two more clients, which use the simple and the extended
protocol.

| Client | Check |
|---|---|
| A writer without `RETURNING`. Half of its sessions have a `deferral_window` of 1 h, so that a deposed primary still defers | All checks of the other writers |
| A probe with that window: an `INSERT` of no row, whose row count or division by zero shows whether the node has the last acknowledged transaction | `stale_write_reply` |

### Not checked

- Power loss. A killed process keeps its unsynced writes, and the simulator has no PostgreSQL.
- Connections that stay half-open after a partition has healed, beyond one test of an idle handshake.
- Patroni, `session_preload_libraries` and a real asynchronous primary under random faults. They have
  only their own tests.
- A primary whose clients use up `max_connections`. By the code, a new witness then cannot confirm its
  term to a restarted standby, which refuses reads until a connection is free.
- Under random faults: pipelines of several statements, fast-path calls, and a full or hanging disk under PostgreSQL.
  The first two have their own tests.
- Attach, detach, authentication and the protocol's limits, which were left to their existing tests.

## The checks can fail

Each check was made to fail. With `walwitness.enforce = off`, a real lab yields a lost transaction, a
fenced acknowledgement, a commit without the witness, and unconfirmed, abandoned and stale reads. An inverted
byte, an index without one row and a changed balance trip the node checks. Four synthetic histories
cover the rest. `no_progress` fired in the runs below; `crash` has never fired.

The first three changes were in one build, each with its own faults.

| Change to the product | Fault | Violations |
|---|---|---|
| No read confirmation | `freeze_primary`, `isolate_primary` | `stale_read` |
| No check of the primary's incarnation | `restore_primary_behind_replaced_log_host` | `lost_transaction`, `lost_pgbench_transaction`, `stale_read`, `abandoned_read`, `backward_read` |
| Any sender's end of log is the read floor | `restore_standby_behind_replaced_log_host` | `backward_read` |
| The witness confirms only term 1 to standbys | `kill_primary` | `no_progress`, from the new read of the rejoined node |

| Change to the module | Violations, with `freeze_primary`, `isolate_primary` and `freeze_log_host` |
|---|---|
| A deferred write without WAL sends its row count unconfirmed | `stale_write_reply` |
| A deferred write's error is not held | `stale_write_reply` |
| A deferred write's commit is not protected | `lost_transaction`, `fenced_acknowledgement`, `commit_without_witness`, `unconfirmed_read`, `abandoned_read`, `stale_write_reply` |

## Findings

| Defect | Found by | Fix |
|---|---|---|
| A restarted standby went backward, from 2,631 transactions to 1,645. PostgreSQL opens at its minimum recovery point. The manual listed this as a limit, but it breaks a promise | First campaign, 2 of 4 seeds | `6cf265e`: the module refuses reads until the local WAL is replayed. That missed an old disk; `4d39507` waits for the witness's end of log |
| `rejoin` finished a copy that held commits which no witness had. After a failover, the standby would show them | Review; reproduced by a test | `e118435`: it waits until the witness has a record written after the copy |
| The only standby could not rejoin a stream that waited at its cap, so commits never resumed. Its copy was ahead of the throttled witness | Review; reproduced by a test, for a rewind and a base backup | `e118435`: the rejoin gives up the old slot position |
| A failed link to the witness deposed and stopped the healthy primary in 4 of 8 cases. A replica answered the controller first, and the primary missed the 100 ms for stragglers | The table of failover times; no check failed | `0384727`: wait for a primary that has just answered. Then 0 of 12 |
| A rewound primary waited forever for a segment. Its last common checkpoint had its redo position one segment before its record, the new primary had recycled that segment, and `pg_rewind` deleted the node's copy | Seed 72, once in all runs | `1764d93`: the rejoin links the segments below the fork aside, and restores the missing ones |
| A test paused the primary to copy it, and a slow copy caused a failover | Runs on 17 and 18 | That test turns automatic failover off |

Two violations were the campaign's own mistakes. It read the registry while its partitions left etcd
without a quorum, and it compared the WAL of a primary whose disk it had restored, which differs by
design.

The review removed second copies of base64, the supported version range, the query for overridden
`synchronous_commit` and the tests' choice of the server's user. It found one recommendation of the
protocol research that is not built: a port per cluster. The user name alone selects the stream.

`test_postgres_attach.py` once lost its port to another test. Since `d243b7e` a bound socket reserves
it. Of 20,000 binds to port 0, 558 got one of 200 released ports, and none got one of 200 reserved ones.

## Runs

PostgreSQL 15.20, 30 ms between regions, on a 32-core machine with a load average of 30 to 135 from
other jobs. Transactions are the acknowledged ones, of the recording clients and of pgbench.

| Commit | Seeds and options | Faults | Failovers | Transactions | Reads | WAL compared | Violations |
|---|---|---|---|---|---|---|---|
| `487db03` | 1 to 4 | 45 | 32 | 76,253 | 26,731 | 1.5 GB | 2 backward reads |
| `6cf265e` | 11 to 15 | 195 | 125 | 459,719 | 160,560 | 6.6 GB | 0 |
| `f1d7c41` | 21 to 23, four kinds | 19 | 20 | 65,780 | 25,622 | 0.9 GB | 5, the campaign's two mistakes |
| `ec1a2ef` | 31 to 33, five kinds | 76 | 42 | 188,416 | 96,424 | 2.2 GB | 0 |
| `2ca2086` | 41 and 42, `--tls` | 38 | 25 | 106,469 | 40,062 | 1.5 GB | 0 |
| `2ca2086` | 51 and 52, `--replicas=1` | 32 | 20 | 70,449 | 16,277 | 0.5 GB | 0 |
| `2ca2086` | 61 | 29 | | | | | No result: its processes were suspended for 110 s from outside, which exceeded the timeout |
| `c5b4981` | 61 | 77 | 50 | 176,952 | 63,370 | 2.6 GB | 0 |
| `684c379` | 71 to 75 | 100 | 60 | 283,149 | 100,011 | 3.7 GB | 1: seed 72 stalled, and counts only with its faults |
| `1764d93` | 72, and 81 to 85 | 91 | 54 | 194,600 | 61,242 | 3.2 GB | 0 |
| `1d9d985` | 91 to 96, the last three with nine kinds; the first runs with `stale_read`, on 22,866 reads | 60 | 36 | 196,399 | 126,267 | 2.5 GB | 0 |
| `175d4e4` | 901 to 903, run by a model that wrote none of the product; 33 kinds; `stale_read` on 29,861 reads | 80 | 51 | 278,236 | 166,202 | 3.5 GB | 0 |
| `442746e` | 1201 and 1202, run by another such model; 29 kinds; `stale_read` on 14,243 reads | 42 | 28 | 112,442 | 83,165 | 1.8 GB | 0 |

In the following runs, the servers had the module's default settings. So had pgbench, and one writer and one reader per
node; the other clients turned `confirm_reads` off. The load average was 40 to 130, and the campaign has 33 kinds of
fault. `a2ac676` has the product code of `a7b0e3e`.

| Commit | Seeds and options | Faults | Failovers | Transactions | Reads | Checked for staleness | WAL compared | Violations |
|---|---|---|---|---|---|---|---|---|
| `c2c24f7` | 201 and 202 | 129 | 80 | 408,254 | 242,209 | 42,093 | 5.2 GB | 0 |
| `c2c24f7` | 203, `--tls` | 31 | 20 | 105,855 | 61,124 | 11,693 | 1.4 GB | 0 |
| `a7b0e3e` | 204 | 33 | 21 | 88,467 | 56,782 | 9,929 | 1.3 GB | 0 |
| `a7b0e3e` | 205, `--replicas=1`, 15 kinds | 31 | 20 | 77,418 | 32,864 | 9,047 | 0.5 GB | 0 |
| `a7b0e3e` | 206, PostgreSQL 18.6 | 32 | 21 | 95,571 | 60,950 | 10,641 | 1.3 GB | 0 |
| `a2ac676` | 207 | 18 | 12 | 54,120 | 33,039 | 6,153 | 0.8 GB | 0 |

In seed 207, one `crash_backend` and one `restart_primary` ended in a failover, which loses nothing.

The last runs had the clients for deferred confirmation. For each commit, another model that had written none of the
product ran them, on e345f0e after the [last four fixes](design-review.md#review-of-the-four-fixes). Each drew all 33
kinds of fault, at a load average of up to about 180 and 115. No run failed.

| Commit | Seed and options | Faults | Failovers | Transactions | Without `RETURNING` | Reads | Checked for staleness | Probes | WAL compared | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| `676e3fe` | 2101 | 42 | 25 | 173,526 | 19,154 | 88,867 | 15,072 | 15,642 | 1.8 GB | 0 |
| `676e3fe` | 2102, `--tls` | 33 | 22 | 125,416 | 14,084 | 57,250 | 9,922 | 10,351 | 1.5 GB | 0 |
| `676e3fe` | 2103, PostgreSQL 18.6 | 40 | 26 | 140,405 | 15,636 | 69,453 | 12,266 | 12,772 | 1.6 GB | 0 |
| `676e3fe` | 2104 | 35 | 22 | 128,078 | 14,303 | 63,408 | 10,497 | 10,770 | 1.5 GB | 0 |
| `e345f0e` | 3101 | 36 | 24 | 147,431 | 17,249 | 71,137 | 12,380 | 12,584 | 1.7 GB | 0 |
| `e345f0e` | 3102, `--tls` | 40 | 24 | 163,849 | 19,057 | 85,657 | 13,557 | 13,848 | 1.7 GB | 0 |
| `e345f0e` | 3103, PostgreSQL 18.6 | 37 | 24 | 146,176 | 16,952 | 70,837 | 12,109 | 12,308 | 1.6 GB | 0 |

## Failover times

Seed 61 on `c5b4981`: seconds from the old primary's last acknowledgement to the new one's first, with
the default failure timeout of 1 s. The machine was overloaded, so this is no benchmark.

| Fault | Count | Minimum | Median | Maximum |
|---|---|---|---|---|
| Primary killed | 3 | 1.47 | 1.53 | 1.62 |
| Primary killed, disk destroyed | 3 | 1.48 | 1.52 | 1.59 |
| Primary frozen | 3 | 1.44 | 1.51 | 1.67 |
| Primary cut off | 3 | 1.48 | 1.66 | 1.74 |
| Primary and all controllers killed | 3 | 1.70 | 1.71 | 1.75 |
| Primary killed, then its successor | 4 | 1.38 | 1.49 | 2.78 |
| Switchover | 2 | 0.28 | 0.40 | 0.51 |
| Switchover with the log host destroyed | 3 | 1.37 | 1.44 | 2.42 |

Faults that themselves delay the failover, by a pause or a partition, took up to 6.50 s in that run and
14.75 s in any. On `6cf265e`, 8 switchovers took 0.32 to 0.59 s, so some miss the target of 0.5 s.

## Regression suite

On `c5b4981`, all 221 tests of PostgreSQL 15.20 passed with the module loaded. Both standbys had the
primary's 277 MB of WAL and its 12.8 MB dump. So had the node that was promoted after the primary's disk
was destroyed, and `pg_amcheck` was clean there. The dumps omit unlogged rows and sequence positions,
which differ on any standby.

On `c2c24f7`, all 221 passed again, and the nodes had the same 280 MB of WAL and 12.8 MB dump.

## Other versions

Every lab test now asserts that its nodes report the version of the selected `postgres` program.

| Commit | 16.14 | 17.10 | 18.6 |
|---|---|---|---|
| `f1d7c41` | 193 of 193 | 192 of 193 | 192 of 193 |
| `c5b4981` | 212 of 212 | 209 of 212 | 211 of 212 |
| `c2c24f7` | 272 of 272 | 272 of 272 | 272 of 272 |
| `676e3fe`, with the new clients | 327 of 327 | 327 of 327 | 327 of 327 |

The last two rows passed at the first attempt, and so did all 272 on 15.20 with `4c46e8b` and `a2ac676`.

The failures on `f1d7c41` were the paused primary above. Those on `c5b4981`:

- On 17 and 18, a test did not allow for Patroni's own rewind. `abbf828` corrected it.
- On 17, the stream did not reach a higher term after `patronictl restart`. That recurred on all three in
  a run of five selected tests on `1764d93`, where the other four passed. Since `83006be` the test repeats
  a command that Patroni refuses, and it then passed once each on 17 and 18; 16 was not repeated.
- On 17, once, a witness that was started right after its killed predecessor had been reaped found the
  watermark file still locked, and exited. This is **neither explained nor fixed**. It did not recur.
