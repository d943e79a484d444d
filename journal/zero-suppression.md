# The journal omits zero bytes

## Problem

1,600,000 commits/s are 2.4 GB/s, and beside a busy log host the disk took 2.1 to 2.2. About a quarter of the bytes had to go. The plan was LZ4 while the writer has a
backlog, for which [the probe paid 5.7 cores](write-at-the-peak.md#compression-before-the-write). The machine has no such cores left at the peak.

## Codec

Bytes per byte, and MB/s on one core (AMD Zen 5), on the last quarter of each WAL file. A stream has about 1.5 kB in a batch when there are 400, and 16 kB at the peak.

| Codec | pgbench, 1.5 kB | pgbench, 16 kB | Ledger with UUID keys, 1.5 kB | Ledger, 16 kB |
|---|---|---|---|---|
| LZ4 | 0.59, 700 | 0.51, 790 | 0.67, 730 | 0.56, 810 |
| LZ4, acceleration 4 | 0.65, 750 | 0.53, 830 | 0.74, 940 | 0.58, 800 |
| LZ4, acceleration 16 | 0.91, 1,580 | 0.70, 1,100 | 0.95, 2,370 | 0.78, 1,330 |
| A bitmap, and the bytes that differ from their predecessor (size only) | 0.83 | 0.83 | 0.91 | 0.91 |
| **A bitmap, and the bytes that are not zero** | 0.63, 14,300 | 0.63, 14,500 | 0.75, 13,500 | 0.75, 8,400 |

Half of pgbench's WAL is zeros: the upper bytes of lengths, identifiers and positions, and padding. The first quarter of the files, with more full-page images, gave 0.67 and 0.81.
LZ4's acceleration loses bytes faster than it gains speed, so at an equal size zero suppression is 6 to 19 times as fast. It needs no history, so small payloads lose nothing.
With AVX-512 it runs at 45 GB/s on cached data, and without at 12. AVX2 gave 17, which did not seem worth a third loop.

It is cheap enough to be always on, so there is no policy, and no mode that only an overload would exercise. A payload that does not shrink is stored as it is. Text and
encrypted columns will gain less. LZ4 was not built into the journal: the probe has that side, and [standbys get LZ4 after this filter](wal-compression.md#the-codec-follows-the-load),
on the forwarders. One compression cannot serve both, because the standbys' would cost the lanes 2 cores on the commit path (computed).

## What it changes in the journal

- **Space is still counted before compression.** Caps and the compactor's guarantee then hold for any log, and compression only adds slack. Counting stored bytes would
  have let a stream's cap depend on the others' data.
- **The checksum covers the stored bytes.** Recovery and the scrub decode nothing, and the checksum has a third fewer bytes to read.
- **A batch's size is unknown when it is staged.** It reserves its uncompressed size in a segment, and gets its offset and sequence once it is sealed. So a lane that is
  preempted while it seals no longer holds up the batches of the others. Compressing each append on arrival was the alternative, but shares and truncations split appends.
- A segment can hold eight times its size in log, which could overflow an extent's 32 bits. An extent ends at 1 GiB.

## Result

40 synthetic primaries with pgbench's WAL, TLS and direct standbys, on 32 vCPUs (AMD Zen 3). Three alternating runs of 6 s, with 1,600,000 commits/s offered. Times are in ms.

| Variant | Thousand commits/s | p50 | Worst stream's p99 | Cores | Steal time, % |
|---|---|---|---|---|---|
| The same code without compression | 1,397 / 1,569 / 1,583 | 721 / 310 / 191 | 1,493 / 554 / 461 | 11.6 / 12.2 / 12.4 | 6.7 / 0.8 / 0.8 |
| **With it**, traced | 1,601 | 2.8 / 2.8 / 2.3 | 16 / 21 / 12 | 13.4 / 13.7 / 13.5 | 4.3 / 1.1 / 1.0 |
| The probe without compression | 1,600 | 1.7 / 1.6 / 1.3 | 6.4 / 5.3 / 5.3 | 9.0 / 9.2 / 9.1 | 2.0 / 1.0 / 0.5 |

An earlier series had 6 to 35% steal time. There the host committed 908,000 to 1,008,000 without compression and 925,000 to 1,625,000 with it, and the probe's p99 was 56 to 76.
