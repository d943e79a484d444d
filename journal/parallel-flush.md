# Sending PostgreSQL's WAL during the local flush

**Status: built, and off by default.** [docs/parallel-flush.md](../docs/parallel-flush.md) is its manual.

## Problem

PostgreSQL sends WAL only after it has flushed it, so a commit waits for two disks in turn. Since [the lock is out of the way](postgresql-commit-wait.md), that is
the largest cost. The native protocol overlaps both flushes. A module can do the same, but the witness can then hold WAL that the primary loses, which all of today's
PostgreSQL code assumes is impossible.

## The prototype

It hooks the stock WAL sender's `PqCommMethods`. `XACT_EVENT_PRE_COMMIT` wakes the sender, which copies finished insertions from the WAL buffers into
ordinary XLogData messages. The server's later duplicates are dropped. TLS, slots and the release of commits remain PostgreSQL's. Commit e4635fa has it, with its earlier
runs, in `tools/parallel_flush_prototype/`.

| Alternative | Why not |
|---|---|
| A background worker | It must reimplement the sender |
| `WALReadFromBuffers` | It needs 17 |
| `GetXLogWriteRecPtr` | It advances only after the fsync |
| Trust the record's CRC instead of the insertion locks | It accepts one torn read in 2^32 |

PostgreSQL 15 and pgbench on 26 vCPUs, inserts of 1,400 B, both ends on one disk, no TLS and no standbys, three runs each. "Stock" is PostgreSQL's synchronous
replication to a minimal receiver. The product is 0.3.0, which still had the lock.

| Case | No standby | Stock | 0.3.0 | 0.3.0 with the prototype |
|---|---|---|---|---|
| 1 client: p50 (ms) | 0.29/0.30/0.29 | 0.68/0.59/0.60 | 0.63/0.62/0.63 | 0.54/0.48/0.51 |
| 16 clients: thousand commits/s | 19.7/21.5/21.1 | 12.0/12.2/12.8 | 11.1/11.3/11.9 | 16.8/17.2/17.4 |
| 64 clients: thousand commits/s | 46.8/52.7/50.1 | 30.9/31.5/33.7 | 20.9/21.2/22.9 | 38.6/39.4/39.4 |
| 40,000 offered: p50 (ms) | 1.2/1.1/1.1 | Saturated | Saturated | 3.7/1.5/1.4 |
| 40,000 offered: p99 (ms) | 4.3/3.7/4.0 | | | 25/31/13 |

One client's commit on the real disk, in µs (medians of three runs on a busy machine):

| Mode | Local write | Local fsync | Sender's wakeup | Send | Remote write | Reply | Commit's wakeup | Total |
|---|---|---|---|---|---|---|---|---|
| Stock | 5 | 195 | 36 | 44 | 177 | 39 | 42 | 593 |
| Prototype | 5 | 185, concurrent | 21 | 39 | 186 | 36 | 38 | 368 |

The receiver's bytes equalled `pg_wal` in all 127 runs (6.6 GB), on 15, 17 and 18. They included TLS, segment switches, 400 kB records, `wal_buffers = 64kB`,
and `open_datasync` with direct I/O. `tpcb-like` gained 6 to 44% with 16 clients, and nothing with 64.

## WAL buffers or page cache

Bytes that the server has already written survive a backend's crash. Sending only those would leave the rarer faults. No shared variable has that position, so the
prototype's second mode polls the WAL file, and sends the prefix that equals the buffers.

Thousand commits/s in three alternating runs of 2 s, on 28 vCPUs, to the minimal receiver. The disks are **modelled**. † marks a run in which steal time took
0.7 to 10 cores; the others had at most 0.3.

| Flush | Clients | No standby | Stock | Page cache | WAL buffers |
|---|---|---|---|---|---|
| 200 µs | 1 | 3.1/3.1/2.8 | 1.4/1.4/1.3 | 2.0/2.1/1.9 | 2.0/2.0/1.8 |
| | 16 | 22.1/22.8/21.8 | 12.4/12.8/11.8 | 17.0/17.7/17.1 | 18.8/18.8/17.7 |
| | 64 | 57.3/55.9/60.2 | 34.3/36.4/32.3 | 39.2/42.9/36.0 | 45.6/47.6/46.6 |
| 800 µs | 1 | 1.05/1.08/1.07 | 0.52/0.50/0.44 | 0.87/0.91/0.79 | 0.88/0.88/0.79 |
| | 16 | 8.7/8.7/8.6 | 5.8/5.8/5.2 | 8.1/8.1/6.9† | 8.1/8.2/8.2 |
| | 64 | 29.6/29.1†/15.4† | 17.4/17.5/11.0† | 25.9/14.9†/13.0† | 28.2/15.8†/26.9† |

I expected the page cache to lose half a flush under any load, because a commit is written only when the previous flush has ended. With slow disks it loses almost nothing, since the
receiver's writes fall into step with the primary's. With 200 µs and 64 clients it reaches 60 to 77% of the rate without a standby, and the buffers 77 to 85%; the target is 85%. Its polling also costs up to
0.45 more cores.

**Decision: the WAL buffers.** The page cache removes no part of the protocol: a power loss, and a failed fsync that the postmaster survives, still leave the witness
ahead. And it does nothing with direct I/O.

## The design

**A postmaster never loses WAL that it has sent.** The sender copies each early message into a ring of 1 MiB before it sends it. The rings are an anonymous mapping of the
postmaster, which a crash does not replace, and only those senders can access them. When the postmaster discards its shared memory, after a crash or at an immediate shutdown, it writes
the rings into `pg_wal` and syncs them. Recovery then finds what it would have found if the WAL writer had been a little faster. If that write fails, the postmaster exits.

A term has one postmaster, so every witness's log is a prefix of the primary's throughout the term, as it is without the option. The only new state is a **restarted** postmaster that lacks the
end of a witness's log. That is an old disk, which seals, promotions and rejoins already handle. The rest is small:

1. **The witness reports its durable end, as before.** A commit waits for that after its own flush, in the same queue.
2. **`commit_lsn`** is the last known record end up to both flush positions. PostgreSQL's flush position is a record end or a page boundary, so the witness ignores the second kind, and the module asks the WAL
   writer to pass it. A throttled witness reads no messages, and takes the position from its SQL monitor.
3. **A seal raises `commit_lsn` to the witness's end.** Every next term without an override has that log: an unrestarted primary flushes it with its end record, and a restarted one stays only if it has it.
4. **The agent appends the missing WAL** to a crashed primary's `pg_wal` before its recovery, from the witness. The node then stays the primary on its timeline. A node that was replaced is [rewound from where its own WAL begins](#rewinding-below-the-fork).
5. **After an override** that keeps a restarted primary, a witness that was silent orphans its log from the position up to which that primary's log is proven.

**One failure gets worse:** a primary that loses power under load and is started without step 4, by systemd for example, cannot stay the primary. Without the option it continues. So the option is **off by default**.

### Hazards

The prototype reproduced the first two. The last column names the mutants in `spec/parallel_flush.pml`, each of which has a counterexample. The five `postgres_parallel_*` mutations of the simulator
cover 1 to 4, and `tests/integration/test_postgres_parallel_flush.py` stops a real commit before its `pwrite`.

| | Hazard | Remedy | Mutants |
|---|---|---|---|
| 1 | A backend's crash loses the buffers, and the primary overwrites what the witness has, on the same timeline. That happened in four of five crashes, with 1.5 to 10 kB | The write-back | `WRITE_BACK`, `BACKUP_BEFORE_SEND` |
| 2 | A promotion needs the whole log, so the old primary can have diverged below the fork. `pg_rewind` then reported "no rewind required" in three of three trials | Steps 3 and 4. A rejoin compares the WAL below the position that it gives `pg_rewind` | `WHOLE_LOG`, `SEAL_FLUSH`, `REJOIN_COMPARISON`, `COMPLETION_PREFIX` |
| 3 | After a power loss, a short log looks like an old disk that lacks acknowledged commits | It is treated as one, unless step 4 has completed it | `SAME_POSTMASTER`, `RESTARTED_PREFIX`, `ALL_WITNESSES` |
| 4 | Standbys, consumers and the module could rely on WAL that the primary loses | They get only `commit_lsn`, and the module flushes what it relies on | `COMMITTED_FORWARDING`, `CONFIRMED_MINIMUM`, `WITNESS_ONLY` |
| 5 | The primary's flush position can lie inside a record that the witness has whole, and that recovery abandons | The write-back keeps that record, and step 2 | |
| 6 | The sender can read an unfinished insertion, or a page that was replaced | It checks the insertion locks before the copy, and the write position after it. It also compares its ring with the WAL that the server later reads from the file | `INSERTION_CHECK`, `REPLACEMENT_CHECK` |
| 7 | The slot and `flush_lsn` can pass the primary's own flush | Allowed. A witness's connections start at or below the flush position, and controllers take the slot only as a record end that a witness has | |
| 8 | Patroni runs crash recovery and `pg_rewind` itself | No parallel flush there | `PATRONI_EXCLUSION` |
| 9 | Two witnesses have tails from before and after a crash, and the longer can be the obsolete one | The write-back leaves no obsolete tail | |
| 10 | The buffers' layout is private | On a mismatch, send only flushed WAL. Each copy also checks the page headers | `LAYOUT_CHECK` |
| 11 | `--trust-disk` keeps a restarted primary, and a silent witness later serves its obsolete tail to a backfill | Step 5 | `REPLACED_LOG_DISCARD` |

Review found three more while the code was written. The slot for hot standby feedback started its connection at the witness's end, which the server refuses above its flush position. A controller clamped the
primary's slot to its flush position, which is then no record end. And the write-back must zero the rest of a recycled page: recovery takes garbage just before a page's end for the start of an interrupted record, and keeps it.

**What remains of hazard 7:** a checkpoint can save the slot while it is ahead, and power can fail within that flush. If the witness is silent too and an operator passes `--trust-disk`, step 5 trusts that position.

### Designs that failed or were dropped

| Design | Why |
|---|---|
| **The witness repairs the divergence:** each connection compares its tail and truncates at the first difference. Generations order the tails of two witnesses, a seal has one reference, a candidate is marked before it gets a tail, and the witness reports two positions | Safe in the model (commit 03ad721b has it, with 22 mutants), but it needed five format changes, a durable truncation within a term, and new rules in every seal. All of that followed from letting a crash lose sent WAL |
| A new incarnation and a new term after a backend's crash | Commits would then need a controller and etcd after such a crash. And it is not enough: a term starts at the primary's flush position, which lies above the point where an absent witness's tail became obsolete |
| Truncate to `commit_lsn` and fetch again | The witness learns of the primary's flush after the client can. Those commits would have one copy meanwhile |
| The sender writes the WAL file itself | The server writes whole pages, so it can overwrite those bytes with an older copy of the page |
| The rings in a file, which would also survive SIGKILL | A base backup or a rewind could carry a ring to another history, and writeback would stall the sender. A sender flushes when it exits instead, which covers a killed postmaster |
| The agent starts a crashed primary with `standby.signal` | It costs a timeline and a promotion. Step 4 costs neither, and `rejoin` shares it |
| Forward the witness's whole log at once | Safe in the same way as step 3, and simpler still. But a standby would show a commit before the primary has it, and a power loss of the primary with a destroyed witness could then not keep the primary |

### Rewinding below the fork

At first, `rejoin` completed a former primary's WAL as the agent does. The [independent campaign](parallel-flush-campaign.md) found four ways past that. Three cost a base backup: a start without an agent, a full disk, and an option that
was turned off meanwhile. In the fourth, the check for dropped commits after an override took the short WAL for damage, and waited for an operator. The common cause is a node whose WAL leaves the stream's *below* the end of its timeline, where `pg_rewind`
does not look.

`rejoin` now finds the first difference within the last MiB, and takes the record boundary before it as the fork. It compares the 8 kB below that as it always did. The checks for dropped commits start there too; before, a commit under
`allow_data_loss` below the timeline's end was discarded without a question. The completion of former primaries is deleted.

| How `pg_rewind` learns of that fork | Verdict |
|---|---|
| The new primary's module changes the history file in the one query with which `pg_rewind` finds the fork | **Chosen.** The file that `pg_rewind` copies is unchanged. If the module ignores the request, the checkpoint in `backup_label` shows that, and a base backup follows |
| Give the node a timeline of its own | Not built. It needs edits of `pg_control`, whose layout differs in each version |
| Also for a node that has never sent WAL early | Not built. A node whose WAL volume is older than its data would look the same, and only a base backup repairs that. A marker file on the node decides, because the stream's option can have changed |

None of these keeps the node as the primary without an agent:

| Design | Why not |
|---|---|
| The module starts a crashed primary with `standby.signal`, and a controller completes and promotes it | A standby admits no login with `hot_standby = off`, or while its last snapshot of running transactions has overflowed. Failures that a crash recovery survives would become hangs |
| The module fetches the WAL before the recovery | It needs the registry, the node's key and the witness's address. That is the agent |
| The witness truncates its log to that of the restarted primary | A commit can be acknowledged before the witness learns of its flush. A disk that has lost that flush looks the same |

### What the model covers

One term, failed attempts and the next activation, with up to two crashes of a backend or the postmaster, an old disk of the primary, `--trust-disk`, a witness that forgets `commit_lsn`, and a removal. It leaves fencing,
competing attempts, the log of a handover and the witnesses' disks to the other models. The mutants of hazards 6 and 10 only show that wrong bytes lose commits; whether the module reads the buffers correctly is for tests against real servers.

## Tuning the sender

The prototype let a commit wake the sender only every 100 µs while WAL was unconfirmed. Each row is the rate divided by that with no standby, in one alternating run of 4 s per variant, with TLS, two standbys and a **modelled** disk of 200 µs.

| Interval (µs) | Other change | 1 client | 16 | 64 |
|---|---|---|---|---|
| 200 | | 0.77 | 0.76 | 0.75 (4.5% steal time) |
| 100 | | 0.79 | 0.76 | 0.86 |
| 100 | Poll for 15 µs instead of 50 | 0.78 | 0.76 | 0.83 |
| 100 | Report no flush while later WAL is unflushed | 0.82 | 0.76 | 0.86 |
| 40 | The same | 0.82 | 0.79 | 0.86 |
| **0** | | 0.81 | 0.84 | 0.82 (1.3% steal time) |

I kept no interval. Commits come in bursts, because one flush releases many clients, and no timer sent the end of a burst. The sender still batches what arrives while it sends. That may cost 64 clients a few percent, and
the log host gets more messages per stream; neither was measured apart.

## Where a commit's time goes

Mean microseconds per commit from `--wait-events`, in the run with an interval of 100 µs.

| State | 16 clients: no standby | Parallel flush | 64 clients: no standby | Parallel flush |
|---|---|---|---|---|
| The local flush, and `WALWriteLock` | 498 | 478 | 707 | 642 |
| Waiting for the witness after that | | 227 | | 199 |
| `SyncRepLock` | | 8 | | 41 |
| Running or runnable | 137 | 158 | 150 | 170 |
| Waiting for pgbench | 117 | 134 | 178 | 188 |

The limit is the rate with no standby. What remains is about 200 µs per commit: the witness's write starts later than the primary's by a wakeup and a send, and its reply passes through the sender and a second wakeup of the backend.
On the real disk, which both ends share, three runs of 20 s on e73061d gave 0.78 to 0.81 of the limit with 16 clients, and 0.82 to 0.83 with 64. At 40,000 commits/s, the p50 was 1.6 to 2.1 times that without a standby, and the p99 3 to 10 times.

## One client, modelled disks, and the default path

Ratios of commits/s on e73061d, in three alternating runs of only **4 s** per variant, so they are not published figures. The host was noisy, and no run is left out. The default path has the module in
`session_preload_libraries`.

| Disk, clients | Parallel flush: commits/s | Over no standby | Over `pg_receivewal` | Default path over `pg_receivewal` | Steal (%) |
|---|---|---|---|---|---|
| Real, 1 | 1,279/1,428/1,574 | | 1.62/1.34/1.40 | 1.41/1.16/1.16 | 0.2/0/0 |
| Modelled 200 µs, 1 | 1,684/1,561/1,788 | 0.78/0.77/0.80 | 1.59/1.49/1.55 | 1.04/1.05/1.12 | 0/0/0 |
| 200 µs, 16 | 3,138/16,426/17,279 | 0.68/0.84/0.84 | 0.72/1.52/1.54 | 1.26/0.96/1.05 | 16/0.4/0 |
| 200 µs, 64 | 20,434/39,001/45,666 | 1.08/0.85/1.10 | 2.56/1.64/1.55 | 0.94/0.99/1.12 | 26/6.2/3.3 |
| Modelled 800 µs, 1 | 612/826/549 | 0.90/0.92/0.66 | 1.81/1.79/1.52 | 1.17/1.02/1.05 | 0.9/0/0.9 |
| 800 µs, 16 | 5,981/7,527/4,980 | 0.71/0.87/1.13 | 1.32/1.42/1.92 | 0.92/1.06/1.04 | 2.9/0/11 |
| 800 µs, 64 | 23,219/26,583/14,071 | 0.89/0.88/0.65 | 1.59/1.63/1.18 | 0.94/0.89/1.03 | 5.3/0.1/15 |

One client exceeds 1.3 times `pg_receivewal` in every run. A ratio above 1 over no standby is steal time, not a gain. The default path does not exceed `pg_receivewal` with 64 clients on the 800 µs disk, also in the run
without steal time; [the cause](postgresql-commit-wait.md#a-flush-in-two-writes) was found later.

## The sender's wait, the lock and the journal's deadline

A tracer stamped each commit in the backend, the sender and the log host. Commit 6bb3cce1 has it, with all variants, as `journal/parallel-flush-variants.patch`. These are mean microseconds of the
commits around the median, and of the slowest 1%, with 256 clients and 40,000 commits/s offered. The local flush is concurrent with the four steps after it, so a column does not add up.

| Step | Before, modelled 200 µs: median | Slowest 1% | After, real disk: median | Slowest 1% |
|---|---|---|---|---|
| Local flush, and entering the queue | 1,317 | 4,596 | 1,206 | 6,975 |
| Until the sender sends | 379 | 4,437 | 84 | 52 |
| To the log host | 101 | 252 | 48 | 39 |
| Its write, and the wait for the previous one | 636 | 922 | 781 | 3,635 |
| Until the sender has handled the reply | 367 | 2,230 | 98 | 316 |
| Leaving the queue | 42 | **11,672** | 11 | 480 |
| Total | 1,994 | 21,982 | 1,402 | 10,385 |

The columns are from different machines and disks, because the real disk had 16% steal time before. The tail was a convoy on `SyncRepLock` again, and the sender stood in it, so it sent late, so more commits entered the queue.
The lock was mostly free. But a release wakes one sleeper, and no other release wakes any until that process has run, which by the time of a wakeup drains about 25,000 a second. Each commit now sets `LW_FLAG_RELEASE_OK` before it takes the lock, so
every release wakes one. The server sets that flag itself whenever it is in doubt.

One alternating comparison per column, of 4 s per variant (6 s in the open loop), with at most 0.6% steal time. Differences of 3% are within the noise.

| Variant | Real disk, 16 clients: over no standby | 64 clients | Modelled 800 µs, 64 clients | Real disk, 40,000/s: p50 / p99 (ms) |
|---|---|---|---|---|
| No standby | 1 | 1 | 1 | 1.43 / 5.6 |
| Before | 0.80 | 0.88 | | 2.26 / 16.9 |
| Only the sender polls | 0.80 | 0.88 | | |
| Only the flag | | | | 2.56 / 14.8 |
| **Both, and a group's leader polls** | 0.83 | 0.86 | 0.91 | 2.14 / 12.4 |
| The same, traced | 0.83 | 0.87 | | 2.57 / 16.7 |
| Also: no report of a flush while later WAL is unflushed | 0.85 | 0.89 | | |
| Also: every commit polls | 0.85 | 0.86 | | |
| Also: the lane stages only when the write has ended | 0.82 | 0.86 | 0.81 | 2.15 / 12.9 |
| **Also: the lane stages at 92% of the write instead of 70%** | 0.84 | 0.91 | 0.96 | |

On the modelled disk of 200 µs, an earlier comparison had a p99 of 20.5 ms before, 16.7 with a polling sender, and 11.3 with a polling leader and fewer reports too, against 8.2 without a standby.

I expected more from the polling: it cuts the sender's two steps to about 55 µs with 16 clients, but only the half of the commits that outlast their local flush gain from that. It costs about one core. Fewer reports were dropped, because a
commit that is followed by an open transaction's WAL would reach the standbys only after the WAL writer's next flush. A poll in every commit cost another core at 64 clients, and gained nothing there. The deadline is 90% now: at 92%,
`SpaceTest.EvictsTheLogsOfOneLaneBeforeAnAppendWaits` compacted 1.6% more than it allows.

**The published runs on 9ea2762 confirm only part of this.** On the real disk, 16 clients rose from 0.79 to 0.84. With 64 clients the ratio was 0.79 to 0.85, and at 40,000 commits/s the p50 was 2.0 to 2.7 times that without a standby and the p99 2.5 to 11 times. That is
no better than before, and the p50 is worse. Those runs had 1.6 to 5.8% steal time, and were not alternated with the old code. With 64 clients on the 800 µs disk, one run without steal time gave 0.83, against 0.96 above. The cause was
[a regression in the journal](single-writer.md), which also has the later traces.

**What stands in the way** is the two disks. With 16 clients, a commit spends 649 µs on its local flush, and 495 µs in the log host's write and the wait for the previous one; all other steps together take about 110. Both vary, and a commit waits for the
slower. On the real disk they also delay each other, since it serves one write at a time. Here, a second write in flight could help only on the modelled disks, which have no such limit, so I did not build it.

## The independent campaign

[It](parallel-flush-campaign.md) lost no acknowledged commit, and found one wrong result that the ten hazards had missed. A primary that lost the end of a segment, and started without it, filled that segment with its own WAL and **archived it**. That lies below
the fork, so a recovery from the archive ended on the abandoned branch. The model had no archive; it now has one, and the mutant `ARCHIVE_BARRIER`.

A sender now creates a marker file before its first early message. A postmaster that finds the marker after a crash creates the [archive barrier](wal-archive.md), with a lease that does not expire. The controller already removes the barrier of a term's primary, and
only of that. Refusing the option with `archive_mode = on` would have excluded nearly every user.

## The author's tests

1,000 simulator seeds with `--parallel-flush` lost 1,823 unflushed records and wrote back 6,753, with no violation. `postgres_campaign.py -- --parallel-flush` on PostgreSQL 15 had 55 failovers, 18 of them with two witnesses, and no violation.
With the option forced on, 115 existing tests of PostgreSQL passed. One differed, as designed: a commit that waited on a frozen `pg_wal` survives the failover.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

A change reconnects the witnesses to the primary, and needs no new term. The command is refused for a stream with `--patroni`, because Patroni rewinds
a former primary without comparing its WAL. It is also refused until every log host and controller runs 0.4.0. Turn it off before a downgrade.

If the primary cannot send WAL early, commits are as safe and as fast as without the option, and `status` notes that the stream
`does not flush in parallel`. `status --json` has `has_parallel_flush`, and the cause in `parallel_flush_problem`:

| Cause | Remedy |
|---|---|
| `shared_preload_libraries` has no module that supports it | Install the module of this release, and restart the node |
| The layout of the server's WAL buffers is unknown | None; this build of PostgreSQL differs from the community's 15 to 18 |
| Too many WAL senders use it | The limit is four. End the senders of former witnesses, and turn the option off and on |
| The server cannot create a file in `pg_replslot` | Repair its disk, and turn the option off and on |
| The primary is not connected | See the stream's state |
