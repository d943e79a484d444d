# Threads that follow the load

## Problem

Three lanes per device saturated near 400,000 PostgreSQL commits/s over TLS; the peak of 1,600,000 needs six cores of lane work. Simply
starting ten lanes made a light load dearer: at 100,000 commits/s the lanes took 3.5 cores instead of 2.3, because each of them slept and
woke twice per group. On these virtual machines a wake-up costs the sleeper 20 to 50 µs of CPU, and the waker up to 20 µs.

All runs here have 40 synthetic PostgreSQL primaries, 80 standbys and TLS, on 32 vCPUs (AMD Zen 3) whose host was busy. They last 3 or 4 s,
once each, so they can show only large effects. Times are in ms, and the p99 is the worst stream's.

## Options

| Option | Outcome |
|---|---|
| Move a stream to another lane | Not built. A stream's timers, connections and logs all refer to its loop, and its batches in flight belong to that lane |
| A loop per stream | Not built. Each loop pads its own batch to 4 KiB, which would double the writes of a light load |
| A lane per three cores, and **move whole lanes between threads** | **Chosen.** A loop is an epoll descriptor, timers and an inbox, so no object in it notices |

`LoopPool` starts all lanes on one thread. A thread whose load exceeds 0.9 for 8 ms gives half of it to an unused thread, and two threads merge
when their peak loads over 500 ms sum to less than 0.7. The forwarders have a pool of their own.

- **The load is not only the busy share.** A thread that never waits can have capacity left, because a longer round over its loops finds more
  messages per socket. So the load is at most the round's duration divided by 300 µs.
- **The writer signals one thread**, and the woken ones signal the rest. It wakes the lanes before its next write, so with ten sleeping lanes a
  group took 0.51 ms at 100,000 commits/s, against 0.29 with three lanes and 0.23 with the pool.
- **The lanes share one group.** Each could add 2.5 MiB, so an overload made groups of 27 MB that took 12 ms, and the host used 1.3 GB. The active
  lanes now share 5 MiB: 2.5 ms and 0.4 GB.

## What did not help

| Variant | Commits/s | p50 | p99 | Lanes' cores | Steal time, % |
|---|---|---|---|---|---|
| Ten threads; read input as it arrives | 800,000 | 4.3 | 14.6 | 4.8 | 19.6 |
| The same; sleep through input until shortly before the group's end | 800,000 | 4.0 | 11.0 | 4.1 | 13.5 |
| The pool; read as it arrives | 100,000 | 0.76 | 2.9 | 3.6 | 0 |
| The same; sleep through input | 100,000 | 0.84 | 3.0 | 3.4 | 0 |
| The pool, polling; read as it arrives | 1,200,000 | 5.8 | 93 | 9.5 | 7.8 |
| The same; sleep through input | 1,200,000 | 88 | 281 | 6.0 | 12.2 |
| The pool, sleeping through input, without polling | 800,000 | 3.3 | 10.9 | 4.5 | 12.1 |
| The same with polling | 800,000 | 5.7 | 23.1 | 6.9 | 21.1 |

- **Sleeping through input** should have cost no latency, since input cannot be written before the current group ends. But a group's duration and
  a wake-up both vary, and a lane that is late waits a whole group more. The code is in the commit "Run lanes and forwarders on as many threads as
  their load needs".
- **Polling under many streams** took up to 4 more cores, and the steal time rose with the number of busy vCPUs.
- **Huge pages for all memory**, and spinning instead of yielding for the sequencer's lock, showed no effect beyond the noise.

## Polling and time slices

These pairs ran next to each other on one machine, with at most 0.3% steal time unless stated.

| Case | Without polling: p50, p99, cores | With polling |
|---|---|---|
| Native protocol without TLS, 100,000 | 0.78, 2.4, 3.3 | 0.61, 1.7, 3.8 |
| The same, 800,000 | 1.13, 2.4, 6.2 | 1.08, 3.3, 6.4 |

So a pool polls while it has at most four threads. A first rule, to poll while at most three logs are active, gave that gain away.

| Case, traced | Default scheduling: p99, and the writer's share of time in the run queue | Short slices |
|---|---|---|
| 100,000 | 4.7, 5% | 3.1, 1% |
| 400,000 | 5.9, 5% | 3.8, 3% |
| 800,000, catching up, 3 to 6% steal time | 15% | 4% |
| Saturated, 1% steal time | 12%, at 1,312,000 commits/s | 3%, at 1,467,000 |

In the right column, lanes and the writer had slices of 100 µs, and the other threads `SCHED_BATCH` at a nice value of 5. The product sets the slices, and `SCHED_BATCH`
for forwarders. It leaves the nice value, which would let any other process slow the replicas. An earlier trial under 20% steal time had shown nothing.

Longer rounds before a split (800 µs, for 16 ms) cut the cores at 100,000 commits/s from 5.1 to 3.4, and raised the p99 from 4.7 to 6.2.

## The tail at medium loads

These are single runs of 3 to 7 s with [record deltas](record-deltas.md) and polling primaries. Runs next to each other differ by 0.5 ms, and 1% of steal time adds 1 to 2 ms at the peak.

- **A lane could miss every deadline.** If its timer ran after the group had ended, it waited for the next group's deadline, and so on. At 100,000 commits/s the lane's phase had a p99 of 1.2 ms
  although a write's was 0.5; with 40 lanes it was 2.4. A late lane now stages at once, which gave 0.4. Staging all input at once took that phase to 0.09, but doubled the wait for the group and lengthened the write by 0.1 ms.
- **Threads merged, saturated and split again**, since short rounds hide a load that is per byte. We inferred that from the socket's phase, and did not trace it. 800,000 commits/s had a p99 of 3.2 ms, no better than twice that rate. A merge that the busy shares
  alone would not allow is now a trial, and each failure makes the next one wait eight times as long. That gave 1.9, together with cheaper changes of segment. Without any trials and with rounds of 200 µs it was 1.6,
  but 100,000 commits/s took 4.8 cores instead of 3.9.
- **A backlog counts as saturation**, because bounded receives keep the rounds short. With Zipf 1.0 the p99 was 2.9 before and 2.0 after, on different machines.
- **Forwarders wake once per millisecond**, by their own timer, and so do the benchmark's standbys. With direct standbys at the peak that saved 0.8 of the host's 13.6 cores and 0.5 of the benchmark's,
  and the replicas' p99 lag fell from 71 to 10 ms.

| What did not help | Commits/s | p99 | Cores | The default next to it |
|---|---|---|---|---|
| All ten lanes poll | 1,600,000 | 3.1 | 13.0 | 3.1 on 11.6 |
| 14 lanes | 1,600,000, direct | 7.3 | 13.4 | 4.6 on 12.8 |
| 8 lanes | 1,600,000, direct | 2.0 / 4.4 / 26 | 12.2 to 12.5 | 6.1 / 5.4 / 5.8 on 13.1 to 13.4, with other steal times |
| Forwarders yield after each block | 1,600,000 | 3.8 / 3.3 | 12.1 | 5.2 / 3.1 on 11.7, the first with 2% steal time |
| Rounds of 600 µs, and of 1 ms | 100,000 | 2.9, 3.6 | 2.9, 2.8 | 1.4 on 4.0 |
| One lane and one forwarder, and two lanes, before these changes | 100,000 | 4.6, 2.0 | 1.5, 2.8 | 2.4 on 4.8 |
| 14 lanes | 400,000 over 400 streams | 5.2 | 13.8 | 4.9 on 11.4 |

## More loops than threads

A stream cannot leave its lane, so the alternative is fewer streams per lane. 8da20be8 caps the threads at ten, and lets a saturated thread pass a loop to the least busy one.

| Loops on ten threads | 800,000 with Zipf 1.0: p50 | p99 | Cores | The median write |
|---|---|---|---|---|
| **10** | 0.94 | 1.82 | 8.6 | 0.37 |
| 20 | 0.93 | 1.97 | 9.3 | 0.37 |
| 40, one per stream | 1.05 | 2.16 | 9.8 | 0.44 |

Each loop pads a batch of its own, and takes the sequencer's lock. And there was little to gain: the busiest stream has 280 MB/s, and its three neighbors add about 50. **The tail under skew came
from the cost per byte and from the pool, not from the neighbors.** Two such streams on one lane would still saturate it. That was not measured, and only 40 loops would exclude it.

## Groups in flight

A model without a network offered bytes at a constant rate, and wrote what had arrived. Each cell has the range of six runs of 0.7 s, as the p50
in µs from arrival to durability. A further write started once the given amount was waiting.

| Writes in flight | 1,200 MB/s | 2,450 MB/s | 3,600 MB/s |
|---|---|---|---|
| **One** | 285 to 315 | 351 to 546 | 466 to 1,039 |
| Two, from 128 KiB | 292 to 364 | 440 to 741 | 637 to 1,097 |
| Two, from 384 KiB | 291 to 364 | 370 to 553 | 631 to 1,034 |
| Four, from 256 KiB | 313 to 380 | 409 to 793 | 833 to 2,247 |

One write had a p99 of at most 1.0 ms at 2,450 MB/s. The others had 1.6 to 8.7 ms, though their spinning threads may have caused that. So one group stays in flight.
