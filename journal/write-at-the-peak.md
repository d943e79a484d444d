# The write at the peak

## Problem

With [our own TLS records](tls-records.md) and [threads that follow the load](loop-pool.md), 1,600,000 commits/s still saturated a log host, at
1,370,000 to 1,450,000. The lanes are then 63% busy, and the writer always has a write in flight: 5 MB in 2.3 ms, or 2.1 to 2.2 GB/s. In the runs
in between, a stand-alone probe (see [Where the time goes](where-the-time-goes.md)) carries 2.4 GB/s on the same disk, at a p50 of 1.4 ms.

These are single runs of 3 to 6 s on 32 vCPUs (AMD Zen 3), with synthetic PostgreSQL nodes and TLS.

## Why is our write slower?

| Guess | Test | Result |
|---|---|---|
| The device needs more writes in flight | A model without a network | No. [One write](loop-pool.md#groups-in-flight) carries 3.6 GB/s on an idle machine, and more gain nothing |
| The copy past the caches makes the device read from memory | An ordinary copy into the batch | No: 2,102 and 2,108 MB/s, against 2,126 and 2,212 |
| Segment changes, with their index and manifest writes | Segments of 256 MiB instead of 64 | No: 2,157 MB/s. The p99 at 800,000 commits/s stayed at 3.3 ms |
| The pool grows during the run | 2 GiB written in advance | No: 1,440,000 to 1,590,000 commits/s, with groups of unbounded size |
| Allocated or zeroed blocks are slower to overwrite | The model, on files that were first filled in three ways | No: 0.21 to 0.27 ms per write in each |
| The writer wakes ten lanes before each write | It signals only one | No change at the peak |
| The rest of the machine slows the device | No standbys | **The peak is carried**: 2,461 MB/s, at a p99 of 11 ms |

So the virtual disk's rate depends on what else the machine does, probably through memory bandwidth, which we could not measure. The probe leaves it more,
because its primaries and standbys do not encrypt. The bound on a group costs about 8%, since a write has a fixed part of 0.2 ms (computed).

## Compression before the write

The probe has both sides. Six alternating runs of 3 s at 1,600,000 commits/s, with 1 to 9% steal time:

| | p50, ms | p99, ms | Cores |
|---|---|---|---|
| Without compression | 1.4 to 1.9 | 4.1 to 7.9 | 8.7 to 9.1 |
| LZ4 on the disk, which halves its bytes | 0.9 to 1.3 | 6.2 to 10.3 | 14.6 to 14.8 |

It lowers the median, raises the tail, and costs 5.7 cores. The journal [omits zero bytes](zero-suppression.md) instead, which carries the peak.

## The tail below the peak

In traced runs of 3 s at 400,000 commits/s, the slowest 1% of commits spent 3.7 to 5.1 ms of their 4.6 to 6.6 in a write or waiting for one, although the p99 of
writes is under 1 ms. So rare writes of several ms make the tail, and not the lanes. The pool was still growing in those runs. [The next section](#what-makes-a-write-slow) has their causes.

The retention policy, which runs for each acknowledgement, is 1.6% of the host's CPU at 100,000 commits/s, so it was left as it is. The kernel has 55% there, of which a
third is switching threads. The journal's checksum is 5% at the peak, and the check of WAL records 10%. Both stay: one protects the disk's bytes, and the other finds where
a record ends and whether it is intact.

## What makes a write slow

A preloaded library recorded each `pwritev` of the log host and of the probe, with its thread's time in the run queue from `schedstat`. A write is *slow* if it takes over
1 ms plus 0.4 µs per KB. Each cell has three alternating runs, of which 5 s were recorded, with compression and direct standbys. Times are in µs.

| 1,600,000 commits/s | Writes | Median size, KiB | p50 | p99 | Slow writes, ms in all | Of that in the run queue, ms |
|---|---|---|---|---|---|---|
| The probe (2.0 / 1.0 / 0.5% steal time) | 5,164 / 5,334 / 6,396 | 2,104 / 2,060 / 1,772 | 777 / 756 / 648 | 2,305 / 2,206 / 1,681 | 92 / 83 / 57 | 51 / 54 / 44 |
| The log host (4.3 / 1.1 / 1.0%): a write alone | 4,250 / 3,514 / 4,495 | 1,048 / 1,432 / 1,204 | 597 / 805 / 665 | 2,630 / 2,449 / 1,951 | 376 / 249 / 144 | 75 / 100 / 59 |
| Beside a manifest record | 774 / 801 / 848 | 1,612 / 1,596 / 1,380 | 1,223 / 1,135 / 988 | 3,334 / 4,131 / 2,531 | 367 / 346 / 198 | 58 / 95 / 54 |
| Beside an index, or the next segment's first write | 484 / 575 / 541 | 740 / 1,248 / 1,116 | 1,130 / 1,181 / 1,052 | 3,787 / 3,914 / 3,779 | 275 / 334 / 237 | 58 / 83 / 64 |

- **Changes of segment.** A quarter of the writes overlap one of their further durable writes, and those have 63 to 75% of the slow time. A long write is also more likely to overlap
  another, so that overstates the effect. The trace showed two manifest records per change, where one was intended, and two to four writes of the index. Now there is one of each at
  40 streams. The gain of that change alone was not measured.
- **The writer waits for a CPU.** A durable write sleeps at least twice, for the data and for the flush. That is 20 to 41% of the slow time of our writes alone, 55 to 77% of the probe's,
  and 67 to 74% with 400 streams at under 1% steal time. See [below](#the-writers-priority).
- **The device is slower beside us.** The median write takes 0.56 µs per KiB, against the probe's 0.37, or 0.4 against 0.27 without the fixed part. The log host and its benchmark keep 26 vCPUs busy, and the probe 17;
  [the forwarders' experiments](wal-compression.md#why-zstd-raised-the-commits-tail) point the same way.
- **Not causes:** zero filling runs only while the journal is idle, these segments are free long before compaction would consider them, and the watermark is a store to memory. A first write to allocated blocks takes about 130 µs more, and at 40 streams under 5% of the writes are such.

**At 400,000 commits/s, slow writes do not make the p99.** In a run with 0.2% steal time they took 0.5% of the time, and the p99 of a write alone was 0.39 ms, as the probe's. In the round with the least steal time, the
commits' p99 was 2.06 ms, and the probe's 2.16.

## The writer's priority

The commit "Run the journal's writer with SCHED_FIFO where that is permitted" has this variant, which was reverted. On a machine with a load average of 130 it took the writer's time in the run queue from
44 to 63% to under 2%. On an idle one **it raised the tail**. Two alternating runs of 4 s with compressed standbys and at most 3.2% steal time, in ms:

| Variant | 800,000: p50 | p99 | 1,600,000: p50 | p99 |
|---|---|---|---|---|
| **Short time slices** | 1.16 / 1.25 | 3.0 / 3.4 | 2.3 / 2.9 | 52 / 176 |
| `SCHED_FIFO` | 1.11 / 1.03 | 8.7 / 9.6 | 1.7 / 2.3 | 126 / 92 |
| Short slices, and 16 lanes instead of 10 | | | 2.3 / 8.1 | 9.2 / 491, invalid |

Our guess is that the writer, which polls and wakes thousands of times a second, then starves the lane that shares its CPU. A real-time writer that does not poll, or has a CPU of its own, was not tried.

## When lanes stage

800,000 commits/s, three alternating runs of 6 s with at most 1.3% steal time.

| Variant | p50, ms | p99, ms | Cores |
|---|---|---|---|
| **Once per group at the deadline, and at each 64 KiB** | 1.03 / 1.02 / 1.02 | 2.85 / 2.62 / 2.92 | 10.1 / 10.2 / 10.1 |
| The deadline repeats during a slow write (e17ed1de) | 1.08 / 1.02 / 0.97 | 3.51 / 2.95 / 2.69 | 10.6 / 10.2 / 10.2 |
| The same, and at each 12 KiB | 1.01 / 0.94 / 0.91 | 3.70 / 3.38 / 2.92 | 10.8 / 10.6 / 10.6 |

In the simulator, the repeated deadline saves log that arrives during a slow write one whole group. **That did not show here**, so it was removed. The last row is close to a writer that closes
the lanes' open batches, since a lane then stages nearly all input at once. It gains 0.07 ms at the median and nothing at the p99, so that design was not built.

## 400 streams

400,000 commits/s at the default capacity, after [the stall](bug-wal-segments-fill-journal.md) was fixed: p50 2.4 to 3.0 ms and p99 12 to 21, in six runs of 12 s with 0.3 to 3.7% steal time.
The lanes are 85 to 88% busy, because nearly every commit is a message and an acknowledgement of its own. The slowest 1% of commits spend 36 to 42% of their time in the socket, and 5 to 8% in their write.

A stream's log lives for 11 s here, so a journal segment dies gradually, and compaction used to copy its last sixth a second before it was released. It now waits until the live bytes have not halved
for 5 s. In the simulator that took such copies from 9.4 MB to 0. The p99 did not change: 11.8 / 16.5 / 14.3 ms before, and 20.7 / 12.6 / 14.9 after, traced.

Free segments were reused in the order of their release, so after a backlog the appends cycled through the whole pool, which this disk [writes at a quarter of its rate](segment-lifetimes.md#stalls).
The most recently freed ones now come first. A simulated journal rewrites at most 16 files instead of 146; the effect on a real disk was not measured.

## A change of segment without further writes

Skipping the index, the manifest record and the second write of a split group altogether, which is unsafe, gave an upper bound. With quiet streams, in runs of 3 s before the record deltas:

| Commits/s | With those writes: p50 / p99 (steal, %) | Without |
|---|---|---|
| 1,200,000 | 2.6 / 10 (6.6), 1.8 / 6.7 (1.3) | 1.6 / 6.5 (1.6), 1.4 / 5.1 (0.5) |
| 1,600,000 | Saturated at 1,451,000 (3.2) | 2.7 / 30 (1.8) |

The safe form applies to transient segments, while they are filled and released within seconds and a third of the pool is unused:

- **The index is written 3 s later**, and not at all if the segment is free by then. A crash leaves those segments without one, and their first reader rebuilds it.
- **One manifest record names three successors.** The pool keeps four more spare segments, and a restart scans up to two more full ones. That restart was not timed.
- **The head is retired before a group would span two segments**, which leaves at most 1/32 of it unused.

At 1,600,000 commits/s the manifest's writes fell from 65 to 12 a second. The worst stream's p99 was 9.8 and 5.6 ms with the three, and 11.3 and 8.7 without, in alternating runs of 3 s with 0.8 to 2.8% steal time.
That is within the spread of such runs, and the three were not measured separately.

Deferring every index failed `LeavesMostlyLiveSegmentsAndReadsThemOnceForAllLogs`: after a crash, a backlog's segments were read twice. A first version was also off while any other head was open,
and so never applied beside a quiet stream.

## Several groups in flight

The commit "Keep the variant with several groups in flight" has a writer thread per group, and a window of bytes per lane instead of a share per group. **It gained nothing.** One run of 3 s each, before the record deltas:

| Writers, window | Thousand commits/s in overload | Quiet streams: p50 / p99 |
|---|---|---|
| One, 4 MiB | 1,802 | 6.2 / 20 |
| Two, 3 MiB | 1,721 | 6.5 / 23 |
| Two, 2 MiB | 1,728 | 4.1 / 12 |
| Three, 3 MiB | 1,751 | 6.6 / 22 |

At 1,200,000, two writers had a p99 of 12.6 and 13.6, and one had 10 and 6.7. `fio` explains it: only the bytes in flight count on this disk. One write of 1 MiB carries 2,677 MB/s in 362 µs, and two of
512 KiB carry 2,651 in 366 µs.

## The second write for quiet streams

A quiet PostgreSQL stream keeps its current WAL segment for a minute, so its log goes to [the retained head](segment-lifetimes.md), and each group with one of its commits takes two writes.
**That is now the largest cost in the journal.** Ten streams of 200 commits/s, in runs of 3 s with at most 1.1% steal time:

| Commits/s | Without them: p50 / p99 | With them | Groups with two writes |
|---|---|---|---|
| 400,000 | 0.83 / 1.7 | 0.89 / 2.0 | 45% |
| 1,600,000 | 1.1 / 2.8 | 1.8 / 5.6, and 3.2 / 9.8 | 72 and 90% |

At the peak, the time between two of the writer's own writes grows from 70 to 230 µs. Starting the larger write on the writer's thread, and the smaller on a worker, changed nothing (1.9 / 6.8).

Not built: write quiet log into the transient batch, keep its blocks in the block cache, and let compaction move it as soon as the rest of its segment is released. That would replace about 950 further writes a second by
about 40 (computed). It needs a limit that keeps compaction from [becoming what appends wait for](fair-lanes.md#quiet-streams-pinned-the-segments).

## Not tried

- One checksum for the journal and the WAL's records. After compression the journal's is under 1% of a profile of the host.
- A smaller share of a write for PostgreSQL's bulk loads. Two of them commit 487 MB/s, which adds about 150 KB or 0.06 ms to a write (computed).
- Mounting with `lazytime`. Each write changes the file's modification time, which ext4 may write with the next flush.
- Moving one stream to another lane. Streams are spread by count, so those of one lane share one core.
