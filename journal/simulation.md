# Simulation: what a million seeds found

## Problem

Real fault tests run a few hundred faults, one after another. The dangerous cases need several faults
inside one reconfiguration. The simulator runs the production code with tiny segments and caps, at
about 0.14 CPU seconds per seed; `docs/testing.md` describes it.

## The first million

Seeds 1 to 2,000 had passed, and we guessed that little was left. That was wrong. On d6aa7a8, 1,335 of
the 925,000 seeds that finished failed:

| Result | Seeds | Cause |
|---|---|---|
| `no_progress`, `no_failover` | 908 | The product bugs below, and overload by the simulated clients |
| Crash | 311 | The simulator. In the seeds examined, its oracle did not expect a key to be written after its tombstone, which a repeated `stream create` does |
| Hang | 81 | The simulator. In the seed examined, a command's messages triggered further commands, without bound |
| `last_replica_broken` | 34 | The product |
| `lost_commit` | 1 | The simulator rolled back the primary's and the witness's disks together, because it skipped a stream whose deletion was pending when it decided that the first damage was repaired |

We read about 40 of the traces, so the causes are those of samples.

### Product bugs

All but the last have one root: a slot's state said that a replica could take over, while the log that
it needed was not on the witness. The witness has no data pages, so that can make a stream
unrecoverable after a single lost disk.

| Schedule | Fix |
|---|---|
| An old primary returns with an empty disk and gets an active slot at LSN 0. With one replica, every new witness must start there, and none has the space | A node that no slot has pinned must be able to catch up, or it resyncs |
| The only active slot is still being backfilled. Commits continue, and the primary, which is the backfill's source, is lost | Only a slot whose remaining log is stored permits acknowledgements, or lets another slot break |
| No slot is active, so the new witness starts at the end of the log. Activation then acknowledges records that no witness ever held | It starts at `commit_lsn` at the latest |
| A replica does not answer and no member knows its slot, so it is pinned at the end of the log, and the witness releases what it needs | It is pinned at the start of the sealed witness's log |
| `replica remove` accepts a substitute that breaks milliseconds later | The substitute must be connected and within half the cap, as for the witness. A narrower race remained; see [replica-removal.md](replica-removal.md) |
| A new primary answers `Synchronize` and crashes before its "log is intact" mark is durable. If the witness is lost too, an empty stream needs `--allow-data-loss` | The mark is flushed before the answer |

### Overload

With a 1 KiB window and a slow disk, the simulated clients offered more than the stream could commit.
The log advanced, but every write waited longer than the commit timeout, so no client saw a success.
A fixed pause after a timeout was shorter than the backlog. The clients then doubled their pause until a
write succeeded, which [the progress check](#the-progress-check) later replaced. `walkv` itself sheds no load, so real clients must back off too.

## The second million

On e82993d, 33 of 1,551,000 seeds failed. None broke a check of the clients' history, but most left a
stream that no node could take over.

| Schedule | Fix |
|---|---|
| A process crashes between renaming its checkpoint and syncing the directory. The next one releases log on the strength of that checkpoint, and a power loss restores the old one | Recovery syncs the directory |
| A write or a sync fails, and a later recovery reads the batch from the cache. Its own sync succeeds without writing, as Linux's does after a failed one | Recovery writes those batches again |
| No host has space for a replica's backlog, so the replica was made to resync | Its slot stays; see [reconfiguration.md](reconfiguration.md) |
| A silent replica's slot is unknown, and the sealed witness holds no log | It is pinned at the oldest log that the sealed members hold |
| The first round's fix waited for damaged *uncommitted* log, which a backfill never repairs | Only committed log counts |

## The fourth run

On 853c8e0, 3 of 1,227,000 seeds failed, all with `no_progress`. In two, the log advanced under overload
and no client saw a success. In 1027836 a promoted node released its log before the first
slot report of its term, the witness failed, and the old primary had to resync. The new primary's disk
was rolled back before that finished. A promoted node now keeps its log until that report. No million
was run after this fix.

## The progress check

The backoff was the wrong fix. It made the load disappear, so a stall that clears only without load
could pass, and it was random, so overload still failed 2 seeds. The check had mixed two questions:
whether the stream commits, and whether a reply beats the timeout. Now the clients never back off. A
write sent after the faults must be applied by the primary under the full load. Only then, and only
after 30 s without an acknowledgement, may the load stop; an acknowledgement is still required within
the same 120 s. We rejected "`commit_lsn` advances" as the first condition, because an activation or an
old backlog satisfies it.

We added the new check to 853c8e0 and kept that commit's backoff, so that its seeds replay:

| Seed | Cause | Old check | New check |
|---|---|---|---|
| 1602113, 2926688 | Overload | Fail | Pass |
| 1027836 | The product bug above | Fail | Fail: no new write committed under load |

The mutation `commit_under_load` lets reads starve writes. On 853c8e0 it failed 7 of seeds 1 to 20 with
the backoff and the old check, and 17 with the new check and no backoff. `commit_reply` drops every
reply, which only the second condition can detect.

## The fifth run

On c2c24f7, with the new progress check, 1 of 1,188,000 seeds failed, and none through overload. Seed 530221
reported only `no_progress`, but **the product had deleted the last intact copy of acknowledged log**:

1. The only replica is down, the witness is paused, and the primary's log and checkpoint are damaged.
2. A `move` seals only the primary. The new witness cannot copy the replica's backlog from it, so the
   attempt marks the slot `resyncing`, and starts at `commit_lsn`.
3. With nothing to backfill, the controller releases the old witness, which is back by then and deletes its log.
4. The primary restarts and cannot load its checkpoint. The replica has no source for a resync.

The wrong assumption was that `log_not_retained` from every source means that the log is gone. The sources
are only the nodes that answered. Since a7b0e3e, the slots stay active if a witness that did not answer may
hold that log, so the new witness backfills from it, and the old one is kept until then. The cost is that commits wait for
that witness or a forced resync.

## The sixth run

On a7b0e3e, seed 530221 passes, and 2 of 1,135,000 new seeds failed. Neither lost data or reached the changed
code. The first is fixed: `take_over` now keeps the further of two active positions. The second was [fixed later](#six-progress-failures).

| Seed | Check | Schedule | Cost |
|---|---|---|---|
| 12602701, which also fails on c2c24f7 | `last_replica_broken` | A witness recovers an old slot position from a damaged journal, and is synchronized again in place. `SlotTable::take_over` prefers that position to the transferred one. The replica advances it, but the witness crashes 0.35 s later, before it has saved that. After the restart, the backfill finds no source, and breaks the slot before the replica reconnects | A current replica resyncs, and none can be promoted meanwhile |
| 12230797 | `no_failover` | After a switchover, the old primary, which is the only replica, crashes, and the log host is lost. The new primary releases log that the new witness has not yet backfilled. The only other possible source is the lost host, which times out | Commits wait for that host, up to `--backfill-timeout` (1 h). They resumed when the simulator replaced the machine, after 120 s |

## The seventh run

On 175d4e4, 4 of 1,020,500 new seeds failed. **Seed 22531121 (`diverged_log`) is a safety defect of the product, which that commit
does not fix: a witness sent a replica bytes that were never committed.**

1. The primary of term 2 stops after it has sent [55575, 57036), which the witness never acknowledges.
2. Term 3 starts at 55575, and commits other bytes in that range.
3. In term 4, a bit flip corrupts one batch of the witness's journal, and the host restarts. Recovery stops the log at the lost
   mutation, at 57036, which is the end of term 2's bytes. We infer that the batch held their truncation.
4. The witness reports `is_log_intact=false`, but also term 4. It is synchronized in place, keeps its log, and copies only from 57036.
5. A replica reads from 55575, and receives 1,461 bytes that differ from the committed ones.

The wrong assumption is that a prefix of a log's mutations is a prefix of the current log. That fails if a truncation is
lost while the later term survives. The primary's copy was correct.

| Seed | Check | Schedule |
|---|---|---|
| 20514495, 23013170 | `no_failover` | One of two log hosts is lost, and the other is draining, so no host can take the stream. The `drain` key was written after the simulator had cancelled its commands and deleted those keys. The refusal is correct, and the simulator's cleanup is incomplete |
| 21305549 | `no_progress` | One replica has been removed, and the other is resyncing, when the primary's disk is emptied. No member then has a complete copy, so the stream cannot recover. Why the simulator allowed that fault was not examined |

## The eighth run

After a short recovery, the witness now cuts its head at the first timeline start from the head's own commit
mark (442746e). Seed 22531121 passes, and `LostTruncationTest` fails without the change. A review then reproduced a second
case: after an override, a term starts below the commit mark, which then proves nothing. The stream's metadata now
records the discarded range, and a mark within it counts only up to that range's start.
The cut can also remove acknowledged log from a witness that is
not intact, so `--allow-data-loss` may recover less from it. A review also suspects a former head that only fetched
log: it has no commit mark, so it is not cut. Tests confirmed both, and each run now
[records its history](recovery.md#a-lost-truncation) instead.

On 442746e, 2 of 866,000 new seeds failed. Neither had a short recovery. The next section corrects these first readings.

| Seed | Check | Schedule |
|---|---|---|
| 31127013 | `no_progress` | An operator removes one of two replicas while the other is down, and the primary's machine is lost. The other replica returns below its slot, apparently on an old disk, so no complete copy remains |
| 31210066 | `no_failover` | A restarted log host has too little space for the log that it must copy, and the stream stays fenced. Why no other host took it was not traced |

## Six progress failures

Six seeds of the last three runs had been left with a guess at their cause. Four were defects of the product, and **two of those
lost acknowledged data after the loss of one disk**. Our guesses for these two, a fault that the simulator should not have allowed and an old
disk, were wrong: neither run had any earlier damage.

Three have one root. If the witness is lost before the primary has a slot report of its term, and a replica does not answer, no member knows
that replica's position. Its new slot is `resyncing`, although the replica is intact. Two rules took that state to mean that it holds nothing.

| Seed | Cause | Fix |
|---|---|---|
| 21305549, 31127013 | `replica remove` accepted such a replica without a substitute. The other replica was really behind, and the primary's disk was lost next | Only a broken slot needs no substitute; see [replica-removal.md](replica-removal.md) |
| 12230797 | The primary kept log for such a slot only up to half of its space, which a full file system had reduced. It released that log before the backfill | While no slot is active, a primary keeps all log of resyncing slots. Commits wait in that state, so that log is bounded |
| 31210066 | The only remaining host had no space for the primaries' uncommitted log, and could free none while its streams were fenced | That log is dropped; see [reconfiguration.md](reconfiguration.md) |
| 20514495, 23013170 | The simulator. A killed `drain` command's write was applied 1 ms and 2.7 s after the cleanup | The cleanup runs again after the longest delay of a registry request. No check changed |

We applied the fixes to each seed's own commit. Every trace is identical up to the changed decision, and then passes.

The last attempt's rule for uncommitted log runs rarely, so we also forced it in every reconfiguration that keeps the primary: seeds 1 to 20,000
passed on 442746e with the fixes.

## The ninth run

| Commit | Seeds | Count | Failed |
|---|---|---|---|
| dfd26b9 | 24 ranges that start at 40,000,000, 40,100,000 and so on | 1,059,500 | 0 |
| c8cc594 | 12 ranges from 43,000,000, spaced alike | 250,000 | 0 |

c8cc594 adds changes to backfill and to the primary's admission of writes, which only the second row covers. The four runs before
failed 1 to 4 seeds each, so one clean million does not show that no such defect is left.

## Two witnesses

All runs used `--two-witnesses`. **No million has passed on one commit.**

| Commit | Seeds | Count | Failed |
|---|---|---|---|
| 9fe508a | From 1, in batches that a time limit could cut short | At most 128,000 | 6 |
| 9fe508a with drafts of the next table's first five fixes | 1 to 384,000, except 84,001 to 96,000, whose batch timed out | 372,000 | 3 |
| 7c0ee50 | 64 ranges that start at 1, 100,001 and so on | 1,098,000 | 2 |
| 49a336d | Not recorded | 140,000 | 0 |
| 4161a15 | Not recorded | 945,100 | 5 |
| 8a9cc38 | Not recorded | At least 912,150 | 3 |
| 7bb0925 | 100,000,001 to 100,768,000, the finished part of a planned million | 768,000 | 6 |
| 610e209 | 200,000,001 to 200,060,000 | 60,000 | 0 |
| e12883a | 1 to 6,000 | 6,000 | 0 |
| 4fa5147 and 09f7381, which have the same C++ | 110,000,001 to 110,520,000 | 520,000 | 1 |

The drafts answered an earlier run whose list of failures was lost. We found seeds for some of them again.

| Seeds | Cause | Fix |
|---|---|---|
| 63379, 89074 | A node held a later revision than the recovered record, so every attempt suspected another rollback | The recovery skips revisions |
| 7018 | A report of the rollback outlasted the recovery | A host reads its report every 10 s, and withdraws it |
| 72595, 79289 | `promote --trust-disk` found no host with space for the backlog | It defers the backlog, as a failover does |
| 81998 | A witness whose log started above its `commit_lsn` was sealed as damaged | Log below its start does not count. The seed passes with only this change |
| Not found again | Both witnesses had skipped, so no replica appeared promotable; a lost count or drop was overtaken; a lost joining witness conflicted with the recovered one | See 64058cc and 7c0ee50. Each has a test that fails without it |
| 139458, 204604 | **A wrong answer.** A deposed primary adopted a history that had pruned its term, took "not comparable" for a divergence at 0, and told clients that committed writes were not executed. It does not depend on two witnesses | It resyncs, and reports an unknown outcome |
| 350393 | The only free host had promised a claim that a rollback lost, and refused to join for ever | A change that stays refused takes a new term |
| 4302070 | A delayed `replica remove` was applied to a restored record that lacked the substitute, and left no replica | It requires the configuration that was checked |
| 1119909 | **Two primaries and lost commits.** The restored registry had one of two hosts drained. The other and the primary, which alone knew the lost terms, were down, and the controller rightly waited. The simulated operator then canceled the drain, which gave half of the votes to the host that knew nothing | None in the product. It is the documented limit of the detection, which now names this case. The simulator changes no drain until the recovery. A poll before the cancellation would not be enough, because a new host gets a vote too |

The last two changes came after the third run. The next table has the failures of the later runs. The seed numbers of
the five on 4161a15 are lost; four commits fixed them.

| Run and seeds | Cause | Fix |
|---|---|---|
| 4161a15 | A resynced replica's slot became active at the snapshot while its durable log still ended below it | 56df54b: the log's reset is durable first |
| 4161a15 | A term dropped uncommitted log that a silent witness had acknowledged. No commit was lost | fd4295a: every listed witness must answer |
| 4161a15 | A lost edit ended the preparation of a replica's removal, and the substitute broke. The delayed removal then changed the restored record, and the recovery kept that version | 68d5258: the owner decides between two versions of a revision |
| 4161a15 | A host lost its disk between its copy and a delayed edit, and was counted. The loss of the primary's disk then needed `--allow-data-loss` | 8a9cc38: it stays `joining` until it serves |
| 8a9cc38: 54303805 | **Lost commits**, with the simulator's history limit of 2 terms. Pruning made the only replica resync, and the primary then returned on an old disk | 6ce3006: the history stays while no slot is active |
| 8a9cc38: 53600284 | A change of witnesses from before a rollback replaced the recovered record in the controller's cache, and every later poll failed | 8f12915: the cache keeps the recovered record |
| 8a9cc38: 67001173 | Paced reads never let a new mirror backfill near the cap, so it was removed as slow and added again about 80 times. Nothing was lost | 610e209 spaces such additions, so that previous witnesses are released, which was the failed check. The mirror was also too slow for its window, as in 110431563. For the backfill, see [the fix](bug-paced-copy-stalls-replicas.md) |
| 7bb0925: 100365743 | **Lost commits.** A mirror alone committed a record of 44 KiB under a cap of 32 KiB. The lagging owner activated a second replica and permitted the removal of the first. That revision left only a broken slot in the mirror's copy, so the mirror kept just one cap of log, and released the record's start. The primary then returned on an old disk | ac84138: with `require_replica`, a mirror keeps all log above the owner's last reported `commit_lsn`, and throttles at the cap instead |
| 7bb0925: 100142850, 100694682 | The case of 68d5258 without a recovery. The delayed removal gave the restored record the mark of the lost edit, so the hosts withdrew their reports. The controller's next edit removed the last active slot | edaf47d: a host that sees two configurations with one mark reports the rollback until a recovery |
| 7bb0925: 100294583, 100636062 | No free host could keep up with the writes. Each removal ended the running addition, which therefore never raised the backoff. A change was always running, so the previous witnesses were never released | 610e209: an interrupted addition counts too. The unit test has at most 6 additions in 40 s, against 21 |
| 7bb0925: 100480323 | Without `require_replica`, a mirror released the log of slots that a distant owner held back. The controller took that gap for repeated skips and removed the faster witness. Commits then waited up to a minute for the owner | e12883a: that gap neither marks a mirror as slow nor blocks the owner's removal |
| 09f7381: 110431563 | Every added mirror fell behind the owner and was removed as slow, so the stream kept one witness. Commits continued, and nothing was lost | The check was wrong; see [below](#a-mirror-that-cannot-keep-up) |

Each fix after 7bb0925 has a unit test that fails without it, and these seeds pass on e12883a. No check of the simulator
changed. No check on separate machines followed these four fixes.

For the delayed edit we also considered keeping every report until a recovery. That misses an edit that arrives before
the first report, and would require a recovery after the right data had been restored. Two cases stay open. We found
them by reading the code, and no seed has shown them:

- A host keeps the first version's hash in memory. If every host that saw it restarts before the delayed edit, or if a
  further edit precedes the report, the rollback stays unnoticed.
- A delayed edit of the witnesses skips 1,000 revisions, so it overtakes lost edits of the replicas and undoes them.

Either can leave a stream without an active replica. Commits then wait for a resync.

### A mirror that cannot keep up

In 110431563, every free host was 28 to 32 ms from the primary, and the window was 1 KiB. A mirror could therefore take at most
37 KB/s, and the stream wrote 62 KB/s. Removing such a mirror as slow is the documented behavior. Each addition satisfied the check
for a second, so it failed only if the additions of three streams never coincided.

Under load, the check now exempts a stream from its witness count if that bound is below its rate over 60 s, and no other host is in
the primary's zone, but only once it has had all of its witnesses under that load. So only the coincidence is waived. After the load, every stream must still have its witnesses. With only this change, the seed passes on ac2646d.

## Mutations

Two of the 19 mutations passed 6,000 seeds at first: the witness's incarnation check and the watermark.
The primary refuses a witness whose log is shorter than its acknowledgements, so each needs a second
fault to lose data. The checks `stale_witness_serves` and `forgotten_acknowledgement` now catch the
witness itself.

`witness_history_truncation` took 3,000 to 4,000 default seeds, and after later changes of the schedules passed about 8,000. It now has a mode of
its own, with one zone, one witness and slow disks.

## The third run

On 5a7b7d5, 3 of 609,000 seeds failed. One was the product: a replica finished its resync between its
status reply and the seal of a planned move, and the new witness did not keep its log. The slot now
keeps its sealed position. In another, the simulated operator drew the same wrong `promote` twelve
times, and now alternates. In the third the overloaded clients never drew their backoff.

All 19 are detected. The seeds change with the code, and these come from three commits:

| Mutation | Seed | Check |
|---|---|---|
| `witness_fsync` | 1 | `commit_not_durable` |
| `primary_fsync` | 1 | `commit_not_durable` |
| `directory_fsync` | 1 | `commit_not_durable` |
| `commit_waits_for_primary` | 31 | `commit_not_durable` |
| `commit_waits_for_witness` | 1 | `commit_without_witness` |
| `witness_fence` | 78 | `lost_commit` |
| `fence_at_reconnect` | 2826 | `lost_commit` |
| `seal_incarnation_check` | 1125 | `unfenced_acknowledgement` |
| `committed_only_forwarding` | 1 | `forwarded_uncommitted` |
| `database_history_truncation` | 1 | `no_catch_up` |
| `witness_history_truncation` | 3001 | `no_catch_up` |
| `activation_compare_and_swap` | 1234 | `no_convergence` |
| `read_floor` | 20 | `backward_read` |
| `term_confirmation` | 19 | `stale_read` |
| `last_replica_retention` | 3 | `last_replica_broken` |
| `read_checksum` | 137 | `diverged_log` |
| `recovery_checksum` | 782 | `last_replica_broken` |
| `witness_incarnation_check` | 1 | `stale_witness_serves` |
| `watermark` | 95 | `forgotten_acknowledgement` |

After the clients' backoff was removed, seeds 1 to 10,000 passed, and all 22 mutations were detected on
939a7d1. The new ones are `prepared_removal` (seed 919, `last_replica_removed`), and
`commit_under_load` and `commit_reply` (seed 1, `no_progress`).

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

A seed draws up to 3 zones, 7 log hosts and 3 streams, with tiny segments and caps, so that compaction, throttling and
resync occur within seconds. Process, network, disk, registry and operator faults overlap for 3 to 14 simulated seconds,
often right after a step of a reconfiguration, an add or a removal, or while one witness lags. Data is damaged on one
node at a time, because the promises cover one machine. A power loss keeps or drops each unsynced sector, so only the
simulator checks flushes.

The history checker judges what clients saw, and monitors check every frame and
change of the registry. At each activation and drop and at 1% of the replies, the disks of the primary and of a listed
witness must hold the commit without their unsynced writes. After the faults, every stream must commit, regain its
witnesses and converge. The operator uses `--allow-data-loss` only if a member is lost and `--trust-disk` is refused for a write that the
simulated disk has really torn, and every commit must survive that too. A stream that writes more than one window per round trip to any free host
must gain its second witness under the load, but need keep it only afterwards.

| Mode | Adds |
|---|---|
| `--postgres` | The databases are a model of the PostgreSQL server |
| `--postgres --parallel-flush` | The primary sends WAL before its flush, its backends crash, and it loses unflushed WAL |
| `--object-store` | An object store that is slow, down or throttles, loses replies, damages downloads, and loses or damages objects |
| `--failure-domains` | Each zone has three failure domains, which are evacuated or destroyed. Not with `--postgres` |
| `--fleet N` | N modelled PostgreSQL clusters, for timing. `--evacuate CONCURRENCY` evacuates their zone |
| `--returning-witnesses` | Witnesses that were lost with the primary return after the override, and must keep the dropped log |

No mode may orphan log without an override. In every mode, a failing seed is a bug.

### Not simulated

The simulator omits TLS, the real event loops, the etcd client, clock skew, data races and hanging disks. It
rolls the registry back without a new cluster ID only where that can be detected, and until a
host reports it, omits the drains and cancellations that could hide it. Unit tests can use its environment too: see `tests/environment/world.h`.

The mutation of a pruned history runs with `--short-history`, since only about one other seed in
20,000 reaches that case. That of a witness's truncation runs with `--reuse-hosts` for the same reason.
