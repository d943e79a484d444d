# The write at the peak

## Problem

With [our own TLS records](tls-records.md) and [threads that follow the load](loop-pool.md), 1,600,000 commits/s still saturate a log host, at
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

It lowers the median, raises the tail, and costs 5.7 cores. **It was not built in the journal**, where an entry and its index would need a stored size
beside their length, in every reader and in compaction. We decided that on these figures, before the later runs showed that the product, unlike the
probe, stays below the peak. It is now the next step: about a quarter of the bytes must go, so a lane could compress only while the writer has a backlog.

## The tail below the peak

In traced runs of 3 s at 400,000 commits/s, the slowest 1% of commits spent 3.7 to 5.1 ms of their 4.6 to 6.6 in a write or waiting for one, although the p99 of
writes is under 1 ms. So rare writes of several ms make the tail, and not the lanes. The pool was still growing in those runs. Their cause is not isolated.

The retention policy, which runs for each acknowledgement, is 1.6% of the host's CPU at 100,000 commits/s, so it was left as it is. The kernel has 55% there, of which a
third is switching threads. The journal's checksum is 5% at the peak, and the check of WAL records 10%. Both stay: one protects the disk's bytes, and the other finds where
a record ends and whether it is intact.

## Not tried

- Letting the writer close the lanes' open batches, as the probe does. Lanes now stage at 70% of a group's expected duration, and later input waits a group more.
- Copying a batch before it gets its sequence. A lane that is preempted in between delays the batches of all later lanes.
- Moving one stream to another lane. Streams are spread by count, so those of one lane share one core.
