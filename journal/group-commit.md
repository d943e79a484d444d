# Group commit across streams

The flush per stream and the several writes in flight were removed with [lanes](lanes.md); commit 51d82b1 has them.

## Problem

Forty primaries wait for one device. The test disk serves one write at a time, and a durable write
takes hundreds of microseconds whatever its size. With a flush per stream, a commit waits for the
flushes of the other 39.

## Measurements

`journal-benchmark commit --warm-up 500ms --duration 1500ms`: the journal alone, 40 logs on four
threads, Poisson arrivals of 1,500 B, on the real disk. Three alternating rounds, with 0.1 to 0.2% of
steal time. Each run starts on a new journal without waiting for its spare segments, so it includes
first writes to allocated blocks, which are slower. Compare the rows with each other, not with
[figures-0.1.0.md](figures-0.1.0.md). Latencies are p50 / p99 in milliseconds.

| Commits/s | Flush | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| 40,000 | Shared | 1.0 / 2.2 | 0.8 / 1.7 | 0.9 / 1.9 |
| 40,000 | Per log (`--per-log`) | 12.7 / 31.2 | 9.0 / 20.2 | 12.3 / 40.9 |
| 400,000 | Shared | 1.9 / 8.1 | 1.2 / 5.8 | 1.5 / 6.2 |
| 400,000 | Per log | 487 / 763 | 81 / 191 | 153 / 331 |
| 400,000 | Shared, two writes in flight | 1.4 / 3.9 | 1.7 / 7.6 | 2.1 / 14.4 |

At 40,000 commits/s a flush per log multiplies the median by 11 to 14, and at 400,000 it saturates
the disk. The per-log mode writes to the shared segments, one write at a time. A file per stream with
concurrent flushes was not built. The mode stays as `--flush-mode per-stream`, to reproduce this.

A second write in flight won one round and lost two. It shrank the median batch from 371-527 KiB to
221-249 KiB without shortening the write. The default stays 1; `--writes-in-flight` is for devices
with parallel queues.

## No batching timer

A batch starts when the previous write ends, so its size follows the load: a median of 28 to 36 KiB
at 40,000 commits/s. The cost is padding, because a batch never shares a block with acknowledged
data. Bytes written per byte of log, with `journal-benchmark interference --rate N` on the simulated
disk, whose short writes make small batches:

| Commits/s | 40,000 | 100,000 | 400,000 |
|---|---|---|---|
| Written per byte | 1.29 | 1.16 | 1.055 |

Rewriting the last partial block would save the padding, but a torn write could then damage
acknowledged commits. It was not tried. The ratio is high only where the total is low.

## Fair batches

A batch is filled by max-min fairness: the lightest logs are served completely, and the others split
the rest. That alone would let one bulk load fill each batch to 2 MiB and lengthen every write. So
while another log is keeping up, a log with a backlog gets the larger of 128 KiB and half of the
other logs' bytes. Its effect on a whole witness is in [retention](retention.md#a-bulk-load).
