# Compaction, or segments of a lagging stream's own

Option 3 was adopted later, and the cache removed; see [segment-lifetimes.md](segment-lifetimes.md).

## Problem

Segments interleave all streams, so one lagging stream of 40 pins every segment: 430 GB would pin
17 TB. Its bytes must end up in segments of their own, without slowing the other streams.

## Options

1. **Compact from disk.** Once a segment is 5 s old and at most 1/6 live, read its live bytes and
   write them to an output segment. This was the first version.
2. **Compact from memory.** The same, but what a recently compacted log appends is also kept in
   memory until its segment is compacted. The files and the crash cases are those of option 1.
3. **Own segments only.** A lagging log is written straight from memory to its own segments, with
   its own flush, and never to the shared ones. Each byte is written once.

Options 1 and 2 are product code: option 1 is what happens when the cache misses. Option 3 was built
only as `--separate-journal` in the benchmark: a second journal on the same device holds the lagging
logs from the start. It has no detection of lag and no switching, so it is that design's best case.

## On the simulated disk

`journal-benchmark interference --lagging 1 --preload 1GB`, seeds 1 to 3: 400,000 commits/s over 40
logs, with the replica offline. The device serves one operation at a time: 35 µs plus 1.3 GB/s for a
read, 80 µs plus 3 GB/s for a write, then 50 to 100 µs that overlap with other operations. There is
no network and no CPU time. Latency is that of the other logs.

| Design | p50, µs | p99, µs | p99 ratio | Reads/s | Written per byte |
|---|---|---|---|---|---|
| No lagging log | 344 | 479 | | 0 | 1.055 |
| 1, with the first I/O budget (a0e2c1a) | 376 | 1,081 | 2.26 | 3,700 | 1.072 |
| 1, with the [paced budget](retention.md) | 364 | 737-770 | 1.54-1.61 | 3,950 | 1.076 |
| 2 | 344 | 565 | 1.18 | 0 | 1.080 |
| 3 | 352 | 495-499 | 1.04 | 0 | 1.070 |
| 2, five lagging logs | 352 | 589-598 | 1.24 | 0 | 1.179 |
| 3, five lagging logs in one separate journal | 348 | 483 | 1.01 | 0 | 1.070 |

We had expected compaction to cost write bandwidth. It cost reads: the lagging log has about 3.5 KB
in each batch, so 15 MB/s of log takes 3,700 reads per second, each of which delays a write.

## On the real disk

A whole witness at 380,000 commits/s, with one replica 3 GB behind and offline. The figure is the
other streams' p99, and its ratio to the undisturbed run of the same round. The two versions
alternated. The second row includes the paced budget.

| Version | Round 1 | Round 2 | Round 3 | Written per byte |
|---|---|---|---|---|
| Option 1 (a0e2c1a) | 4,457 µs, 1.94 | 2,917 µs, 1.47 | 3,703 µs, 1.93 | 1.030-1.034 |
| Option 2 (9010852) | 2,655 µs, 0.90 | 2,196 µs, 1.18 | 3,408 µs, 1.42 | 1.046 |

The ratio of 0.90 shows the noise of the undisturbed runs, whose p99 was 1.9 to 3.0 ms.

## Decision

Option 2. Option 3 measures better in the model, but it needs compaction anyway: lag is known only
after the bytes are in shared segments, and idle streams pin segments too. It would add a second
head to recovery and a switch of heads to every log. Its second flush also overlaps with the first in
the model, whereas [two writes in flight](group-commit.md) gained nothing on the real disk. It was
not measured there.

The cache holds at most 384 MiB for each journal, which is 5 s of 80 MB/s (computed). Beyond that,
and for the first 5 s of a lag, compaction reads from the disk.

Copying a live share s once multiplies the writes by 1 + s. So while the pool can grow, the share is
limited to 1/6, and the mostly live segments of a region outage are not copied at all.
