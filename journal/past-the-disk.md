# Going past the disk: compression and striping

## Problem

1,600,000 commits/s of 1,500 B are 2.4 GB/s, and the disk writes at most 2.1 GB/s
([roofline](batch-write-path.md)). Either fewer bytes or more devices are needed.

## Options

Three runs of 2 s each, with 40 streams and 80 replicas. The commands are in [figures-0.1.0.md](figures-0.1.0.md).

| Variant | Commits/s | Worst stream's p99 (ms) |
|---|---|---|
| Neither | 600,000 | 1.8, 1.4, 2.1 |
| Neither | 1,000,000 | 3.7, 11.5, 2.6 |
| LZ4 by the writer, ledger records | 1,200,000 | 1.9, 2.0, 2.1 |
| LZ4 by the writer, ledger records | 1,600,000 | 3.4, 2.8, 6.1 |
| LZ4 by the writer, incompressible records | 600,000 | 2.0, 2.4, 2.6 |
| Two journals on the one disk | 600,000 | 1.9, 2.0, 1.9 |

The ledger rows used more load threads than the others.

- **LZ4** about doubles the rate at a p99 of 2 ms for ledger records. It reaches 1,600,000, but not
  within 2 ms. On incompressible records it raised the median p99 from 1.8 to 2.4 ms, so it is an option.
- **Striping** is untested as a gain: there was one device. The row shows only that a second journal
  costs little.

## TLS

The headline with TLS was 443,048, 600,000 and 550,203 commits/s, against 800,000, 644,196 and 644,196
without. That is 85% by the medians, and 55% in the first run.
