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
limit is 512 KiB again. A smaller share of each batch would favor the other streams, but would also
limit the busiest stream of a skewed load. It was not tried.

## The 40 GB case

Three runs with a backlog of 40 GB were ended by the 215 s limit that we had set for a round, before
they reported. So they gave no figures for that size.

One run with 10 GB, with the witness on tmpfs and other work on the machine, delivered every record.
Its replica caught up at 298 MB/s after the load had ended, at which 40 GB takes 134 s (computed). A
reader has one request of 256 KiB outstanding; whether that is the limit was not measured.

Three more runs, on 48dd823 with `--capacity=76GiB`, gave no valid figure either. The first reached the
round's 450 s timeout in this scenario; the other two rounds took 169 s each. Free disk space then
fell from 80 to 38 GiB, probably because the terminated run left its journal behind. In runs 2 and 3
the slot broke at a cap of 22.7 GiB, and the benchmark reported the run as invalid. The next attempt
needs a longer timeout and an empty directory for each run.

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

The runs on 48dd823 that [replace them](../docs/performance.md#retention) had up to 11.4% steal time,
so the differences do not show a change in the code. Their p99 was 3.74, 5.57 and 4.00 ms beside the
bulk load, and 10.2, 8.1 and 12.5 ms during the catch-up, at 705, 713 and 684 MB/s. The bulk ratio of
0.63 in run 1 divides by the undisturbed run that had 11.4% steal time.
