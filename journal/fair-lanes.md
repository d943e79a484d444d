# Overload, fairness and the cost of a commit on a lane

These are model-run measurements on 32 vCPUs (AMD Zen 3), with synthetic PostgreSQL nodes on the same machine, TLS and compression. Runs last 3 to 8 s, and times
are in ms. [The manual](../docs/performance.md#other-traffic) has the runs of 20 s.

## The collapse in overload was the benchmark's

With 3,200,000 commits/s offered, only 430,000 committed, and quiet streams had a p99 of 37 ms. The generator's queue is first in, first out, and gives up on a commit after 5 s.
So it soon sent only commits that were almost 5 s old, and did not count their acknowledgements. It now reports those as `late_commits_per_s`. The same host then showed
1,255,000 to 1,316,000, close to its peak at that time. The quiet primaries also shared their threads with the overloaded ones. With their own thread, their p99 was 19 to 22.

## What a quiet stream waits for

In overload, its median is about 2.7 groups: it waits for the lane's next batch, for the current write, and for its own. So the bound on a group decides, and it costs throughput.

| Bound on a group | Thousand commits/s in overload | Quiet streams: p50 | p99 | Worst stream's p99 at 1,600,000 |
|---|---|---|---|---|
| **5 MiB** | 1,704 / 1,734 | 6.5 / 6.4 | 16 / 18 | 52 / 176 |
| 2.5 MiB | 1,433 / 1,510 | 3.2 / 3.1 | 7.2 / 7.9 | 256 / 336 |
| 1.25 MiB, with 7 and 21% steal time | 938 / 598 | 2.0 / 4.0 | 10 / 12 | |

Their control has a p99 of 2.7. No bound meets the target of 1.5 times that, and half of the bound would put the peak of 1,600,000 out of reach, so it stays. Before
[zero suppression](zero-suppression.md), the disk was the limit, and half of the bound seemed free: 1,261 against 1,234, in one run each. A smaller bound only while a quiet stream is present would pass the
peak's benchmark, but every real host has such a stream. What would isolate it is a small write of its own beside the large one. The journal acknowledges batches strictly in sequence, so that was not built.

| Other change | Effect |
|---|---|
| **A connection reads 64 KiB per iteration instead of 256** | Beside two bulk loads, the quiet streams' p99 was 5.2 / 6.2 instead of 6.4 / 6.5, with a control of 4.5 / 4.7. In overload, 19 instead of 22, in one run each |
| A window of 512 KiB per stream instead of 4 MiB | An overloaded stream's wait moves from its lane (64 to 5.6) into its socket. The quiet streams gain nothing (20), and a distant native primary needs the window, so it stays |
| Moving a busy stream to another lane | Not built. In these overloads the lanes were 55 to 60% busy, and all were alike. It may matter under skew: with Zipf 1.0, two of three published runs had a worst stream's p99 of 21 and 38, which was not traced. Closing the stream and opening it on another lane would drop its primary's and standbys' connections; [keeping them](loop-pool.md#options) needs every timer and batch to move |

## Quiet streams pinned the segments

With the record deltas, the slowest 1% of the quiet commits in overload spent 18 to 37 ms in their lane, of 23 to 42 in all. In over half of the intervals of 2 ms, a lane found the journal short of segments.

A stream counted as retained only after its log had stayed for 4 s. Until then, each quiet commit went to a segment of the busy streams, and kept it from being freed. At 21 segments a second, that filled
the journal of 4 GiB in 3 s. A journal that is short of segments opens no further head, so the quiet log stayed in head 0, **every segment needed compaction, and the shortage sustained itself.**

The class now follows from the stream's rate: it is retained if a WAL segment takes over 4 s to fill, which shows within 100 ms of a stream's start and 1 s of a drop in its rate. No run has been short of segments since. It also ends
a hold of 30 s, in which an idle stream that became busy shared the segments of the quiet ones. One run of 3 s each, with 0.6 to 0.8% steal time unless stated:

| Variant | Thousand commits/s | Quiet streams: p50 | p99 |
|---|---|---|---|
| Before (4.4% steal time) | 2,071 | 6.8 | 21 |
| The class by rate, groups of 4 MiB | 2,505 | 5.3 | 11 |
| **The same with 2 MiB** (7.8% steal time) | 1,764 | 3.8 | 8.0 |
| The same with a window of 512 KiB per stream | 2,107 | 3.2 | 7.2 |
| That with 1.5 MiB | 1,841 | 2.5 | 6.2 |
| 1 MiB and a window of 256 KiB, before the class by rate; invalid | 1,268 | 2.1 | 5.2 |
| 2 MiB without the next two changes (1.2% steal time) | 1,946 | 3.3 | 6.7 |

- **A quiet log is staged at once while groups are long**, also past its lane's share.
- **Busy sockets share one receive of 64 KiB per iteration**, after the quiet ones. So the backlog waits in its socket, and a lane's iteration does not grow with the number of overloaded streams.

Together they take the median in socket and lane from 0.57 to 0.2 ms, **but they did not lower the p99 in overload**, which the writes make. Beside bulk loads, the two took the busy streams' p99 from 3.3 to 2.8 ms and the cores from 9.2 to 8.6, in one run each.
The window stays at 4 MiB, because its effect is within the noise.

The smaller bound applies only after a group of 1 MiB, so a busy lane under skew keeps its old share. It costs a sixth of the highest rate of a host that its disk limits, and probably as much for incompressible log, which was not measured.

**No bound meets 1.5 times the control's 1.9 ms.** A quiet commit waits for the rest of one write and for its own, and this disk needs writes of 0.9 ms or more to carry 90% of the peak, with a p99 of twice that.
It serves one request at a time, so [a write beside the large one](write-at-the-peak.md#several-groups-in-flight) waits for it as well. Even at 1,600,000, without an overload, the quiet streams' p99 is 4.6 to 6.

## A light load

Where the CPU time goes at 100,000 commits/s without polling, in cores, from one profile:

| Lanes: sending acknowledgements | Receiving | Sleeping and waking | User space | Forwarders: zstd | The rest | Writer |
|---|---|---|---|---|---|---|
| 1.1 | 0.4 | 0.8 | 1.2 | 0.8 | 0.6 | 0.4 |

Each stream commits 2,500 times a second, and a group takes 0.3 ms, so most commits are a message and an acknowledgement of their own. On loopback, a send includes the
peer's TCP input. **The sends, the receives and the writer alone take 1.9 cores, so the target of 2 is out of reach at this latency.** No function of ours has 1% of the lanes' time.

| Variant | p50 | p99 | Cores |
|---|---|---|---|
| **Default** | 0.84 / 0.85 | 3.4 / 3.0 | 5.5 / 5.5 |
| No polling, from another machine whose default had 5.4 to 5.8 cores | 0.93 / 0.81 / 0.81 | 3.1 / 3.0 / 3.0 | 5.8 / 5.5 / 5.0 |
| No polling, and a thread reads its sockets at most every 150 µs | 0.96 / 0.95 | 3.3 / 3.3 | 4.8 / 5.1 |
| Every 300 µs, and rounds of 600 µs before a thread splits | 1.04 / 1.02 | 4.1 / 4.1 | 4.3 / 4.3 |

Each saved core costs latency, and the promise is a latency. At 800,000, reading every 150 µs saved 0.4 of 10.8 cores, with no visible change of latency. Its code is in the commit "Try reading
a pooled thread's input at most every 150 us". `io_uring` was not tried: the time is in TCP and in wake-ups, not in entering the kernel.

## 400 streams

At 400,000 commits/s the lanes are 88% busy, at 22 µs per commit, and host and benchmark take 25 to 27 vCPUs. Their user space is a third of that, and flat: the retention policy is 3.5%, and the largest part, building batches, 6%.

| Change | Effect |
|---|---|
| The benchmark's primaries get 12 threads | Its 8 were 92 to 97% busy. The worst stream's p99 was 56 and 432 with them, and 19 with 12 and without compression |
| They answer the query for the postmaster's activity, as the module does | The host logs in every 15 s instead of every 2 s. Those logins took 1.1 of its cores, and 0.7 of the benchmark's |
| A lane forwards for at most 10 streams per interval, and each waits at most 4 intervals | p99 13 instead of 20, 12.8 cores instead of 13.4, 0.46 bytes per byte instead of 0.49; the replicas' p99 lag is 44 instead of 28. One run each |
| A tick covers 4 streams instead of 16, since each sends a query per standby | Not measured alone |

With all of them, two runs had a p50 of 1.7 and 2.5, and a worst stream's p99 of 11 and 13. The target is 2.

## Time slices

Giving the benchmark's primaries the host's short slice raised the writer's time in the run queue from 8% to 14 to 18%, because equal slices do not preempt each other. With 100 µs for the
writer, 200 for lanes and 400 for those primaries, it was 6% in the only traced run without steal time. `SCHED_FIFO` for the writer lowered the median at 800,000 commits/s from 1.2 to 1.1, and raised the p99 from 3.0 / 3.4 to 8.7 / 9.6.

## Two witnesses

At 600,000 commits/s on journals of 4 GiB, killing the owner gave gaps of 466 and 1,270 ms, and broke a slot. The benchmark has no controller, so the standbys wait for their owner, and 900 MB/s for 3 to 4.5 s
is about that capacity. The cases now have 16 GiB. Freezing it for 2 s gave 25 and 53 ms. With 16 GiB, a kill gave 20, 31 and 70 ms, and the third run could no longer carry the load. Both hosts
then write a backlog to never-written blocks of one disk, on which it is known to slow down, but no control separated that. Whether a gap lies at the fault or during the catch-up was not recorded.

Later runs recorded each gap over 10 ms, each transfer to the disk and each stall of a vCPU, and traced the mirror. **No long gap lies at the fault. They lie in the 2.5 s after the owner's return.**

| Cause | Evidence | Change |
|---|---|---|
| [The mirror stopped acknowledging](bug-mirror-stalls-after-owner-restart.md) | Gaps of 220 to 700 ms in five of five kills with the record deltas | Fixed |
| The benchmark's primaries send the returning host its backlog at three times the live rate, on the threads that also commit | Their 8 threads are 93% busy. After a freeze, the slowest 1% of commits spend 17 of their 23 ms before the mirror's receive and after its acknowledgement | 14 threads. With 20, the gap was 21 ms instead of 27 to 36 |
| The returning host's groups delay the mirror's writes on the one disk | A write's p99 rises from 1 to between 3.6 and 5.7 ms | Groups of 2 MiB: 1.5 ms after a freeze |

The second and third are properties of one machine: PostgreSQL has a process per sender, and two hosts have two disks. While the owner is down, the p99 is 7 ms after a kill and 2 after a freeze. The probable cause is
the benchmark's 4,000 connection attempts a second.

**The fall to 451,000 commits/s did not recur** in ten kills. It cannot have been a backfill: a PostgreSQL witness resumes from its slot on the primary. A machine whose disk wrote new blocks at 220 to 670 MB/s
showed the same picture, 302,000 commits/s and timeouts, from the first second and so before its fault. Two hosts then needed 1,230 MB/s, and 1,900 during the catch-up; with the deltas they need 770 and 1,470.
That points to the disk, but the original run had no trace.

After the fix, three kills of 20 s had gaps of 27, 31 and 46 ms, so the target is still missed. Those runs were not traced. Hosts and primaries on separate machines would show what remains of the product's own.

## Superseded figures

Runs of 20 s on 067d25bb, before the record deltas and the changes above. "Quiet" is the p99 of 10 further streams with 200 commits/s each.

|Commits/s|p50|p99|Worst window|Quiet|Cores|Steal (%)|Target|
|---|---|---|---|---|---|---|---|
|100,000|0.76/0.83/0.8|2.2/2.3/2.4|2.7/2.6/3.0||5.5/5.6/5.5|0/0/0|2 cores: **missed**|
|400,000|1.1/1.1/1.2|2.5/2.7/2.7|4.1/5.8/8.7|2.7/3.0/3.0|8.1/8.4/8.1|0/0/0.1||
|400,000 beside two bulk loads of 608 MB/s in all|1.4/1.6/1.6|4.5/4.9/4.7|8.0/11/9.2|4.6/5.1/4.7|10.4/10.6/10.5|0.1/0.1/0.1|1.5x: **missed**, at 1.6x|
|800,000|1.7/1.8/2.0|4.8/4.9/13|8.3/10/21|5.1/5.2/12|11.3/11.4/11.2|0.1/0.1/1.7||
|800,000, direct|1.5/1.5/1.5|4.4/4.3/4.4|7.6/9.2/9.3|4.5/4.3/4.5|10.5/10.5/10.5|0.1/0.2/0.1||
|800,000 in bursts|2.0/2.0/2.1|22/86/27|30/128/39|6.8/13/7.3|8.2/7.9/7.9|0.2/1.7/0.3|1.5x: met, at 1.4x|
|3,200,000 offered; 1,649,000/1,662,000/1,481,000 acknowledged|∞|∞|∞|27/26/29|14.7/14.8/13.4|0.6/0.5/4.4|90% of 1,600,000: met; 1.5x: **missed**|

In the overload, 53 to 59% of the acknowledgements came after the benchmark's timeout of 5 s, which counts as infinite latency. A quiet stream then waits for full groups of 5 MiB.

With two witnesses on the one disk and 16 GiB each, at 600,000 commits/s, the owner fails for 2 s. No controller runs. The gap is the longest time in which any stream committed nothing.

|The owner is|Gap|p50|p99|Cores of both|Steal (%)|Target|
|---|---|---|---|---|---|---|
|Killed and restarted|20/31/70|2.2/2.5/931|16/31/∞|13.4/13.6/8.0|2.9/2.5/1.7|Always 25: **missed**|
|Frozen|28/25.3/24.7|1.5/1.8/2.3|20/23/23|13.8/13.5/12.8|0.5/3.3/6.4|Always 25: **missed**|

In the third run with a kill, the hosts committed only 451,000/s, and 2.3 million commits timed out. The cause is not isolated.
