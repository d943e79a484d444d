# Independent check of the promises, for walkv

The product's checker and its tests were written together with the product. This check was written afterwards, by a
model that had written none of them, from the documents and with redis-py as the client. Five more such models repeated
and extended it; a check is named by its commit. [postgresql-verification.md](postgresql-verification.md) covers
PostgreSQL, and [test-changes.md](test-changes.md) the reviews of changed tests.

## Method

`tests/integration/test_promises.py` starts a lab with two streams and a 4 MiB cap. Every database node,
whatever its role, has three writers and two readers. A transaction increments a counter, returns the
previous transaction's row and inserts its own, with a payload of 100 B to 1 MB. A read returns the
counter, the last row and the key count atomically. The record holds each send and reply time, the
polled registry record, and the intervals in which a node was certainly unreachable.

There are 35 kinds of fault. The primary, the log host and a replica each crash, reboot, lose the disk,
return on an old disk, pause, or are cut off in one or both directions. The others are switchover, move,
drain, resync, a replica past its cap, a cut commit link, an isolated region, a reboot of both members,
the loss of a primary ahead of its replicas, a fault during a promotion, 30 steps of overlapping
outages, and etcd's loss of quorum, of a member, or of its newest writes.

The check of a7b0e3e followed rollback detection, removal and resync at the witness, etcd compaction and the new
catch-up reads, and added 31 kinds. That of 676e3fe compared the documents with the faults, and added five kinds for
promises that only unit tests or tests without load had reached. With those for the three findings on stalls and
damaged journals, there are 82.

`damage_host_journal` changes bytes of the segments, or of one or both manifests, of a running, killed or
stopped log host that holds a backlog for every replica. The replicas must catch up without a resync. The
host then crashes, so that recovery reads the journal, and the primary is lost.

### Promises and their evidence

| Promise | Evidence |
|---|---|
| No acknowledged commit is lost with one machine | `lost_commit`; at the end all nodes equal the primary |
| Transactions are atomic; `READONLY` and `LOADING` mean not executed | `partial_transaction`, `refused_write_applied`, `unknown_row` |
| Promotion takes all log of the log host | Manual: in 6 promotions under load, the new term started exactly at the witness's `flush_lsn` |
| Older terms are refused | `stale_term_commit`, `reordered_commit` |
| Replicas show one history, nothing uncommitted, and never go backward | `diverged_history`, `backward_read` |
| A read on the primary is linearizable | `stale_primary_read` |
| No commit without the log host | `commit_without_log_host` |
| No gap; a replica past its cap breaks and resyncs | `gap`; the fault waits for `broken`, then for `active` |
| Disk use stays within the capacity | `du` after each fault. A weak check: the load rarely fills a host |
| Failures are repaired without an operator | After each fault every stream commits and every replica catches up. Most faults end within 3 s, so `test_failover.py` is the evidence for nodes that stay away |
| With every database disk lost, nothing is served | Manual: all three nodes answered `LOADING` |
| Runbook: etcd restore, member replacement, removal of a host | `test_registry_recovery.py`; manually with TLS and `etcdctl`, and with a stream that was deleted and created again after the snapshot |
| An old copy of the primary; each file deleted; two moves, then the old hosts lost; a truncated primary; flipped bits | Already in `test_disks.py` |
| Witness-only commits, a frozen primary, 20 missed promotions, the override flags | Already in `test_promotion.py` |

These promises have faults of their own:

| Promise | Faults | Evidence beyond the history |
|---|---|---|
| A restored etcd loses no commit | Restores with the old or a new token: under load, with only the old members running, and behind isolated nodes | A failover follows the recovery |
| Nothing else is taken for a rollback | Members that lag, restart or are replaced; compaction behind paused nodes; the controllers' compaction; the quota alarm; no controller | `false_rollback`, and a failover with the failed machine kept away |
| Promotion takes all log of the log host | The primary is wiped, also with every replica away | `short_promotion`: the term starts at the witness's `flush_lsn` or later |
| The last usable replica stays | Racing `replica remove` and `resync`; a silent substitute; an abandoned removal; a stall at the cap | `last_replica_removed`, `last_replica_broken`, `cap_exceeded`; the other stream commits |
| A replica within its cap catches up | Every replica is away for at least 6 s and 32 MiB of the host's log, with a host fault or a move, and a crash or promotion during the catch-up | `resync_within_cap` |
| One damaged or full disk loses nothing | A damaged backlog on the primary; a full tmpfs under a host, a replica or a primary | Commits resume |
| A node whose writes hang is replaced | `freeze_disk`: `fsfreeze` on a loop device under a primary or a log host | A new term while the disk is frozen, and `late_failover` |
| A replica that starts after a rollback of etcd does not go backward | `restore_with_restarted_replica`, on an old and an empty disk | `backward_read` |
| A primary accepts no writes while no slot is active | `deactivate_all_slots`: three new terms in that state | `commit_without_replica` |

### Not checked

No run checks the flushes, because killing a process keeps its unsynced writes. Neither does one check I/O errors,
backlogs above about 200 MB, restores of etcd's files, latency, or the client library other than through `walkv`. Only
one had more than two streams. Access control, renewal and revocation have only their own tests, without random faults.
The first check also left out full file systems and throttling. The simulator, the other integration tests and the
benchmarks cover those.

## Findings

The first check's random faults found nothing. Its findings came from the runbook and from reading.

### A restored etcd

- **A restored etcd revived the old primary.** Snapshot in term 1, failover to term 2, restore, and the
  old primary and its wiped log host restart: a controller activated a second term 2, without the
  later commit. With the old host intact, controllers claimed terms without end. The runbook's only
  remedy was to copy the data to a new stream.
- **A controller that was cut off during a restore never failed over again.** Found on 1f8de4c, fixed in
  c2c24f7; see [etcd-client.md](etcd-client.md#silent-watches).

| Option | Outcome |
|---|---|
| Detect a restore by etcd's cluster ID | Not built: we expect the same members and token to give the same ID |
| Refuse a record that is older than a node's term | Kept. The first version stopped waiting for replicas after 100 ms, and a unit test with slow replicas still forked. An attempt now waits for them if both members have restarted |
| Wait for every node before each failover | Not built: one dead replica would block or delay every failover |
| Rebuild the records from the nodes | Kept, as `registry recover`. A term commits nothing until its witness has stored the configuration, so the newest stored one is the active one |

The refusal alone was not enough: if controllers ran before the recovery, and every node that knew the
newer term was unreachable or slow, the old primary was still activated.
[registry-rollback.md](registry-rollback.md) describes the detection that followed. The simulator and
the Spin model do not roll the registry back.

### A primary with a full disk

- **A primary with a full file system waits, with no failover and no alert.** It was not fixed at first. Freeing space
  and `promote` both end it without loss, and the runbook now says so.

The fault was weakened to match, and later made strict again: a failover without an operator, while the disk stays full.
That fails on b72e7c5. The primary kept sending keepalives, so neither its log host nor a controller suspected it.

| Option | Outcome |
|---|---|
| Stop the node, as after an I/O error | Not built. If every disk is full, all nodes stop, reads end too, and each needs a restart |
| Report `unusable_reason` | Not built. Controllers do not probe a primary that its witness hears, and an unusable node's log is no source for a promotion |
| The witness infers a stall from `commit_lsn` | Not built. A primary whose log is full appends nothing, which looks like an idle stream |
| Controllers probe every primary | Not built: one poll per stream instead of one per host |
| The primary reports the cause in its appends | Kept. It costs one byte per append, and gives the alert a metric on a server that is already scraped |

A failed checkpoint alone causes no failover, because commits continue until the log is full. A replica's
full disk shows only after a write has failed, so it can be promoted before that; it then stalls, and is
refused from then on. `fill_database_disks` permits one such failover per replica.

### The lag past the cap

- **The lag can exceed the cap**, after a lowered cap or a new term. The first was inferred from the code.
  In the second, a new term added 3.2 MB to a stream that had stalled at a cap of 2 MiB. Both are bounded,
  and `docs/retention.md` now has them.

This assertion too was weakened, and is back unchanged, within the term in which the cap is lowered, and now also across
two more terms. It fails on b72e7c5. The finding had called the excess bounded, but the bound was per term: each new
term committed what waited, and the primary then accepted `max_uncommitted_bytes` again.

| Option | Outcome |
|---|---|
| Withhold acknowledgements past the cap | Not built. A new term commits the log anyway |
| Write the local log only up to `limit_lsn` | Not built. Every move would abandon the writes beyond the window |
| Accept writes only up to `limit_lsn` | Not built. It ties admission to the window, which can be 64 KiB, also far from the cap |
| Accept writes only below `cap_lsn`, from each acknowledgement | Kept |

### Commits while the replicas are away

The first version required 20 commits whatever the lag, although `docs/guarantees.md` already said that
commits wait at the cap. Its failed run had 5 MB of headroom, which the throttle grants in about 2 s. The
second version accepted a stall anywhere above 3/4 of the cap. Now the stream must make the 20 commits, or
a replica must have less headroom than one record. `stall_at_cap` asserts the same at every stall, also
with a cap of 16 MiB, where 3/4 of the cap and the cap are several records apart.

### Damaged log

- **The last intact copy of a backlog was deleted.** The simulator found this, with seed 530221.
  `damage_backlog_on_primary` reproduces it with real processes on c2c24f7, and passes on a7b0e3e.

On 442746e, a review of `StreamLog::drop_unproven_tails` used temporary unit tests with native streams.

| Case | Result |
|---|---|
| A term starts below the run's commit mark, as after an override that loses commits, and its truncation is damaged | **Not fixed**, reproduced. The search skips that timeline, and `ReadLog` serves the abandoned bytes under the new history |
| Another stream makes the journal short, and the commit mark has not passed the term's start | Reproduced: 5,000 acknowledged, undamaged bytes are discarded. Such a witness already could not fix the end of the log, but `--allow-data-loss` and backfill now find less there |
| An archive run that was a head, but only ever fetched | It has no commit mark and is skipped. By reading; not reproduced |
| A second crash during the recovery, after 0 to 29 disk mutations | The abandoned tail did not return |

### Commands and documents

- **A retried `stream create` undid a `stream delete`.** A change to the simulator had avoided this
  schedule. The command now fails.
- **Overload was undocumented.** In simulator seed 215 with a fixed client pause, `commit_lsn` advanced
  for 120 s while no write succeeded. `docs/guarantees.md` now says that clients must back off.
- The runbook's removal of a host left its `drain` and `shutdown` keys behind.

### The last four product commits before 175d4e4

This review was by reading. It found no way to lose a commit.

| Commit | Result |
|---|---|
| 23240db, I/O budget | Changes only when reads start. It also lowered a unit test's minimum ratio by 0.01; that test passes on 175d4e4 with the old limit |
| a7b0e3e, `skip_missing_log` | Releases less log. **Stalls longer:** if the primary's backlog is damaged and the old witness never returns, commits wait for `backfill_timeout` (1 h) or `resync --force`. Before, the replica resynced at once. `docs/retention.md` has this wait |
| f68f662, `take_over` | A replica that returns on an old disk during a reconfiguration lowers its slot, and the new term raises it again. The witness can then release log that the replica needs, which costs a resync. The same disk would cost that just after the reconfiguration. Not reproduced |
| 175d4e4, `LogCopy` | Repeating a range for longer than the stall timeout now fails the attempt. The next attempt starts with a new maximum |

## Runs

The machine had 32 cores. No run that reached the history check had a violation.

| Commit | Load average | Runs (TLS, io_uring) | Faults | Terms | Commits | Refused | Unknown | Primary reads | Other reads |
|---|---|---|---|---|---|---|---|---|---|
| 853c8e0, seeds 101 to 120 | Near 100 | 20 | 240, each kind at least 4 times | 245 | 871,989 | 587,206 | 21,653 | 95,413 | 452,690 |
| c2c24f7 | 50 to 95 | 31 (8, 4) | 272 | 530 | 1,250,485 | 1,145,448 | 122,711 | 196,412 | 932,879 |
| a7b0e3e | 50 to 95 | 15 (5, 4) | 138, all 66 kinds | 240 | 739,370 | 622,409 | 53,890 | 108,535 | 502,689 |
| 175d4e4, seeds 9100 to 9702 | Up to 120 | 22 (8, 3) | 170, 61 of the 66 kinds | 314 | 966,767 | 800,101 | 67,053 | 137,866 | 671,959 |
| 442746e, 15 seeds from 12100 to 12401 | Up to 100 | 17, without TLS | 94, 39 of the 66 kinds | 139 | 318,907 | 306,638 | 24,144 | 53,260 | 247,393 |
| With the strict faults, by the author of the two fixes; 32 minutes | Up to 250 | 16 | 66 | 173 | 451,990 | 391,929 | 29,162 | 73,322 | 338,438 |
| 676e3fe, seeds 21001 to 21403; 32 minutes | Up to 180 | 14 (9, 4) | 237, all 82 kinds | 486 | 1,177,078 | 1,207,901 | 138,563 | 223,118 | 1,040,736 |
| e345f0e, after the [last four fixes](design-review.md#review-of-the-four-fixes); seeds 31001 to 31401; 13 minutes | Up to 115 | 7 (5, 1) | 130, all 82 kinds | 245 | 792,408 | 668,173 | 67,293 | 111,787 | 558,380 |

The runs of 676e3fe by group, where io_uring ran on the log hosts:

| Group | Runs (TLS, io_uring) | Faults | Terms | Commits | Refused | Unknown | Primary reads | Other reads | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `random_faults` | 3 (2, 1) | 105 | 102 | 293,010 | 282,340 | 7,824 | 45,408 | 217,297 | 0 |
| `registry_faults` | 3 (2, 1) | 39 | 97 | 289,032 | 286,149 | 22,297 | 45,409 | 215,583 | 0 |
| `slot_faults` | 3 (2, 1) | 54 | 149 | 333,420 | 299,426 | 80,839 | 67,713 | 300,057 | 0 |
| `journal_faults` | 2 (1, 0) | 18 | 72 | 115,279 | 143,663 | 21,981 | 29,467 | 143,044 | 0 |
| `disk_faults` | 3 (2, 1) | 21 | 66 | 146,337 | 196,323 | 5,622 | 35,121 | 164,755 | 0 |

Further runs on 853c8e0:

| Run | Size | Violations |
|---|---|---|
| 40 primaries and 80 replicas on one log host, at a low rate: host crash, all primaries wiped, the new host wiped | 160 terms, 4,813 commits, 16,268 reads | 0 |
| The manual checks, `test_registry_recovery.py`, `test_disks.py`, `test_promotion.py` | 68 cases | 0 |

Runs on earlier commits, with 408 faults and 36 rounds of overlapping outages, also found none.

### What the runs reached

- **Promotions** started exactly at the witness's `flush_lsn`: all 62 that were compared on c2c24f7 and a7b0e3e, all 36
  on 175d4e4, all 11 on e345f0e, and 32 of 33 on 676e3fe. In the other, the status was read after the failover; the log
  host's log shows the same equality.
- **Backlogs.** On c2c24f7 and a7b0e3e, the host had compacted by the end of 34 of 49. In a build with a counter, the
  catch-up faults made the journal change to asynchronous writes, which the simulator had not.
- **Damage.** On 442746e, 14 faults restored an old disk, 17 wiped one and 5 damaged the primary's backlog. None damaged
  a witness's journal, so those runs do not target that commit. With the strict faults, all 9 kinds of journal damage
  ran, and the host's metrics showed the damage in each of the 13 faults. On 676e3fe they showed it in 15 of 18. The
  other three were sparse, and presumably changed no byte that was read.
- **Stalls.** With the strict faults, each full primary disk caused one failover, and so did three full disks. In 3,000
  simulator seeds without a failure, 73 activated a term for `primary_stalled`. With only the default `stall_timeout`,
  none had.
- **A miss.** The runs on 175d4e4 did not find the defect of simulator seed 22531121, which that commit has; see
  [simulation.md](simulation.md).

### Runs that failed

Six runs on c2c24f7 ended early: one with the deleted backlog, and five because the new faults were wrong. The author of
the faults corrected them, and [test-changes.md](test-changes.md#the-promise-check) has the review.

| First version | Failed runs | Now |
|---|---|---|
| A primary with a full disk must be replaced automatically | 1, on de1ec7c | It must commit after either [remedy](#a-primary-with-a-full-disk). **Weaker**, but no document had promised the failover |
| The lag never exceeds the cap by more than a record | 3 | A new term follows the lowered cap, and past the cap nothing may commit beyond a term's start. The three seeds then passed |
| A stream commits while its replicas are away | 1, with a backlog of 196 MB at a cap of 201 MB | It commits, or is throttled above 3/4 of its cap |
| The log host is killed before a restarted primary has a new term | 1 | The first fault is repaired first. That double failure waits by design |

Four more runs on 175d4e4 never started a lab, because of an invalid lab flag.

**Two runs on 676e3fe failed**, with seeds 21201 and 21202, and did not reach the history check. In `stall_at_cap`
with 16 MiB, the slow stream's clients wrote 10 and 5 MB within the 90 s timeout, at about the rate that they had
before the fault. The stream was committing and not yet throttled, so the test had depended on the machine's speed.
With a timeout for each MiB, both seeds passed, and are in the table. That change was
[weaker, and has been replaced](test-changes.md#the-timeout-of-stall_at_cap).

## The check can fail

Each kind of violation has a synthetic history. These broken builds were also run.

| Check | Change | Result |
|---|---|---|
| 853c8e0 | Commit alone after 300 ms without the witness | `commit_without_log_host`. A first version passed; it had no timer to release the waiting commits |
| 853c8e0 | Read without confirming the term | `stale_primary_read` |
| 853c8e0 | A restarted replica serves at once | `backward_read` |
| 853c8e0 | Commit what was only sent | The stream stalled before the first fault, which fails the test |
| 853c8e0 | A restarted replica serves once it is connected | **Missed** in three runs, presumably because it is behind for only milliseconds. The simulator has this mutation as `read_floor` |
| a7b0e3e | The witness permits every removal and resync | `last_replica_removed` |
| a7b0e3e | The last replica breaks at its cap | `last_replica_broken` |
| a7b0e3e | No throttling | `cap_exceeded`. A first version missed this and the previous row, because it stopped at 3/4 of the cap |
| a7b0e3e | Slots break at 1/64 of the cap | `resync_within_cap` |
| a7b0e3e | Promotion ends at the replica's position | `short_promotion`. A first version compared with `commit_lsn`, and missed it |
| a7b0e3e | A restarted replica serves once it is connected | `backward_read`, with `return_below_slot`. The first check had missed this |
| a7b0e3e | Read without confirming the term | `stale_primary_read` |
| a7b0e3e | No rollback detection | The nodes ended with different contents |
| a7b0e3e | A false rollback | The failover timed out, before the `false_rollback` assertion |
| a7b0e3e | Commit without the witness | Only a crash and a stall, so the first check's build remains the evidence |
| a7b0e3e | A new host acknowledges before it has the backlog | **Missed** in three faults, presumably because the copy ends first |
| Strict faults | The throttle grants nothing above 3/4 of the cap | `stall_below_cap` |

On 676e3fe, each with one fault:

| Change | Fault | Result |
|---|---|---|
| The journal's reads skip the checksum | `damage_host_journal running dense` | A replica never caught up |
| A gap above the start of the stored log is not fetched | The same | Commits never resumed |
| A primary reports no stall | `fill_primary_disk running` | No failover |
| The same | `freeze_disk primary` | `late_failover`. The journal's own 30 s timeout stops the node, so a first version saw a failover and failed only afterwards |
| No `cap_lsn` | `stall_at_cap 2` | `cap_exceeded` |
| No `cap_lsn` while no slot is active | `deactivate_all_slots` | `commit_without_replica` |
| A replica follows a record that has not passed the rollback check | `restore_with_restarted_replica` | `backward_read`, in 3 of 3 runs. A first version **missed** 1 of 2, presumably because the old host had uncommitted log, so that the replica never reached its read floor. The clients now pause before that host is killed |
