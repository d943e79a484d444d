# The baseline

The tag `baseline` is commit `cebff0d57cf8fcc5dfa1fb434846e6cd93fb7a0a`: the first complete system,
before any tuning. Speed work is measured against it. The figures below were taken at 559f68c, a few
commits earlier, with the same commit path.

Three rounds on an otherwise idle machine (32 vCPUs, one virtio disk). 40 streams, 1,500 B
incompressible commits, 80 replicas; primaries and replicas without a local disk. Latencies are in
microseconds, as p50 / worst stream's p99, with the CPU steal time in parentheses.

| Case | Round 1 | Round 2 | Round 3 | Witness cores |
|---|---|---|---|---|
| Headline (2 s trials, one per rate) | 23,940 | 183,401 | 47,880 | |
| Probe's headline | 702,501 | 951,366 | 951,366 | |
| 100,000/s | 1,065 / 2,163 (1.2%) | 1,000 / 1,639 (0.2%) | 984 / 1,655 (0.2%) | 4.9 |
| Probe, 100,000/s | 566 / 959 (0.1%) | 496 / 828 (0.0%) | 549 / 926 (0.0%) | |
| 400,000/s | 1,360 / 4,391 (3.5%) | 1,262 / 2,163 (0.1%) | 1,344 / 2,589 (0.3%) | 6.7-6.9 |
| Probe, 400,000/s | 607 / 1,197 (0.0%) | 558 / 1,000 (0.0%) | 607 / 1,041 (0.0%) | |
| 800,000/s | saturated at 732,000 | at 768,000 | at 784,000 | 2.9-4.1 |
| Probe, 800,000/s | 803 / 2,425 (0.0%) | 656 / 1,442 (0.0%) | 680 / 1,590 (0.0%) | |
| 1,600,000/s, witness on tmpfs | 1,721 / 101,712 (0.2%) | 50,856 / 103,810 (3.4%) | 1,442 / 16,778 (0.2%) | 8.2-8.8 |
| One `walkv` primary, 40,000/s, on disk | 1,278 / 2,720 (0.0%) | 1,197 / 2,393 (0.0%) | 1,180 / 2,393 (0.0%) | 0.7 |

We had expected a headline of at least 300,000 and missed it. The p99 lies close to 2 ms at every
rate, so a little steal time moves the headline by a factor of eight. The witness takes five cores
at 100,000 commits/s, and less when it is saturated: its cost is per message, not per byte.

## The tuned version against it

Commit bc92b4a and the tag, alternately, on one idle machine. Steal time was at most 0.2%, which is
why the baseline does better here than above. [batch-write-path.md](batch-write-path.md),
[thread-layout.md](thread-layout.md) and [forwarding.md](forwarding.md) give each change's share.

| Figure | Baseline | Tuned |
|---|---|---|
| Headline, commits/s | 417,709, 135,425, 336,359 | 800,000, 644,196, 644,196 |
| p50 at 100,000/s, µs | 1,008, 967, 918 | 496, 521, 517 |
| Worst stream's p99 at 400,000/s, µs | 2,655, 2,425, 5,506 | 1,410, 1,819, 1,852 |
| Worst stream's p99 at 600,000/s, µs | 2,917, 3,539, 19,399 | 1,819, 1,442, 2,130 |
| The same without polling (steal time up to 1.8%) | | 1,819, 2,327, 3,736 |
| Highest throughput, commits/s | 772,000, 766,000, 710,000 | At least 1,000,000 |
| Witness cores at 100,000/s | 4.9-5.0 | 8.3-8.4 |

The headline is 1.9 times the baseline's, and 68% of the probe's. The price is CPU at moderate load.

Open leads: 1,000 idle streams raise the p99 from 1.8 to about 4 ms, and we suspect the tick, which
visits all streams of a shard at once; on tmpfs, replicas that fall behind are served from the
journal, which takes more CPU just when there is none.

## `walkv` at the baseline

One primary at 40,000 commits/s had a p50 of 1.3, 1.2 and 1.2 ms and a p99 of 2.7, 2.4 and 2.4 ms. The two
replicas then shared the primary's and the witness's disk, and the warm-up was 2 s. The workload now keeps
them on tmpfs and warms up for 8 s, so later figures are not a like-for-like gain.

With `--poll-duration 500us` on the databases, the later p99 was 1,442, 1,377 and 1,770 µs against 1,704,
1,524 and 1,868, in alternating runs. It stays off in `walkv`, because a lab runs up to 1,200 of them.
