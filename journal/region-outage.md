# The stall of a region outage is the device's

## Problem

At 1,600,000 ledger records/s (1.2 GB/s on the device), an outage of one region stalled every stream after a few seconds, before any
replica had returned. Earlier runs of `fio` had slowed on never-written blocks, but none ran beside the benchmark. The suspects were the
journal's preparation of segments, ext4's conversion of unwritten extents, and the device.

## Method

`scripts/measure-outage.py` on f4c5301, on an otherwise idle virtual machine with 32 vCPUs and one virtio disk (ext4, `discard`). Native protocol
without TLS, compressible records, synthetic nodes; 40 streams, 8 lanes, 6 forwarders. One replica of each stream is offline from second 2 to
second 10 of 13. The five cases alternated three times, with pauses of a few seconds. `fio` writes 512 KiB at a time, direct and durable, at 1.2 GB/s.

| Case | At 1.2 GB/s for | Then, MB/s | p99 before, ms | Failed commits | Steal, % |
|---|---|---|---|---|---|
| Outage, default spare space | 9 / 9 / 9 s, of which 6.5 in the outage | 490 to 700 | 2.4 to 6.6 | 0 / 0 / 0, at a p99 of 3.4 to 4.2 s | 0.1 / 0.1 / 0.8 |
| Outage, 16 GiB written in advance | 7 / 0 / 0 s | 420 to 900; one run recovered for 7 s | 5.0 to 11.8 | 1,419,927 / 0 / 3,955,603 | 2.7 / 6.5 / 1.3 |
| `fio`, a new file of 15 GiB | 7 / 9 / 12 s | 380 to 450 | | | |
| `fio`, that file again | 0 / 0 / 0 s | 310 to 1,280, mostly under 700 | | | |
| `fio`, a ring of 1 GiB, for 8 s | All 8 s, three times | | | | |

## Result

- **`fio` alone stalls after the same 8 to 14 GB, and to a lower rate than the journal.** In the second in which commits stall, a request of the
  device goes from 0.2 to 11-14 ms. Until then the outage's p99 is like that of the two seconds before it (3.0 to 6.6 against 5.6 to 6.2,
  2.4 to 3.2 against 4.0 to 4.8, and 3.4 to 5.4 against 7.7 to 7.8). So retention costs nothing measurable, and there is no fault of the journal to fix.
- **"Never-written blocks" was a wrong guess.** Rewriting a large file is as slow, and a prewritten journal is worse, because writing it in advance
  uses up the same allowance: 12 s later, two runs were slow from their first second.
- What matters is the number of distinct blocks written recently. That fits a write-back cache of about 10 GB below the virtual disk, which drains at
  400 to 650 MB/s; we cannot see that layer. The ring's control wrote only 9.6 GB, so it is weak by itself, but the published runs rewrite a small
  ring for 20 s without a stall.

So every figure of this machine above about 500 MB/s holds only while replicas are current. That rate is 330,000 commits/s of
PostgreSQL's WAL, or 650,000 ledger records/s (computed; no long outage ran at it).

## Options

| Option | Decision |
|---|---|
| Write more spare segments in advance | Rejected: measured above |
| Break lagging slots when the device saturates, to return to the ring | Rejected: it gives up a region's replicas for what may be a burst, and the host cannot tell this overload from any other |
| Compress the backlog on the device | Would raise the rate about threefold for WAL, but belongs to the write path's format |
| Move the backlog to an object store from memory | The remedy that keeps the ring small; see [object-store.md](object-store.md) |
| Size a host by its device's sustained rate | In the manual now |

## Figures of the native protocol, before 0.4.0

Times are in milliseconds, and a cell lists every run.

One replica of each affected stream is offline, and the other stays current. For 0.1.0, the worst window
pools the streams, which understates it.

|Case|Worst window|Catch-up (MB/s)|Bytes written per byte|Broken slots|Fill at first break|0.1.0|Steal (%)|Commit|Target|
|---|---|---|---|---|---|---|---|---|---|
|An outage fills the host; 400,000/s, Zipf 1.0|2,181/323/1,812/7.47/6.42/34.6/7.73/4.72/12.2||1.05/1.06/1.06/1.07/1.06/1.05/1.06/1.07/1.07|27/27/27/27/27/27/28/27/27|0.84/0.84/0.84/0.84/0.84/0.65/0.84/0.84/0.84|∞/∞/∞|0.8/0/0/0.1/1.7/10.7/2.4/0.1/0.1|7bb0925|2 ms: **missed**; 1.1 bytes: met|
|A fifth of the streams lag; 600,000/s|4.79/4.26/4.79||1.06/1.06/1.06|8/8/8|0.85/0.86/0.86|4,563/∞/4,966|0.1/0/0|7bb0925|2 ms: **missed**; 1.1 bytes: met|
|A region returns; 600,000/s, Zipf 1.0 (runs: 3 with failed commits)|∞/∞/∞|42.9/483/78.8|1.02/1.04/1.04|1/0/1|0.85/0.85||0/0/0|7bb0925|5 ms: **missed**|
|A region returns; 400,000/s, Zipf 1.0|5.31/4.59/4|723/717/728|1.06/1.06/1.06|0/0/0|||0/0.1/0|7bb0925|5 ms: **missed**|
|A region returns; 400,000/s|106/4.65/2.72|781/851/951|1.05/1.06/1.06|0/0/0|||0.1/0/0|7bb0925|2.5 ms: **missed**; 1,200 MB/s: **missed**|
|The same with ledger records|6.75/3.87/5.11|721/687/970|1.08/1.08/1.08|0/0/0|||0.2/0.7/0.2|7bb0925|2 ms: **missed**|
|2 GB behind on a quiet host|2.49/2.52/2.72|1,310/1,451/1,406|2.67/2.67/2.67|0/0/0||1.23/1.29/1.11|0/0/0|7bb0925|500 MB/s: met|
|40 GB behind; 380,000/s||54/55/59|1.05/1.05/1.05||||0.9/0.2/0|676e3fe||

**A device must sustain the log on never-written blocks**, because a backlog reuses no segment. In the outage, all three runs on one
machine had a window of 0.3 to 2.2 s, probably for that reason, and none of six on another. A region's return at 600,000/s writes 900 MB/s of new blocks, and commits fail
(∞) once this disk slows down, as it also does for `fio`. [The journal](segment-lifetimes.md#stalls) has the traces.

On a full host, all six runs of 0.1.0 were invalid. On the quiet host, it caught up at 68 to 70 MB/s.
