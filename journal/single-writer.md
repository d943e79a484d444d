# A lane that writes alone

## Problem

With the [parallel flush](parallel-flush.md), 64 clients on the modelled disk of 800 µs had reached 0.96 of the rate without a standby in a trial, and only 0.83 in the published run.
The p50 at 40,000 commits/s on the real disk had also become worse between e73061d and 9ea2762. Nobody knew why.

All runs here use `tools/postgres_bench/single_primary.py` on 32 vCPUs with TLS and two standbys. Commit 051a60e7 has the tracer and the variants, as `journal/single-writer-variants.patch` against 4469226c. Disks of 800 µs are **modelled**.
Variants alternate in turns of 2 s, for only **4 to 10 s** each, so these are not published figures.

## Cause

A commit spent 1,944 µs in the log host, whose writes took 863 µs and followed each other without a gap. It should wait for half of the running write and for its own, which is 1,300 µs.

Two rules of the journal had combined. A journal with one lane had no staging deadline: the lane staged its input when the write had ended. And since bf9397a2, a lane that had not handled a deadline stages as soon as
the next group has started. If one batch was ever queued during a write, it became the whole next group, which started before the lane could add to it. The lane then staged the input of the last write, too late for
that group, and so on. Under continuous input, that state never ended. That commit lies between e73061d and 9ea2762.

It also explains the trial's 0.96. Its switch gave every lane a deadline of 92%, but the change that was kept (691be230) applied only to a journal with several lanes. The benchmark's single stream is on the first lane, and a journal counts only the lanes up to the highest one in use.

Wrong guesses: the polling of the sender and of a group's leader, a synchronous write before the lanes' wakeup, and new WAL segments during a turn. With writes of 20 ms the trace showed 1.5 to 1.7 writes, probably because the first early batch needs a race.

## Options

64 clients in a closed loop. The times are means of the commits around the median, in µs. The modelled disk had 6.5% steal time and the real one 1.1%, so the rates are noisier than the times.

| Variant | 800 µs: in the log host | Wait after the local flush | Over no standby | Real disk: in the log host | Wait after the local flush | Over no standby |
|---|---|---|---|---|---|---|
| Before | 1,894 | 456 | 0.83 | 736 | 166 | 0.84 |
| Only a deadline of 90% | 1,501 | 120 | 0.85 | 635 | 86 | 0.82 |
| Only no staging after a missed deadline, as before bf9397a2 | 1,562 | 135 | 0.89 | 672 | 114 | 0.82 |
| Both | 1,526 | 122 | 0.81 | 648 | 97 | 0.84 |
| The second, and no staging while the writer is about to start | 1,557 | 128 | 0.90 | 615 | 99 | 0.89 |
| **All three** | 1,440 | 65 | 0.99 | 599 | 73 | 0.92 |

The last two rules apply only to a lane that was alone in the last group, so a busy log host is unchanged. In the simulator, `SingleWriterTest` measures 2.5 writes without the second rule. The simulator stages in no time, so it cannot show the third.

Without the parallel flush, 64 clients on the 800 µs disk went from 0.96 to 0.99 of `pg_receivewal`'s rate, in one comparison without steal time.

## Where a commit's time goes

The same runs with all three rules: mean µs of the commits around the median, and of the slowest 1%. The local flush is concurrent with the four steps after it, so a column does not add up.

| Step | 800 µs: median | Slowest 1% | Real disk: median | Slowest 1% |
|---|---|---|---|---|
| Local flush, with the wait for `WALWriteLock` | 1,898 | 3,358 | 916 | 2,565 |
| Until the sender sends | 29 | 101 | 34 | 76 |
| To the log host | 33 | 66 | 37 | 38 |
| Its write, and the wait for the previous one | 1,440 | 2,296 | 599 | 1,548 |
| Until the sender has handled the reply | 63 | 96 | 53 | 79 |
| Wakeup, and leaving the queue | 24 | 435 | 31 | 120 |
| Total | 1,963 | 4,545 | 988 | 3,668 |
| **The limit:** 1.5 writes of the log host's median duration | 1,317 | | 429 | |

The log host's path is now shorter than PostgreSQL's own flush, and the witness adds 3 to 8% to the typical commit.

## The tail at 40,000 commits/s

**It is PostgreSQL's own `WALWriteLock`, not the wait for the witness.** These are traces with 256 clients, from before the change above. The slowest 1% of commits had their confirmation long before their local flush returned.

| Step (µs) | 800 µs: median | Slowest 1% | Real disk: median | Slowest 1% |
|---|---|---|---|---|
| Local flush, with the wait for `WALWriteLock` | 2,908 | 12,002 | 1,566 | 11,899 |
| The whole path through the witness | 2,467 | 2,341 | 1,194 | 1,330 |
| Wait after the local flush | 586 | 0 | 275 | 187 |

The process that has flushed wakes every waiter of that lock itself, one `sem_post` after the other, and the oldest waiters last. A commit takes 2.5 to 2.9 such calls, of 12 µs each on these virtual machines. Some take far
longer, which I attribute to a woken process that preempts its waker. All waiters behind it are then late, more clients are active, and the next list is longer. In a closed loop on the 800 µs disk, 256 clients waited 4.3 ms for that lock with the parallel flush
and 2.4 ms without a standby, and reached 44,000 and 57,000 commits/s. So 40,000 is 90% of the capacity in one case and 70% in the other, and a stall takes far longer to drain. pgbench charges that queue to the latency.
**I did not find out why that wait is longer with the parallel flush.** In one run with 11% steal time, it stayed without polling, and without the flag for `SyncRepLock`.

`SCHED_BATCH` turns off the preemption at a wakeup. Each row is one comparison of 4 s per variant on the 800 µs disk, with the change above. The second pair ran the whole benchmark under `chrt --batch 0`, directly after the first.

| Policy | Variant | p50 (ms) | p99 (ms) | `sem_post` over 50 µs, per commit | Steal (%) |
|---|---|---|---|---|---|
| Default | No standby | 2.67 | 8.8 | 0.094 | 0.6 |
| | Parallel flush | 4.95 | 19.1 | 0.083 | 0.6 |
| `SCHED_BATCH` | No standby | 2.41 | 5.5 | 0.016 | 0.1 |
| | Parallel flush | 2.69 | 7.2 | 0.016 | 0.1 |

That would meet the target of 1.5 times. But it is one short run with less steal time, and it also changed pgbench and the log host. The module does not set the policy: that would delay the wakeups of all queries on a machine whose CPUs are busy, which I
have not measured. Published figures use the default policy.

| Also tried, on the real disk | Result |
|---|---|
| No polling in the sender; or none at all, and no flag | A p50 of 2.7 and 2.9 ms against 2.1, each with one turn of over 90 ms. So the polling was not the regression |
| No polling in a group's leader | No difference |
| Turns of 5 s | No better, so the tail is not the start of a turn's sessions, which has drained after 0.2 s |

## The published runs, and what stands in the way

Runs of 20 s on dfa0d31b (real disk, 64 and 256 clients) and d8726127 (the others), against those of 9ea2762 and 8be230e. They are from different machines, and **did not alternate with the old code**, whose runs on the real disk had more steal time.

| Case | Before | Now | Target | What stands in the way |
|---|---|---|---|---|
| Real disk, 16 clients | 0.84 (0.84–0.85) | 0.84 (0.84–0.87) | 0.85: **missed** | Not traced again. In [the earlier trace](parallel-flush.md#the-senders-wait-the-lock-and-the-journals-deadline), both ends delayed each other on the one disk, and a commit waited for the slower |
| Real disk, 64 clients | 0.8 (0.79–0.85) | 0.86 (0.85–0.88) | Met | |
| 800 µs, 64 clients | 0.83 | 0.96 (0.92–0.96) | Met | |
| 40,000/s, real disk: p50 | 2.31 (2.02–2.65) | 1.3 (1.25–1.4) | 1.5: met | |
| Its p99 | 9.98 (2.49–11.3) | 1.98 (1.84–2.21) | **Missed** | The wakeups of `WALWriteLock` |
| 40,000/s, 200 µs: p50 | 1.26 | 1.49 (1.17–2.2) | Met | |
| Its p99 | 1.62 | 1.8 (1.34–3.4) | **Missed** | Probably the same; not traced. The runs had 0.4, 1.2 and 5% steal time, in the order of their ratios, and the earlier one 0.1% |
| 40,000/s, 800 µs: p50 | 2.12 | 1.37 and 3.39 | **Missed** | The same, at 90% of the capacity. The runs had 0.2 and 0.8% steal time |
| Its p99 | 6.04 | 1.39 and 4.07 | **Missed** | |
| No parallel flush, 800 µs, 64 clients, over `pg_receivewal` | 0.99 (0.97–1) | 0.98 | Above 1: **missed** | Both wait for [the same two flushes in turn](postgresql-commit-wait.md#a-flush-in-two-writes) |
