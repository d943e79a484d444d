# The path of a batch to the disk

The single writer described here was replaced by [lanes](lanes.md).

## Problem

The [baseline](baseline.md) saturated at 780,000 commits/s (1.2 GB/s), where the probe still had a
p99 near 1.5 ms on the same disk.

## Roofline

| Resource | Cost | Limit for 1,500 B commits |
|---|---|---|
| Disk | A durable write takes about 160 µs plus 1 µs per 2.5 KB (fio: 159 µs for 4 KiB, 301 µs for 512 KiB, 881 µs for 2 MiB) | 1.4 M/s, at the 2.1 GB/s of 2 MiB writes |
| Disk, at a p99 of 2 ms | A commit waits for up to two writes, and writes grow without bound near the limit | The probe's headline, 0.7 to 1.0 M/s |
| Copies | Four in the witness: from the socket, into the batch, and to two replicas | 6 GB/s at 1 M/s; 29% of the profile with the zeroing of socket pages, and checksums 5% |
| TCP | One segment per commit, and one acknowledgement per stream and batch | 63% of the profile, with its copies. On loopback that includes the peer's receive path |
| Wake-ups | 50 µs each; five per commit at the baseline | 250 µs of latency |

So 1.6 M incompressible commits/s (2.4 GB/s) do not fit this disk, whatever the software does.

## Options

We logged the start, duration and size of every write. The disk's throughput was not the problem:
the time between writes was, and a stall of 1 to 2 ms at each change of segment, about ten times a
second. Each row has three alternating runs of 2 s, with 40 streams and 80 replicas, no polling, and
at most 0.2% steal time. Latencies are in µs.

| Variant at 800,000/s, 4 shards | p50 | Worst stream's p99 |
|---|---|---|
| Batches in 4 KiB pages | Saturated at 762,000, 767,000, 763,000 | |
| **Batches in huge pages** | 1,754, 1,541, 1,803 | 6,620, 3,408, 9,176 |
| Spare segments filled with ones, not zeros | 1,868, 1,573, 1,442 | 9,700, 3,933, 3,376 |
| Segments of 512 MiB, not 128 MiB | 1,901, 1,328, 1,672 | 6,161, 3,146, 4,588 |

The next table starts from all the chosen changes, and each row undoes or adds one.

| Variant at 700,000/s, 8 shards | p50 | Worst stream's p99 |
|---|---|---|
| **Chosen** | 828, 885, 828 | 2,130, 2,360, 1,688 |
| Write by a worker thread (`--write-mode asynchronous`) | 967, 1,082, 1,041 | 2,098, 2,081, 2,130 |
| Two writes in flight | 1,213, 1,115, 1,229 | 3,998, 2,163, 2,229 |
| Sleeping at once on the batch's locks | 984, 910, 893 | 2,294, 2,032, 1,901 |
| The index in one write, not in parts of 64 KiB | 885, 844, 885 | 2,229, 2,458, 2,016 |
| Shards copy every append at once, not from 8 KiB | 787, 771, 779 | 1,934, 1,950, 7,078 |
| The probe, receiving straight into the batch | 648, 639, 623 | 1,278, 1,311, 1,147 |
| The probe, with a copy into the batch (`--copy`) | 689, 656, 623 | 1,328, 1,688, 1,377 |

## Decisions

- **Huge pages** removed the saturation. A 2 MiB write has 512 small pages, and the device takes
  254 segments per request.
- **The journal's thread writes and blocks**, which saves two wake-ups and about 180 µs of the p50.
  The first version copied the backlog into the next batch before it started the write, so the disk
  waited for the copy when the load was highest. Shards now do that copy. A blocked thread cannot
  notice a stalled device, so `check_progress` compares the write's start time instead.
- **One write in flight.** This disk is serial, so two only halve the batches. Try more on NVMe.
- **Spinning briefly on the locks** gains 25 to 150 µs of the p50, for 0.4 cores.
- **The index in parts** shortened the first write after a segment change to 0.5 to 0.8 ms; it had
  been 0.9 to 2 ms in the first series. Its effect on the p99 is within the noise.
- **Copying every append at once** gains about 65 µs, but splits a log into more entries per batch,
  which enlarges the index and fragments a lagging replica's reads. Not adopted.
- **Receiving straight into the batch** was compared in the probe only: the copy costs at most 40
  µs of the p50, and 50 to 380 µs of the p99. The witness must parse and verify bytes before it
  assigns them to a batch, and it keeps them for forwarding after the batch's buffer is reused, so we
  kept the copy.
- We guessed that the virtual disk did not allocate blocks of zeros. Filling with ones changed
  nothing beyond the noise, and neither did larger segments.

What remains between two writes is 90 to 130 µs without polling: updating the catalog, waking the
shards, and copying the appends below 8 KiB. A second thread per device could overlap the first two
with the next write. That is untried.
