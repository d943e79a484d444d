# Independent check of the promises, for walkv

The product's checker and its tests were written together with the product. This check was written
afterwards, by a model that had written none of them, from the documents and with redis-py as the client.
[postgresql-verification.md](postgresql-verification.md) covers PostgreSQL.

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

## Promises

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

Not checked here: the flushes, because killing a process keeps its unsynced writes; I/O errors and full
file systems; throttling; access control; the client library other than through `walkv`; and all
latency targets. The simulator, the other integration tests and the benchmarks cover those.

## Results on 853c8e0

The machine had 32 cores and a load average near 100.

| Run | Size | Violations |
|---|---|---|
| Seeds 101 to 120, 12 faults each | 240 faults, each kind at least 4 times; 245 terms; 871,989 commits, 587,206 refused writes, 21,653 unknown outcomes; 95,413 primary reads, 452,690 other reads | 0 |
| 40 primaries and 80 replicas on one log host, at a low rate: host crash, all primaries wiped, the new host wiped | 160 terms, 4,813 commits, 16,268 reads | 0 |
| The manual checks, `test_registry_recovery.py`, `test_disks.py`, `test_promotion.py` | 68 cases | 0 |

Runs on earlier commits, with 408 faults and 36 rounds of overlapping outages, also found none.

## The check can fail

Each kind of violation has a synthetic history. Broken builds of `walkv` were also run:

| Change | Result |
|---|---|
| Commit alone after 300 ms without the witness | `commit_without_log_host`. A first version passed; it had no timer to release the waiting commits |
| Read without confirming the term | `stale_primary_read` |
| A restarted replica serves at once | `backward_read` |
| Commit what was only sent | The stream stalled before the first fault, which fails the test |
| A restarted replica serves once it is connected | **Missed** in three runs, presumably because it is behind for only milliseconds. The simulator has this mutation as `read_floor` |

## Findings

The random faults found nothing. These came from the runbook and from reading.

1. **A restored etcd revived the old primary.** Snapshot in term 1, failover to term 2, restore, and the
   old primary and its wiped log host restart: a controller activated a second term 2, without the
   later commit. With the old host intact, controllers claimed terms without end. The runbook's only
   remedy was to copy the data to a new stream.
2. **A retried `stream create` undid a `stream delete`.** A change to the simulator had avoided this
   schedule. The command now fails.
3. **Overload was undocumented.** In simulator seed 215 with a fixed client pause, `commit_lsn` advanced
   for 120 s while no write succeeded. `docs/guarantees.md` now says that clients must back off.
4. The runbook's removal of a host left its `drain` and `shutdown` keys behind.

### Options for the restored etcd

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

## Review of changed fault tests

| Change | Judgement |
|---|---|
| No new damage while a deletion is pending | Correct. Seed 783424 had rolled back both copies |
| At most 500 triggered faults | As strict in practice: 3 of 3,000 seeds reach it |
| The oracle's handling of tombstones | Stricter |
| A running creation is killed before a deletion | Needed, but it hid finding 2 |
| The operator alternates its two `promote` commands | As strict |
| Clients back off for up to 20 s | No safety check changed. The doubling acted in 17 of 3,000 seeds and cost 0.5% of the commits; without it, 2 seeds failed. **Weaker for liveness:** a stall that ends only when the clients pause now passes. Requiring `commit_lsn` to advance under load would close that |
| Failover bound of 5.5 s instead of 3.5 s, for a primary that reaches no log host | A relaxed limit, equal to a deliberate 2 s increase of the product's timeout. The missed target is documented |
