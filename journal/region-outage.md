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
