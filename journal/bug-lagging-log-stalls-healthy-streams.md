# Offline or returning replicas stalled the commits of every stream on a host

**Found by** the retention benchmarks, whose [stalls](segment-lifetimes.md#stalls) had no established cause.

## Method

`src/client/load_testing.h` runs the production log host, writer and reader on a modelled serial device, with an open-loop load.
The figures are the longest commit delay in that model, at about a tenth of the benchmarks' rates and capacity. None is from a
real disk: the machine was shared and overloaded.

| Case | Device and log (MB/s) | Streams with current replicas | Lagging streams |
|---|---|---|---|
| One replica of 40 streams is offline, Zipf 1.0, until the host is full | 95 and 68 | Below 1 ms | 48 ms |
| One replica of 16 streams returns | 110 and 69 | 16 ms | 16 ms |
| Both replicas of 8 streams return, and the device cannot carry their catch-up | 85 and 67 | 148 ms | 144 ms |
| **A.** Both replicas of 20 streams are offline, and those of 6 return | 110 and 68 | **4.5 s** | 7.5 s for those that return |
| **B.** One replica of 18 streams is offline, and 8 slots break at a low cap | 90 and 76 | 0.3 s | **3.1 s** |

Reads alone never made commits queue, even on a saturated device. The first case is the benchmark that had stalled on one machine.
There the quiet streams had 25 to 45 ms while the busy ones had seconds, which is what a slow device gives; a shortage of segments
stopped all streams together. So we attribute that run, like the returning region at 900 MB/s, to the device. That remains an inference.

## Causes

A release by some of the streams in a segment leaves it partly live. Once no segment was free, **every append waited for
compaction**, which copies more than it frees and shares the device with the appends.

- A: the streams that lagged took each freed segment. With the extra heads closed, their log also pinned the segments of the others.
- B: an eviction needed a journal that was 70% full. After the breaks it was 40% full, and still had no free segment.
- Two slots at the same position were both evictable, each as the other's substitute. The eviction broke one and freed nothing.
- Compaction preferred segments whose transient log was about to be released.

## Fix

- Up to six segments are reserved for logs that are transient, or that store at most one segment. Other log waits above them.
- When that wait is about to begin, an eviction needs only a third of the usable space to be live.
- The best usable slot never makes log expendable.
- A segment that was closed within the last second is compacted last.

In A, before the margin for evictions was widened by the reserve, the streams with current replicas waited at most 73 ms, and no slot broke instead of six. In B, no commit waited over 29 ms.

## Cost

On a host without free segments, the lagging streams bear the whole wait. In A that was at most 6.8 s for those that returned, and
13.6 s without the last change; in a smaller model it rose from 9 s to over 12 s. A slot with a substitute can break in a journal
that is only a third full, if compaction cannot keep up. A journal of fewer than 30 segments has no reserve. No format changes.

## Still open

The lagging streams' wait comes before their caps. The device cannot carry the log, the catch-up and the compaction at once, and
breaking a last replica's slot is not allowed. Segments per stream would need no compaction, but a write per stream in every group.
`StreamsWhoseReplicasReturnDoNotWaitForCompaction` is expected to fail.

## Tests

`FullHostTest` in `host_load_test.cc`. Its longest delays are 5.0 s without the reserve and 6.5 s without the earlier eviction.
