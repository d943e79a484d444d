# Why an outage raised the commits' tail

## Problem

With [offloading](object-store.md), a region's outage at 400,000 commits/s failed no commit. But its p99 was twice the control's, the first 2 s of the return had 10 to 56 ms, and the
host used 13 cores instead of 8. The target is 1.5 times the control's worst window. We expected zstd to be the cause of all three. It caused only the last.

## Method

`scripts/measure-offload.py --phases` and `perf record -e cpu-clock`, on 32 vCPUs (AMD Zen 3): 40 synthetic primaries, 80 synthetic standbys, TLS, 600 MB/s of pgbench's WAL, Zipf 0.5, and a directory store on tmpfs.
Outages of 8 to 16 s. Each figure is the p99 over all streams of a window of 2 s. The three series ran on different machines, and the write path changed between them, so compare within a series.

## The profile

Cores by thread, before any change, and after the change of the codec. The second also has record deltas in the forwarders.

| | Control | Outage | Return | Outage, after | Return, after |
|---|---|---|---|---|---|
| Lanes and writer | 5.2 | 5.2 | 5.4 | 5.4 | 6.3 |
| Forwarders | 2.1 | 1.7 | 4.9 | 0.7 | 2.0 |
| Objects' codec | | 2.4 | 4.7 | 0.3 | 0.8 |
| Store's threads | | 0.1 | 0.3 | 0.1 | 0.4 |
| Total | 7.3 | 9.7 | 15.7 | 6.7 | 9.7 |

## Changes

| Series | Variant | Control, ms | Outage, ms | First 2 s of the return | Rest of it | Steal, % |
|---|---|---|---|---|---|---|
| 1 | zstd | 1.9 to 2.3 | 3.7 to 6.2 | 68; 133 | 5.2 to 11.8 | 0.2 |
| | Zero suppression and LZ4, fewer prefetches | | 3.6 to 6.3, and once 44 | 61; 62 | 4.3 to 8.3 | 0 |
| | No compression | | 2.9 to 6.4 | 15 | 5.0 to 9.3 | 0.1 |
| 2 | Record deltas too | 1.8 to 2.1 | 4.3 to 5.7 | 57 | | |
| | **And transient segments** | | 2.4 to 4.7 | 36; 74; 83 | 2.1 to 8.7 | 0 to 2.4 |
| 3 | **And threads started in advance** | 2.0 to 2.3 | 4.6, then 3.0 to 3.5 | 7.3 | 2.4 to 4.0 | 2.5 |
| | The same, as the machine's first run | 4.5 | 6.4 to 11.3 | 214 | 6.2 to 8.9 | 11.5 |
| | **And a yield per block** | | 3.0 to 3.5, then 1.7 to 1.8 | 4.0; 5.1 | 2.4 to 4.3 | 1.1; 1.5 |
| | `SCHED_IDLE` instead | | 3.4 to 4.3, then 1.6 to 1.9 | 34; 78 | 2.1 to 4.1 | 0.7; 0.2 |

1. **The codec** saves 2 cores in the outage and 4 in the return, and no latency: without any compression the tail was the same.
   On one core of a busy Zen 5, pgbench's WAL takes 0.37 bytes per byte at 4,300 MB/s, against zstd's 0.34 at 350. A ledger with UUIDs and full-page images takes 0.59 at 990 MB/s, against 0.51.
2. **A second write per group.** The slowest commits spent 4.1 ms in the write and the wait for it, against 1.2, and the threads for further writes were busy. An outage's first objects are read from the device at a paced rate.
   After 4 s of that, a stream's log went to the [retained segments](segment-lifetimes.md) for 30 s, although its new objects were uploaded at once. The estimate now ignores older objects while another upload can start.
3. **Thread creation.** At the return, the slowest commits waited in their sockets. Stacks at context switches showed lanes in the store's mutex, which one of them held in `pthread_create`.
   That maps a stack, and so waits for the downloads' page faults inside `read`. The store now starts its threads with the process, and touches a buffer before it reads into it.
4. **Any long job delays the write.** With 0.4 cores of jobs that each ran for 8 ms, the slowest writes still took 1.7 ms instead of 0.4. Our explanation, which we did not trace: a direct write completes in a kernel thread that is bound to
   one CPU, and waits there for the end of a job's time slice. 0.4 of 32 CPUs is just over 1% of the writes. Both a yield and `SCHED_IDLE` remove it, but an idle thread also holds locks for longer.
   `yield_cpu` limits its own waiting to a fifth of the time, because some kernels charge a whole slice for each yield.

## Not built

| Option | Why |
|---|---|
| Storing the forwarder's frames | It could save 0.3 cores now. Messages do not end at an object's end, a stream without a current standby has none, and two uploaders would write different bytes |
| Sending stored blocks to a standby as they are | About 1 core during a return. It ties the format of objects to that of the wire, and each block must be decompressed anyway to verify it |
| zstd for objects at low rates | 8 to 13% fewer bytes for a few hours, for a second codec |

## The stall at the return

After those changes, 375523a1 had these figures at 400,000 commits/s, in three runs with at most 0.1% steal time:

| | Control | Outage | Store down | Return | Catch-up, MB/s | Without a store |
|---|---|---|---|---|---|---|
| Worst 2 s, ms | 1.84 (1.46 to 2.52) | 4.46 (3.31 to 5.31) | 5.24 (5.05 to 10.5) | 4.92 (4.52 to 157) | 1,254 | 8.06 ms, 1,104 MB/s |

The stalls, 157 ms and once 91 ms, came in a machine's first runs. We suspected that lanes create worker threads. That was not it: the process went from 159 to 166 threads, and no trace had it among the lanes' long waits.

**It needs memory that the virtual machine has never used.** A return took 700 MB of new memory, in 300,000 page faults, and the hypervisor must supply a page at its first use. We reproduced it at will by first taking the used memory with a
file on tmpfs. `perf record -e context-switches -g --switch-events` on the lanes then showed where they slept for over 1 ms, in the first 0.2 s of an 81 ms stall:

| A lane waited for | In all, ms | Longest | Because |
|---|---|---|---|
| The mmap lock, in a page fault inside `recv` | 118 | 24 | A fault in the kernel takes that lock, and so queues behind each `mmap` of the allocator, which waits for the slow faults. User code takes only its mapping's lock |
| The store's mutex, in `get_object` | 96 | 11; 234 at 40% steal time | The store's threads allocate under it |
| A CPU | 245 | 15 | Up to 16 downloads and 20 decoders ran beside the logins; 7% steal time |

On a busy machine, lanes also slept in `pthread_cond_signal`, which in glibc 2.36 waits until earlier waiters have run.

Each row below is one run, with outages of 4 to 10 s. The runs are from three machines, and steal time confounds them, so only large differences count.

| Change | Memory | Worst 0.5 s of the return, ms | Steal, % |
|---|---|---|---|
| None | New | 382; 120; 81 | 3.7; 1.8; 6.7 |
| None | Used | 15.5 (over 1 s) | 4.1 |
| Readers start 10 ms apart | New | 10 | 1.3 |
| That, and a queue of requests without the store's mutex | New | 35; 73 while traced | 3.1; 0.4 |
| The same | Used | 4.5; 4.1 (over 1 s) | 0.1 |
| Readers 15 ms apart, a semaphore, and 2 download threads | New | 19 | 6.4 |

The trace of the 73 ms had no wait for the store's mutex any more, but still those inside `recv`. So readers now start 25 ms apart, and a connection touches its buffer's new pages before `recv`. The lanes' faults in the kernel went from
2,199 to 0 in a run on a busy machine. The latency of these two steps was measured only [together](#release-040). Two download threads would starve a store on NFS, so that was dropped.

One run on a shared machine, at 50,000 commits/s with the journal on tmpfs and `--phases`, had a window of 461 ms in its return, spent between a commit's receipt and its batch. It was not traced, and the repetitions were too noisy to tell.

## The first seconds of an outage

The windows of 3 to 5 ms coincided with 15,000 to 30,000 reads per second, during which a write took twice as long. Each stream's first object needs the log since its standby's segment start, which lies in pieces of 1.4 KB
in thousands of groups. A journal that grows into unwritten blocks, our earlier explanation, costs nothing: an outage without a store had 1.4 to 1.8 ms.

| Option | p99 of the first 3 s, ms | Steal, % | Decision |
|---|---|---|---|
| Read from the device | 2.7, 2.9, 3.6 | 0.1 | |
| Free a disconnected replica's local log from a lag of 8 MiB | 2.6, 3.0, 2.9 | 0.4 | No clear gain, and a standby would need the store after a brief restart |
| At most three small reads at a time | 6.9, 6.4, 7.5; five slots broke | 15 | The run says little, but the uploads must not be slower |
| **Keep the current segment of a busy stream in memory** | **1.5, 1.5, 1.7**, with no read | 0.1 | Chosen. A host with a store always takes about 550 MB more for 40 streams |

A stream that needs over 5 s per object keeps nothing, since its small messages would pin buffers of many times their size.

## Smaller changes, not measured by themselves

- A window of 3.2 to 4.5 ms recurred every 10 s of a return, when 16 threads deleted 4 GB from tmpfs. A directory store now deletes on two threads, which yield.
- All readers reached the end of the offloaded log together, and took the last gigabyte unpaced. That window had 6.0 ms in one run, and 3.0 and 3.2 in two with the pacing kept to the end.
- A run on a busy machine failed because a returning standby was told that its segment had been removed. By reading, the release of offloaded log can overtake a read of the device, and a standby whose slot is not confirmed yet
  got that error. Such a read now continues in the store. We did not reproduce it.

## Release 0.4.0

[Performance](../docs/performance.md#retention) has dfa0d31b. This is where its time went in the second of the three rounds: cores running, and after the slash threads waiting for a CPU, from `schedstat` over 10 s. The limit is 32 vCPUs.

| Commits/s | Phase | Lanes | Forwarders | Codec | Store | Writer | Benchmark | Median window, ms |
|---|---|---|---|---|---|---|---|---|
| 400,000 | Control | 7.4 / 0.01 | 0.9 / 0.05 | | | 0.4 / 0.02 | 9.0 / 0.13 | 1.4 |
| | Outage | 6.9 / 0.04 | 0.6 / 0.06 | 0.4 / 0.15 | 0.2 / 0.10 | 0.4 / 0.02 | 8.5 / 0.11 | 1.6 |
| | Return | 7.5 / 0.02 | 1.8 / 0.22 | 0.9 / 0.57 | 0.4 / 0.24 | 0.4 / 0.02 | 9.6 / 0.28 | 1.7 |
| 1,200,000 | Control | 8.4 / 0.01 | 2.3 / 0.09 | | | 0.3 / 0.02 | 10.8 / 0.27 | 1.7 |
| | Outage | 8.1 / 0.02 | 1.6 / 0.24 | 0.9 / 0.42 | 0.4 / 0.27 | 0.3 / 0.02 | 9.3 / 0.37 | 1.8 |
| | Return | 6.4 / **2.8** | 5.0 / 2.3 | 2.6 / 3.0 | 1.3 / 1.1 | 0.3 / 0.15 | 11.6 / 2.1 | 52 |

What stands in the way:

- **The return at 1,200,000** takes 27 vCPUs, 12 of them for the benchmark, and lanes then wait for a CPU. The pacing of offloaded log ignores the commits' latency; it should back off, as that of the device's reads does.
  The catch-up reached 3,442 MB/s of the 3,600 that the target needs. The first run's 1.5 to 2.4 s were not profiled.
- **The outage at 1,200,000** had worst windows of 2.2, 4.0 and 1,242 ms. The last came just after the script's time for the store's failure, which its phases place only roughly, and was not traced. While the store is down, the backlog is written to and then read from the device.
- **The return's first window at 400,000** had 2.7, 3.5 and 7.0 ms, and 23 on new memory. It has 40 logins and the first downloads. Its median meets the target by 0.07 ms, against a control whose own worst windows were 1.6 to 2.6.

## The published figures before these changes

`scripts/measure-offload.py --directory DIR --wal FILE --before 2 --after 66 --store-down-at 40` runs 40 streams with PostgreSQL's protocol and TLS at 400,000 commits/s (600 MB/s, Zipf 0.5).
One of each stream's two standbys is offline for 43 GB, ten times the journal of 4 GiB, and the store is down for 1.5 s of that. The primaries and standbys are **synthetic**, and the store is a **directory on tmpfs**.
They share one virtual machine with 32 vCPUs. Three runs alternated with a control of 20 s without an outage, at 0.2 to 0.3% steal time. A cell has the median and the range.

| Figure | Control | Outage | Catch-up | Target |
|---|---|---|---|---|
| Failed commits, broken slots | 0 | 0 | 0 | Met, also with the store down |
| Commit p99, ms | 2.4 to 3.0 | 5.2 (4.9 to 5.4) | 6.8 (6.4 to 7.3) | |
| p99 of the worst 2 s, ms | 5.0 to 5.5 | 8.7 (7.4 to 8.7) | 13.6 (10.5 to 55.6) | 1.5 times the control's: **missed** |
| Catch-up, MB/s | | | 1,248 (1,236 to 1,250) | Twice the write rate: met |

A third control had 27% steal time, a p99 of 310 ms and a worst window of 436 ms. The journal was at most 42% full. The log host used 13 cores and 2.4 GB, against 8 cores and 0.4 GB in the control.

In the simulator, a log host with 17 TB offloaded over 40 streams restarts within 1 s of simulated time. That test's process uses 230 MB, with a million keys of empty objects.
No run has used separate machines, a distributed store, or a real backlog above 43 GB.
