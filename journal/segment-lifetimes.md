# Segments by lifetime, eviction and pacing

## Problem

In 0.1.0 every segment mixed all streams. When a region outage filled a host, breaking the largest stream's slot freed a
fraction of each segment, and appends waited for compaction: 1.9 M commits failed in 30 s. With a fifth of the streams
lagging, the others' p99 reached 4 to 5 s. A catch-up was paced against the undisturbed flush latency, so it read 37 to
62 MB/s on a quiet host, and a promotion's copy paused commits for up to 42 s.

## Design

[compaction.md](compaction.md) had rejected separate segments because they need compaction anyway. That is still true, but
compaction copies three bytes for each that it frees when segments are 77% live, so it cannot be what appends depend on.
The cache of lagging log for compaction is removed; 51d82b1 has it.

- Log that cannot be dropped has its own head. Otherwise a few quiet streams would pin every segment of a broken group.
- Expendable log has a head per lane. With one for all, any eviction would break every lagging slot of the host.
- The extra heads exist only while at least five segments are available, so the reserves still cover one head.
- Transient log joins another class's batch if it is at most an eighth of it, which saves a write for quiet streams.

## Runs

One run each, on the blocking lanes unless stated. The figure is the highest p99 of a group in a 2 s window.

| Change | Region outage, 400,000/s | A fifth lag, 600,000/s |
|---|---|---|
| Classes and eviction | 2.4 to 8.8 ms, then 1,174 ms when the replicas returned (0.5% steal) | 3.4 to 13 ms, and 191 ms for 6 s (3.2% steal) |
| Plus a priority per reader, a longer tail in memory, and the copy past the caches | 2.5 to 4.5 ms | 2.8 to 4.8 ms |
| Asynchronous lanes | Not run | 2.5 to 4.2 ms |

No commit failed. Slots first broke at 84 to 85% of usable, by the host cap, so these runs do not show what eviction gains
alone. The second row's three changes were not measured separately. Our explanation of the stalls in the first: near the
host cap a busy stream's cap is tens of MB, its current replica fell out of the 8 MB in memory, its reads were paced with
those of the lagging replicas, and the stream was throttled.

A returning region at 600,000/s first had p99s of 60 to 500 ms *before* any read. The busiest stream was limited to
512 KiB per batch while two classes took turns. With 1 MiB and asynchronous lanes it was 3.0 to 3.8 ms.

## Pacing

The rate of reads follows the tail of the batches' latency, in windows of 50 ms.

| Case, asynchronous lanes | Catch-up | p99 per 2 s window |
|---|---|---|
| 40,000/s, one replica 2 GB behind | 934 MB/s | 2.1 to 3.7 ms |
| 200/s, the same (blocking lanes) | 1,355 MB/s | 0.9 to 1.4 ms |
| A region returns at 400,000/s | 311 MB/s, against 600 MB/s of new log | 4.0 to 5.1 ms; 2.6 to 3.1 before |
| A region returns at 600,000/s | 298 MB/s, against 900 MB/s | 3.5 to 5.2 ms, and one window of 310 ms |

**The backlog does not shrink at 400,000/s**, where 0.1.0's floor made it shrink. The commits are near the limit before any
read, and the device reads 1.4 bytes per byte of log. We suspect that verifying the reads delays the lanes. The window of
310 ms came with about 15 GB in never-written blocks, where this disk is known to slow down; there was no control run.

### With groups

A region returns after 5 s at 400,000/s with Zipf 1.0; three runs each, with at most 0.2% steal time.

| Variant | p99 per window during the outage | During the catch-up | Catch-up | Bytes read per byte |
|---|---|---|---|---|
| [Groups](lanes.md#groups), an expendable head per lane | 2.2 to 3.2 ms | 4.5 to 8.1 ms | 437 to 481 MB/s | 1.25 to 1.39 |
| One expendable head, and reads verified on the journal's loop | 2.0 to 2.2 ms | 3.3 to 6.2 ms | 421 to 465 MB/s | 1.31 to 1.42 |

The two changes were not measured separately. Every head costs a write in each group, and blocks that were never written cost an
update of the inode too. So expendable log now shares the retained head until a third of the usable space is live. The evictor
then picks its group by the median byte, because the median segment is a shared one, which would have broken every slot.

That change, reads of 256 KiB and a deeper queue were tried only on machines with 5 to 35% steal time. There the bytes read per
byte fell to about 1.05, and at a fixed pace the larger, deeper reads doubled the catch-up, to 547 and 603 MB/s. Latency could
not be compared, so the size and depth are unchanged.

## One series for all lanes

Each head costs a write in every group. With a fifth of the streams lagging at 600,000/s, in two runs of 8 s each with at most 0.1%
steal time:

| Variant | p99 (ms) |
|---|---|
| An expendable head per lane | 4.79, 3.9 |
| The same, and a group's writes in sequence | 6.42, 5.05 |
| One expendable head | 3.64, 3.08 |
| One head, and writes in sequence | 3.67, 3.38 |
| One head, and the writer polls for 500 µs | 3.18, 3.25 |
| No backlog | 1.7, 1.74 |

64fcfca built the single head. In full runs its worst window was 3.5 to 4.1 ms, against 4.3 to 9.7. But an eviction then broke all 40
lagging slots instead of 27, and the outage had windows of 881, 187 and 998 ms. We blamed the eviction, and 7bb0925 reverted it.
**That guess was wrong:** the next three runs, with a head per lane, stalled too. The revert stays, because it saves a third of the
replicas a resync for about 1 ms.

## Stalls

All on 7bb0925, with the device's counters sampled every 2 s. A modelled device later showed
[two stalls that the journal caused](bug-lagging-log-stalls-healthy-streams.md).

**A region returns at 600,000/s.** Commits failed in three of three runs. After about 11, 22 and 22 GB, the device's writes fell from
950 to between 400 and 650 MB/s, and a request took 3 to 5.6 ms instead of 0.1 to 0.4, with reads at 10 MB/s or less. `fio` alone,
writing a new file at 955 MB/s on another machine, fell to about 410 MB/s after 13 to 14 GB in three of three runs. So pacing cannot help: the log
alone exceeds what the device sustains. An earlier `fio` run held 900 MB/s for 30 s, and two of three runs of 7c0ee50 had no stall, so
the threshold depends on the machine.

**An outage fills the host.** The worst windows were 2,181, 323 and 1,812 ms on one machine, with no trace. On a second one, six runs
had 4.7 to 12.2 ms, except 34.6 with 10.7% steal time, and the device never slowed; a pause of 45 s before the run made no
difference. The case writes 12 GB of new blocks, near the threshold above, and the quiet streams' p99 rose to 25 to 45 ms in the
stalled runs. That suggests the device, but does not show it. In the run with 10.7% steal time, the last status before the first break showed
65% of usable space, below the rule's 70%; whether that sample was stale was not examined.
