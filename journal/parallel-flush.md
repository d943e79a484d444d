# Sending PostgreSQL's WAL during the local flush

**Status: designed and modelled; the product does not do this yet.**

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
ahead. It would only make the repair below a rare path instead of one that every test of a backend's crash exercises. And it does nothing with direct I/O.

## Hazards

The prototype reproduced the first two. The model or its design found 11 and 12. The last column names the mutants in `spec/parallel_flush.pml`, each of which has a counterexample.

| | Hazard | Remedy | Mutants |
|---|---|---|---|
| 1 | A backend's crash loses the buffers, and the primary overwrites what the witness has, on the same timeline. That happened in four of five crashes, with 1.5 to 10 kB | Each connection compares the witness's tail, and truncates at the first difference | `TAIL_COMPARISON`, `FIRST_DIFFERENCE` |
| 2 | A promotion needs the whole log, so the old primary can have diverged below the fork. `pg_rewind` then reported "no rewind required" in three of three trials | A rejoin compares first | `WHOLE_LOG`, `REJOIN_COMPARISON` |
| 3 | After a power loss, a short log looks like an old disk that lacks acknowledged commits | Only an unrestarted postmaster may cause a truncation. Otherwise the primary stays only if it has the witness's whole log | `SAME_POSTMASTER`, `RESTARTED_PREFIX` |
| 4 | Standbys, consumers and the module could rely on WAL that the primary loses | They get only `commit_lsn` | `COMMITTED_FORWARDING`, `CONFIRMED_MINIMUM`, `WITNESS_ONLY` |
| 5 | The primary's flush position can lie inside a record that the witness has whole, and that recovery abandons | `commit_lsn` and a truncation are record boundaries | `RECORD_BOUNDARY` |
| 6 | The sender can read an unfinished insertion, or a page that was replaced | It checks the insertion locks before the copy, and the write position after it | `INSERTION_CHECK`, `REPLACEMENT_CHECK` |
| 7 | The slot and `flush_lsn` can pass the primary's own flush | The witness reports `commit_lsn` as flushed | `COMMITTED_FLUSH_REPORT` |
| 8 | Patroni runs crash recovery and `pg_rewind` itself | No parallel flush there | `PATRONI_EXCLUSION` |
| 9 | Two witnesses have tails from before and after a crash, and the longer can be the obsolete one | Generations; a tail counts only on the chosen witness | `GENERATION_ORDER`, `GENERATION_HOLD`, `GENERATION_AFTER_LOG`, `TAIL_DISCARD`, `SINGLE_SOURCE` |
| 10 | The buffers' layout is private | On a mismatch, send only flushed WAL | `LAYOUT_CHECK` |
| 11 | A promotion gives the candidate the tail and fails. The next attempt keeps the recovered primary | The candidate is marked `unverified_log` first | `UNVERIFIED_CANDIDATE` |
| 12 | A witness's obsolete tail reaches the barrier of the other's removal | The barrier counts `commit_lsn` | `COMMITTED_BARRIER` |

## The protocol

1. **Two positions.** `commit_lsn` is the last record end that the witness has durably and that the primary has flushed. The witness reports it as *flushed*, and its durable,
   verified end as *written*. The module's commits wait in the server's queue for the written position, after their own flush. Everything else that reads `flush_lsn`, such as slots,
   held senders, the archive barrier and a session with an older module, thus sees only what both sides have, with no change.
2. **Every connection starts at `commit_lsn`**, or at the slot's position if that is higher. The witness compares what it receives with its tail, and reports nothing that it has not
   compared. At the first differing record it truncates durably and appends. It does so only if the postmaster is that of the term. Such a primary has every acknowledged commit,
   so the dropped records were never acknowledged.
3. **Generations.** The primary's generation is 1 more than the LSN at which its last crash recovery ended, or 0. It rises with each crash, because the checkpoint after a recovery is flushed
   before any connection. A witness stores it once it has verified a record above that LSN. Until then it reports nothing, and `commit_lsn` stays.
4. **A seal has one reference.** If the primary stays and its postmaster has not restarted, that is the primary, and the log ends at its flush position, even below a witness's end. So it is in a
   switchover without the witnesses. Otherwise all witnesses must answer, and it is the one with the highest generation and then the longest log, whole. A restarted primary stays only if that log is a prefix of its own.
5. **Other nodes count only up to their own `commit_lsn`**, as sources and when they adopt the new term. The new witness compares its tail with the reference as in rule 2.
6. **A candidate** is marked `unverified_log` before it gets WAL above `commit_lsn`.
7. **A rejoin** compares the former primary's WAL with the stream's, from the reference's `commit_lsn` to the fork, and takes a base backup if they differ. It sets `standby.signal` before any
   recovery, so that they rarely do: that worked in each trial of hazard 2.

A backend's crash therefore needs no term, controller or etcd, as today. **One failure gets worse:** a primary whose postmaster restarts after a crash under load usually lacks the witness's tail. It is then
replaced and needs a base backup, where today it continues; without a standby, an operator must pass `--trust-disk`. That matters when no failover came first, as after a power loss of the whole zone. An agent can avoid it by
starting the node with `standby.signal`, so that it replays the tail and is promoted. Decide the default with that in hand.

### Designs that failed

| Design | Why |
|---|---|
| A new incarnation and a new term after a backend's crash, as first planned | Commits would then need a controller and etcd after such a crash. And it is not enough: a term starts at the primary's flush position, which lies above the point where an absent witness's tail became obsolete |
| Truncate to `commit_lsn` and fetch again | The witness learns of the primary's flush after the client can. Those commits would have one copy meanwhile (`FIRST_DIFFERENCE`) |
| Trust every node up to the highest `commit_lsn` of any | One witness's `commit_lsn` passes the other's obsolete tail |
| Take the generation from the checkpoint records in the WAL | A recovery can write other records before its checkpoint, and those could be forwarded under the old generation |
| The generation is the end of recovery itself | The model found that a crash before the term's first flush then equals "no crash", and loses a commit |

### What the model covers

One term, failed attempts and the next activation, with up to two crashes of a backend or the postmaster, an old disk of the primary, a witness that forgets `commit_lsn`, and a removal. CI's searches take
about 20 s together, and its mutants about 1 s each. The largest search was run once: two witnesses, three records, two crashes and an old disk, with 29 million states.

It leaves fencing, competing attempts and the witnesses' disks to the other models. It has no joining witness and no gap in a witness's log, so with the parallel flush a lagging witness must be removed and never skip. The mutants of
hazards 6 and 10 only show that wrong bytes lose commits; whether the module reads the buffers correctly is for tests against real servers.

## Changes that follow

### Formats

All are trailing fields, and all need the feature level of their release.

| Format | Change |
|---|---|
| `Configuration` | `has_parallel_flush`, fixed for a term, so that `stream set` starts a new one. Refused with `--patroni` and `--no-module` |
| `Configuration` | `previous_commit_lsn`: the reference's `commit_lsn` at the last promotion, for rule 7. A node that has missed two promotions compares from its last checkpoint |
| Stream metadata | `generation`, reset by each term. An older log host must refuse the stream, since it would forward the tail |
| `SealResponse`, the stream's status | `generation`; in the status also whether the primary sends early, and why not |
| `Synchronize` | `reference`: the only source above `commit_lsn` |
| Witness to primary | A start-up option of the replication connection, `walwitness.parallel_flush=on`, which only the witness's role may set. *Written* is the verified durable end, and *flushed* is `commit_lsn`. The report of no active standby becomes "written is odd" |
| Primary to witness | A parameter status with the generation, or with the reason for sending only flushed WAL; without it the witness behaves as today. XLogData's end of log is the flush position, and can be below the data. An empty XLogData replaces each dropped duplicate, because the witness times keepalives |

The journal's format stays: each chunk already has a `commit_lsn`, and runs can be truncated.

### Code

| Where | Change |
|---|---|
| `postgres_module/wal_buffers` (new) | Find and cross-check the buffers and locks; copy a finished range |
| `postgres_module/sender` | Send early to a witness that asked, for up to two senders; drop duplicates; report the generation. It needs `shared_preload_libraries`, and `status` says so |
| `postgres_module/commit_wait`, `wait_groups`, `confirmation` | Wake the senders before the commit record. Wait for the written position if the sender is in this mode; `get_confirmed_lsn` keeps the flushed one. A commit that is confirmed before its flush ends takes `SyncRepLock` once and never sleeps |
| `postgres/adapter`, `witness/stream/stream_service`, `witness/commit/acknowledger` | `is_durable_log_committed` depends on the term. The receiver advances `commit_lsn`, rounded down to a record end, and both reports obey the throttle |
| `postgres/overlap_check`, `wal_receiver`, `node_identity` | Rules 2 and 3. Compare record by record instead of by digest, check the incarnation before the comparison, and require the primary's WAL only up to `commit_lsn` |
| `witness/adapter`, `storage/stream_log`, `stream/stream` | A durable truncation within a term, never below `commit_lsn`. It lowers the watermark first, and discards the WAL scanner's state |
| `witness/stream/fencing`, `stream_transition`, `synchronizer`; `replication` | Rule 5. A dropped tail is not orphaned log |
| `postgres/wal_sender`, `standby_session`, the object store | Serve `commit_lsn`, also as the read floor. A sealed witness serves its tail only to the marked candidate. `export` takes the whole log |
| `controller/reconfiguration/seal_rules`, the removal's barrier | Rule 4 and hazard 12. "The primary's WAL is short" no longer means an old disk |
| `postgres_control/promotion`, `node/node_plans` | Rule 6. A demotion requires that the witness's log is a prefix of the primary's |
| `postgres_control/rejoin`, `postgres_agent/node_supervisor` | Rule 7, and the start with `standby.signal` |
| `postgres attach`, `stream set`, the lab, `status` | `--parallel-flush`, `--no-parallel-flush` |
| `tests/simulation/postgres` | First of all: buffers that a crash loses, early sending, and one mutation per mutant above |
| `tools/postgres_bench` | A variant. Its check that a commit takes two modelled flushes must not apply |
