# Sharing the device and the shards with lagging replicas

## Problem

A replica that catches up reads from the device that every commit waits for. The targets, at half of
the host's peak: the other streams' p99 within 1.25 times beside one lagging replica or a bulk load;
after a region outage, a catch-up at twice the ingest rate or the disk's limit, with p99 within 1.5
times. [Compaction](compaction.md) covers the time while a replica is offline.

Real-disk figures are from `scripts/benchmark-retention.py --rate 380000` (570 MB/s), three rounds. A
ratio is to the undisturbed run of the same round, whose p99 was 1.8 to 3.0 ms. Steal time was at
most 2.2% unless stated. a0e2c1a and 9010852 alternated; 6cf5481 ran later, on another instance.

## The first budget

One token bucket of 4 MiB received an adaptive rate plus twice the bytes appended to each lagging
log, and released reads of 256 KiB. It had two faults:

- A full bucket released a burst of reads, and a write waited behind them.
- After a region outage its floor was twice the whole host's ingest. The disk cannot read that beside
  the writes, so commits queued for up to a quarter of a second.

## The paced budget

The floor and the adaptive rate have separate buckets that hold a few batches' worth. Reads shrink to
64 KiB under load, and the adaptive rate is charged a fixed cost for each operation. The floor moves
between 1.25 and 2.25 times the ingest, following the flush latency. A shard takes at most 256 KiB
from one read instead of 1 MiB. These changes were measured together, and with compaction from memory.

| One replica catches up 3 GB | p99 ratio | Catch-up, MB/s (ingest 14) |
|---|---|---|
| First budget (a0e2c1a) | 2.89, 1.39, 1.62 | 68, 108, 85 |
| Paced (9010852) | 1.02, 1.35, 0.96 | 50, 61, 54 |

| 40 replicas catch up 3 s | p99, ms | p99 ratio | Catch-up, MB/s | Read per byte |
|---|---|---|---|---|
| First budget | 143, 19, 254 | 62, 9.7, 132 | 1,112, 1,181, 1,045 | 0.92-0.97 |
| Paced | 8.9, 9.4, 118 | 3.0, 5.1, 50 | 719, 719, 713 | 1.01 |
| Paced, `--min-catch-up-ratio 0` | 5.9, 6.5, 15.6 (4.3% steal) | 2.0, 3.5, 6.5 | 269, 376, 110 | 1.03-1.08 |
| Paced, results from at most 2 MiB of a segment (6cf5481) | 5.7, 11.0, 5.0 | 1.9, 4.9, 2.8 | 722, 721, 722 | 1.01 |

The last row rests on this reasoning: the 40 readers of a shared segment complete with the same
device read, so each shard verified and sent ten large results at once. Its gain is within the noise.

No setting meets both outage targets on this disk. Without a floor the replicas get less than the
ingest rate and never catch up, and p99 still misses. So the default keeps a floor of 1.25, which
catches up in four times the length of the outage (computed).

## Tried without gain

The undisturbed latency is the mean of the batches that met no background I/O. We suspected that it
drifts upward, because a batch after a delayed one is larger. Counting only the third undisturbed
batch in a row, with a tolerance of 1.2 instead of 1.1, left the outage on the simulated disk at a p99
of 4.8 to 5.0 ms (4.7 to 5.0 before). It was dropped.

## A bulk load

One stream writes 1 MiB records as fast as it can, and gets its [share](group-commit.md#fair-batches)
of each batch: about 300 MB/s, which raises the device's load by half.

| Version | p99 ratio | Bulk, MB/s | Witness memory, MB |
|---|---|---|---|
| a0e2c1a | 1.79, 1.40, 1.44 | 293-307 | 77-80 |
| 9010852, with the same path for a bulk load | 1.04, 1.58, 1.37 | 295-298 | 75-77 |
| At most 128 KiB per `send` instead of 512 KiB (6cf5481) | 3.29, 3.03, 3.60 | 247-279 | 376-391 |

We guessed that large sends to the bulk stream's replicas delayed its shard. Smaller sends made it
worse. The memory suggests that those replicas fell behind and were served from the disk; that was
not confirmed, and the benchmark moved the bulk primary to another thread in the same commit. The
limit is 512 KiB again. A smaller share of each batch is tried under [Queue depth](#queue-depth).

## The device's limit

`scripts/measure-read-interference.sh` runs the probe at 380,000 commits/s beside two reads in flight
from fio. Each case ran once, with no steal time. The probe's p99 alone was 975 µs beside the 4 GB
file, which the virtual machine's host probably cached, and 1,115 µs beside the 40 GB file.

| Reads | 4 GB file: MB/s, p99 ratio | 40 GB file: MB/s, p99 ratio |
|---|---|---|
| 64 KiB at 60 MB/s | 60, 1.09 | 60, 1.38 |
| 256 KiB at 60 MB/s | | 60, 1.26 |
| 256 KiB at 700 MB/s | 701, 1.38 | |
| 256 KiB at 1,140 MB/s | 1,143, 1.50 | |
| 256 KiB, unlimited | 1,550, 1.66 | 1,451, 2.53 |
| 1 MiB, unlimited | 2,114; commits saturate | 2,005; commits saturate |

So we had been wrong to blame the disk for all of the outage's p99: at 730 MB/s the witness had a
ratio of 2.3 to 4.3. For a cold backlog, on the other hand, the device alone already misses 1.25.

## Queue depth

A trace of the outage showed that the writes themselves were slow: their p99 rose from 0.45 ms to 1.5
to 2.3 ms. The journal's thread blocks in each write, so it submitted a whole batch's reads just
before one. A slow write made a larger batch, which earned more reads. Also, 154,000 page faults fell
in the first second, as the block cache and the streams' tails grew.

Each row adds to the row that it names. The undisturbed p99 was 1.2 to 1.5 ms, and steal time at most
2%, unless it is given in parentheses. The last five rows are from another instance.

| Variant | p99 during the catch-up, ms | Catch-up, MB/s | Memory, MB |
|---|---|---|---|
| Paced budget | 7.1, 4.1, 4.1 | 717-724 | 720 |
| A: no tail for a reader that is on the disk | 7.7, 5.8, 4.2 | 714-732 | 368 |
| B: A with a block cache of 64 MiB | 5.8, 5.6, 3.9 | 718-723 | 164 |
| B, half the running bytes, a smaller bucket | 7.1, 4.0, 3.3 | 698-743 | 166 |
| C: B with two reads in flight | 3.2, 2.6, 2.5 | 547-693 | 167 |
| C with results from 512 KiB of a segment | 3.4, 2.6, 2.9 | 442-533 | 183 |
| B with one read in flight | 2.9, 2.4, 2.7 | 349-440 | 171 |
| **The same with asynchronous writes** | 2.9, 2.8, 2.5 | 707-728 | 165 |
| B with three reads in flight | 365 (24%), 419 (20%), 3.4 | 176, 183, 690 | 164-374 |
| B with two reader threads | 11.8 (4%), 403 (18%), 4.5 | 680, 487, 717 | 168-327 |
| D: B with one reader thread | 10.2 (4%), 3.0, 4.1 | 541, 811, 718 | 165 |
| D with reads of 128 KiB | 4.8, 4.1, 4.0 | 524-557 | 165 |
| D with results from 1 MiB of a segment | 5.6, 3.9, 4.0 | 683-714 | 184 |

Only the number of reads in flight moved the p99, and one read sustains the floor only if the loop
can start the next during a write. So the budget now raises the depth only as unspent floor tokens
accumulate, and the writer stops blocking while the floor needs more than 128 KiB per batch. A is
kept for its memory. The cache stays at 256 MiB, because replicas in different regions drift apart.

| Alternating runs | p99 during the catch-up, ms | Catch-up, MB/s | Memory, MB |
|---|---|---|---|
| Before (80551bd) | 5.3, 4.5, 3.3, 5.0, 3.1, 3.7 | 721-737 | 719-723 |
| After | 2.9, 2.8, 2.6, 2.8, 3.1, 3.0 | 719-753 | 367-386 |
| Before, `--min-catch-up-ratio 2` | 5.7, 5.8, 5.0 | 1,001-1,132 | 711-715 |
| After, `--min-catch-up-ratio 2` | 3.9, 4.4, 3.6 | 1,175-1,177 | 521-527 |

The undisturbed p99 was 1.1 to 1.4 ms, and steal time under 0.1%. With a ratio of 2 this disk now
meets the rate target. That is not the default, because a device that cannot sustain it queues
commits without bound. The p99 stays about twice the probe's; we did not find what the rest consists of.

The simulator's loads are too light to switch the write mode. With the threshold lowered to 200 bytes
and blocking writes in every seed, it switched often, and 3,000 seeds passed.

Halving a bulk load's share of each batch halves its rate and gains little. The busiest stream of a
skewed load then reaches that share too, so the share stays. The figures are p99 in ms.

| Load | Present share | Half the share |
|---|---|---|
| Bulk, first instance | 6.0 (5%), 1.8, 2.1 | 7.0 (9%), 1.9, 1.5 |
| Bulk, second instance | 3.0, 10.7 (12%), 1.6 | 5.5 (6%), 5.2 (6%), 1.5 |
| `--stream-skew 1.0` | 440 (32%), 1.8, 1.1 | 2,382 (36%), 130, 1.3 |

## The 40 GB case

The first six runs with a backlog of 40 GB timed out or lacked disk space. A timeline of the disk then
showed no stall: writing the backlog takes 105 to 140 s, and once the load had ended, the replica
caught up at a steady 112 MB/s. Two later runs completed in 383 and 234 s.

We guessed that cold reads were slow on the virtual disk. But fio read a 40 GB file at 1.4 GB/s, and
a witness on tmpfs was as slow, at 96 MB/s. The cause was the budget. A slot is saved after 8 MiB of
progress, that save is a batch, and any batch made the budget treat the next 50 ms as a time under
load, at the rate to which the earlier load had lowered it: 8 MiB per 75 ms. A run after a light load,
which had left that rate high, reached 990 MB/s and so hid the fault. Only batches with log bytes count now,
and the rest of the backlog takes 25 s, at 1.3 to 1.8 GB/s.

| The two runs before that fix | Undisturbed p99, ms | Offline, ms | Catching up, ms | Steal time, % |
|---|---|---|---|---|
| 1 | 16.3 | 2.8 | 10.4 | 20, then 2.4 |
| 2 | 1.7 | 2,147 | 6.3 | 0.1, then 1.0 |

A stall of all streams like that of run 2 recurred in one of the three
[later runs](baseline.md#figures-before-the-forwarder-threads), where the disk's counters showed slow writes.
The first 5 s of a lag pin every segment, so the head moves into unwritten blocks. Writing more spare
segments in advance (`--spare-size`) would test that explanation; it was not tried.

## A failover behind the budget

[On separate machines](separate-machines.md#one-machine-fails), three promotions took 7 to 10 s to copy a few MiB. A partition had
just left a replica of each stream behind. The copy reads the old witness through the budget, like any catch-up. A sealed log has no appends and so adds nothing to the
floor, and the surplus can fall to 8 MiB/s for the whole device, with 48 KiB charged for each read.

To reproduce it on one machine, 36 streams shared one log host under the load of those rounds. Both replicas of ten streams were stopped for 10 s.
They were then resumed, and the ten primaries were killed at once. `94c6268` lifts the pacing of the whole device while a read of a sealed stream is pending. It cannot
lift it only for that stream, whose read may wait for blocks that another reader has queued. The runs alternate, and each history passed the checker.

| Databases | Build | Longest pause (s) | Steal time (%) |
|---|---|---|---|
| On the journal's disk | `676e3fe` | 3.7 / 13.4 / 4.3 | 6.4 / 2.5 / 0.4 |
| | No token limit during such a read | 5.5 / 3.0 / 4.8, and 3.2 alone | 4.5 / 0.6 / 0.2, and 0.4 |
| **On tmpfs** | `676e3fe` | 10.4 / 9.8 / 9.8 / 10.1 | 0.5 / 0.1 / 0.1 / 0.1 |
| | No token limit during such a read | 2.8 / 2.0 / 2.3 / 2.3 | 0.6 / 0.1 / 0.0 / 0.0 |
| | `94c6268`: also the largest reads, and reads during batch writes | 2.0 / 1.2 / 2.1 | 0.6 / 0.1 / 0.1 |

The first two rows seemed to refute the explanation. But 108 databases made about 40,000 writes/s on that disk, which probably limited the reads by itself.
An earlier single pair of runs there had paused for 16.0 s (5.6% steal), and for 1.2 s with a surplus of at least 8 GiB/s (0.2%). That pair
does not isolate the copy, because unpaced replicas can catch up before the failure is detected.

`94c6268` is reverted. It lifts the pacing for every reader and for compaction, its cost to the other streams' p99 was not measured, and
the simulator did not run with it. The target of 2.5 s therefore remains missed when replicas lag.

## Superseded figures

The bulk load is from 9010852 and the other rows from 6cf5481, with steal time of at most 1.4% and an
undisturbed p99 of 1.8 to 3.0 ms. The witness's peak memory was 740 MB.

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| p99 ratio beside a bulk load of 300 MB/s | 1.04 | 1.58 | 1.37 | 1.25: missed |
| Region outage: catch-up as a multiple of the ingest | 1.27 | 1.26 | 1.27 | 2, or the disk's limit |
| Region outage: p99 ratio during the catch-up | 1.93 | 4.94 | 2.83 | 1.5: missed |
| Region outage: bytes read per byte of catch-up | 1.01 | 1.01 | 1.01 | Read once: met |
| Bytes written per byte of log, current replicas | 1.020 | 1.024 | 1.026 | 1.1: met |

Later runs on 48dd823 had up to 11.4% steal time,
so the differences do not show a change in the code. Their p99 was 3.74, 5.57 and 4.00 ms beside the
bulk load, and 10.2, 8.1 and 12.5 ms during the catch-up, at 705, 713 and 684 MB/s. The bulk ratio of
0.63 in run 1 divides by the undisturbed run that had 11.4% steal time.

### The tables before the last changes to the catch-up

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Undisturbed p99, ms | 5.96 | 1.79 | 3.61 | |
| p99 ratio beside a bulk load of 304 to 319 MB/s | 0.63 | 3.12 | 1.11 | 1.25: missed in run 2 |
| Region outage: catch-up as a multiple of the ingest | 1.24 | 1.25 | 1.20 | 2: missed; or the disk's limit, not measured in these runs |
| Region outage: p99 ratio during the catch-up | 1.71 | 4.51 | 3.45 | 1.5: missed |
| Region outage: bytes read per byte of catch-up | 1.013 | 1.012 | 1.013 | Read once: met |
| Bytes written per byte of log, current replicas | 1.018 | 1.027 | 1.024 | 1.1: met |
| One replica 40 GB behind | Timed out | Invalid | Invalid | Not shown |
| Steal time, %: undisturbed, bulk load, outage | 11.4, 2.6, 4.7 | 0.2, 7.0, 3.2 | 2.9, 3.1, 5.4 | |

**The targets for one lagging replica are set for a backlog of 40 GB, which has no valid run.** Run 1
reached its 450 s timeout in that scenario. Runs 2 and 3 had only 38 GiB of free disk space, and the
slot broke at a cap of 22.7 GiB. The next table has a smaller backlog (`--backlog 3GB`, commit
9010852) and a lower rate (commit 6cf5481), with steal time of at most 1.4% unless stated.

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| p99 ratio, one replica offline and 3 GB behind | 0.90 | 1.18 | 1.42 | 1.25: missed once |
| p99 ratio while it catches up, at 50 to 61 MB/s | 1.02 | 1.35 | 0.96 | 1.25: missed once |
| Region outage at 150,000 commits/s: catch-up multiple | 1.83 | 1.67 | 1.68 | |
| Region outage at 150,000 commits/s: p99 ratio (steal up to 2.4%) | 1.74 | 1.65 | 1.43 | |
| Bytes written per byte of log, one replica lagging | 1.046 | 1.046 | 1.046 | 1.2: met |

After a region outage the limit is the disk, which serves one operation at a time: the catch-up puts
684 to 713 MB/s of reads beside the 570 MB/s of writes. The witness's peak memory was 719 MB; an
earlier commit used 1,227 MB with [`--min-catch-up-ratio 0`](../docs/retention.md#catch-up).

Under overload, the host completed 738,000 to 872,000 commits/s, and ten quiet streams had a p99 of 4.5 to 5.4 ms.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

A new term commits the writes that the primary had already accepted, but their replies wait for an active replica too. If
no log host has space for them, they are dropped, provided that it is certain that none was acknowledged. Otherwise the
stream waits until a host has space.

A `walkv` record may be larger than the cap. If it does not fit on the disk, the stream moves or the record is dropped.
After a drop, the primary refuses records of over half that size for a minute.

### Backfill and repair

A new witness starts with the log that the most advanced replica needs, so that commits resume quickly. It then *backfills*
older log from former witnesses and database nodes. It repairs log that fails its checksum in the same way, in up to 1,024
separate ranges per stream. Log that a replica has is backfilled once the primaries of the disk's new terms have connected, or
after 3 s.

A replica waits at a missing range. Its slot breaks in these cases:

- Every source lacks the log.
- The backfill makes no progress for `--backfill-timeout` (1 h).
- It is connected and at its cap, the sources have failed for 3 s, and the witness has all the log of another replica.

If the primary's log is damaged and the former witness does not answer, commits wait for that witness or for
`resync --force`.

### Former witnesses

A former witness keeps its log while the configuration lists it as a source, and then until nobody has read it for
`--retired-grace-period` (30 s). It deletes the log earlier if the stream is deleted, or if the disk is 3/4 full (7/8 while
it is listed). That log does not lower other streams' caps.

### Memory

A primary may send one *window* of log beyond what is durable on the witness. The window is `--window-budget` (512 MiB)
divided among the streams, between 64 KiB and `--max-window` (4 MiB). It is at most a quarter of the cap and of the
guaranteed share.

Up to 16 windows of recent log stay in memory for connected replicas. Each journal also caches up to 256 MiB of reads and
128 MiB of indexes.
