# PostgreSQL in the simulator

## Problem

The simulator ran only native streams. Two rounds of wrong answers were mostly in the PostgreSQL driver,
which only the integration tests ran: a few hundred schedules, at seconds each.

## The seam

| Option | Production code that runs | Fault |
|---|---|---|
| A model behind `DatabaseDriver` | The controller | Skips the code in question |
| An interface for `NodeSession` | The driver's plans | The witness's side needs a second model, of an adapter |
| A descriptor for libpq | Everything | libpq needs real sockets, and blocks |
| Another `PqConnection` at link time | The driver and the witness's adapter | The model must recognize SQL |

The last one was built. It changes no production code. The model speaks the wire protocol, writes real WAL
pages, and follows `xlogrecovery.c` for the switch between files, stream and timelines. It recognizes
statements and columns by substrings, so it does not test the SQL itself, and a new query fails each seed
until the model knows it. It has no archiver, no Patroni, no `pg_rewind` and no reads through the module.

Each row names the row before it. A commit or a standby's replay that leaves the confirmed path is a lost
commit, and a replay after another row than its parent is a divergence. A seed takes 0.15 s of CPU.

## What it found

| Seeds | Fault | Fix |
|---|---|---|
| 6 of 2,500 | The witness restarted, and the primary restarted from an old disk. The primary's longer log fixed the end, and the witness copied its tail while the driver compared. The next comparison then passed, and commits were lost, or no witness could serve | The seal compares, and fails if a sealed witness was not compared |
| 1 of 2,500 | A standby still fetched its log from that rejected primary | It is no source |
| 22 of 2,500 | A standby's fetch of history files was interrupted among skipped IDs. It targeted an empty timeline, and never followed the real one | Its next session gets files that list those IDs as ancestors |
| 1 of 3,000 | An owner that never reached the new primary passed on the old timeline, while its mirror had log of the new one | The metadata comes from the longest witness |
| 1 of 11,000 | No witness had reached the new primary, and a restarted mirror made the term end at the primary's log. The owner passed on the old timeline, so no node could synchronize. Taking the primary's metadata alone failed too: after an interrupted attempt, the owner held the copied log and still had the old timeline | The primary's metadata applies then, and a witness stores it before it copies the term's first log |
| 1 of 3,000 | A standby reported the log of an unfinished handover as committed, which blocked every seal | Such log counts only on the reserved timeline |

For the interrupted fetch, two other fixes were rejected by reading. A file that no standby targets also
stops a restart. Listing the skipped IDs for every standby makes its history differ from the primary's, and
`pg_rewind` would then go back to the earlier fork. One seed of 4,000 still fails: the standby was next pointed
at the primary for a handover, and fetched the real file there. It follows again after a restart.

A mirror that joins while the stream is marked asynchronous refuses promotions until its own first checks,
about 200 ms. That lies within `attach`, so the faults begin a second after it.

Three failures were faults of the model:
the operator's promotions superseded each other, a standby read the newest timeline's file while its receiver
wrote an older one, and it waited before an empty record even on a page that it had read.

## A sealed witness does not backfill

A standby streams from the start of its segment, and from one server. A candidate therefore needs one witness that holds
everything from there to the sealed end. A new witness backfills the first part later, and stops when it is sealed. If the
primary's log was lost meanwhile, every attempt ended with `made no progress`, and the stream stayed fenced. Nothing was lost.

Seeds 2983 and 3900 on eefd747 show it, and 5140 and 6354 on fd4295a look alike: about 1 in 4,000. In 6354, the restarted
candidate also kept streaming from the deposed primary, so its seal found no end. A backfill while sealed was not tried: a
log has one fetcher, which the synchronization also uses. Instead, when the candidate's source cannot advance it, the driver
sends the claim's `Synchronize` to the longest witness too, from the start of the candidate's segment. The candidate itself is
the first source of that copy.

## Two more ways to stay fenced

| Found by | Defect | Fix |
|---|---|---|
| Seed 97 on 8a9cc38 | A candidate fetched history files from the old primary, and was interrupted among the skipped IDs. Only a witness lists those as ancestors, so it never followed the real timeline. Reproduced on PostgreSQL 15 | The driver writes the missing files before it points the candidate at a database node |
| Reading | A witness stores a new timeline before its first log. If the primary was lost between the two, a candidate needed that timeline, which the witness does not serve while it is empty | A reserved timeline without log is not needed |

The second window lasts one write, and no seed hit it. A temporary fault that erased the primary there failed all 16 runs
in which it fired. With the fix, 3 of 194 failed, each with only former primaries left to promote.

## Shared start times

Servers of the model that started in the same microsecond had one incarnation. We took that for a fault of the model and made the
value random, which was wrong. The driver skipped any standby with the primary's incarnation, in case its address led to the primary.
A fault test on 09f7381 then had a standby that was never repointed. Its startup process and the new primary's had adjacent PIDs,
so we infer a shared start time. On a loaded machine, 1 of 993 pairs of simultaneous starts of PostgreSQL 15 had one.

Adding the PID to the incarnation would break an upgrade, since a 0.1.0 witness computes the value too. So the driver asks the
primary's address, and treats the node as another server if the primary has the term's slot. 70fb71c also accepted another start time,
which could stop the real primary if two addresses were swapped. The model
shares start times again: 185 of 1,000 seeds fail without the fix. `attach` still refuses a copy of another stream's
primary that has its start time, until one of them restarts.

The changed schedules also showed a fault of the model. A checkpoint during a promotion restored the old timeline, which
`minRecoveryPointTLI` prevents in PostgreSQL.

## A candidate that is not promoted

A candidate that fetches the log's end from the old primary also gets commits past the seal. The module refused reads while the WAL
receiver had the handover's name. If another node was promoted, the driver repointed the candidate without comparing its log, so
**clients could read commits that the stream had dropped**, until the standby fetched the history file and was stopped. A check
of the rows that a repointing exposes failed 6 of 10,000 seeds, and `test_postgres_handover.py` reproduces it on PostgreSQL 15.

| Option | Fault |
|---|---|
| Stop every such standby | Each abandoned switchover needs a rejoin, and removes a candidate |
| Compare, then repoint | The log can grow between the two |
| Clear `primary_conninfo` first | Loses its security parameters |
| Set a slot name that no server has, compare once the receiver has ended, then repoint | Built in 70fb71c. See below |
| A durable setting makes the module refuse reads. Repoint at once, and clear the setting after the comparison | Chosen |

An independent review of 70fb71c lost no row in 155 interrupted switchovers, and left two more unchecked. But its directed tests found five defects. Patroni, `rejoin` and a second
synchronization each rewrote `primary_conninfo`, which lifted the block. 2 of 3.5 million reads passed it, probably because the module read the
receiver's connection string during a rewrite. And at the cap, the candidate waited for the witness's log while the witness waited for its slot. The setting
depends on no connection, which removes the first four.

A second review, of 5d23c51, lost no row in 69 interrupted switchovers, and found one more wrong read. If the received log ended at a page boundary
and replay lagged, only the replayed part was compared. 5ef9d1c compares at the received end. Its author ran that review's load again, with no
lost row in 40 switchovers. All of this ran on one machine, with PostgreSQL 15.

The comparison needs a connected standby, to which a controller otherwise sends nothing. In 5d23c51 a new leader therefore sent the
configuration to every standby: 19,494 requests in the test with 10,000 streams, against 10,278 for its readiness checks alone. Now it
resends after a reconnection, and the readiness check covers the rest every 5 s.

**The stall at the cap is open.** The witness refuses a standby that starts beyond its end, so the slot never advances. We did not let such a
request advance the slot, because that would release log on the word of an unverified standby. Raising the cap ended the stall.

The seal still sets the slot name. A restarted candidate used to keep streaming from the deposed primary, so its seal found no end.

## Later failures

Each was replayed on the commit where it failed. `directed_fault_test.cc` has a test for each defect of the product.

| Seed | Commit | Cause |
|---|---|---|
| 10312 | ac2646d | [A mirror's asynchronous flag](bug-mark-removed-before-mirror-confirms.md) |
| 15012 | ac2646d | [A primary targets a skipped timeline](bug-restored-primary-targets-skipped-timeline.md) |
| 10795 | 3c4b573 | A restarted candidate kept streaming from the deposed primary, so its seal found no end. Fixed by 70fb71c |
| 18807, 102583 | 3c4b573, bfd5da7 | [A term at position 0](bug-forced-promotion-without-candidates-seal.md) |
| 110590 | bfd5da7 | [A handover without its marker](bug-handover-outlives-its-marker.md) |
| 107009 | bfd5da7 | The model stopped replaying when its receiver ended, also inside a page that it had read. It never passed an empty record at the end of a timeline |
| 203111 | A draft | [`promote` never ended](bug-promote-waits-for-restarted-candidate.md), so the simulated operator ran no other command |
| 204411 | A draft | The faults took a diverged standby for a current one, and erased the only usable database |
| 306047 | 7ffba72 | [The model returned null for an empty read at the end of a WAL file](bug-model-empty-wal-sample.md) |

## Mutations

Seven mutations are detected within 400 seeds. Removing the fence or the comparison of an old disk loses
commits. The others reuse a timeline or stop the stream, because the witness refuses a primary that forked
below its log. Two were not detected in 800 seeds and were left out: the node's refusal of a stale term, and
the barrier of a witness's removal. The faults do not aim at either window yet.

Once the model replayed an empty record from a page that it had read, `postgres_promotion_after_empty_record` passed 3,300
seeds, because each marker was flushed with its row. With `--separate-markers`, seed 7 detects it.
