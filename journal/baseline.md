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

## Superseded figures of one log host

These are from the same series as the comparison above, with polling for 200 µs instead of 500.
The probe's headline was 1,181,461, 872,406 and 951,366, and that of a flush per stream 100, 110 and 96.

| Flags | p50 (ms) | Worst stream's p99 (ms) | Target |
|---|---|---|---|
| `--rate 100000` | 0.50 / 0.52 / 0.52 | 1.6 / 1.0 / 1.0 | 1.3 times the probe's p99: met, 1.1 |
| `--rate 400000` | 0.71 / 0.75 / 0.84 | 1.4 / 1.8 / 1.9 | Missed, 1.8 |
| `--rate 600000` | 0.76 / 0.66 / 1.02 | 1.8 / 1.4 / 2.1 | |
| `--rate 800000` | 0.92 / 1.12 / 0.80 | 5.2 / 24.6 / 1.9 | Missed, 2.5 |
| `--rate 1000000` | 0.95 / 0.98 / 1.07 | 3.7 / 11.5 / 2.6 | |
| `--rate 1200000 --compression lz4 --payload ledger` | 0.83 / 0.80 / 0.85 | 1.9 / 2.0 / 2.1 | |
| `--rate 1600000 --compression lz4 --payload ledger` | 1.07 / 1.02 / 1.23 | 3.4 / 2.8 / 6.1 | Rate met; 2 ms missed |
| `--rate 600000 --compression lz4` (incompressible) | 0.75 / 0.75 / 0.74 | 2.0 / 2.4 / 2.6 | |
| `--rate 600000 --directory /var/tmp` (two journals) | 0.87 / 0.79 / 0.79 | 1.9 / 2.0 / 1.9 | |

| Flags | p99 of all commits (ms) | p99.9 over p99 (target 3) | Worst stream's p99 (ms) |
|---|---|---|---|
| `--stream-skew 1.0` | 2.0 / 1.3 / 1.6 | 2.8 / 1.5 / 2.4 | 2.1 / 1.4 / 1.6 |
| `--arrival bursty` | 1.6 / 5.4 / 1.9 | 1.9 / 1.7 / 2.0 | 3.1 / 8.3 / 3.6 |
| `--record-size 100:50,1500:49.99,4MB:0.01` | 5.2 / 11.3 / 6.0 | 2.8 / 1.8 / 2.5 | 11.0 / 18.1 / 11.9 |
| `--idle-streams 1000` | 4.3 / 4.7 / 3.5 | 1.3 / 2.6 / 1.4 | 5.8 / 11.8 / 5.8 |
| `--rate 600000 --duration 20s --witness-flags='--capacity 4GiB'` | 1.8 / 1.8 / 1.7 | 1.5 / **5.5** / 2.3 | 1.8 / 1.9 / 1.9 |

| Case | Cores | Memory (MB) | Target |
|---|---|---|---|
| 1,000,000 commits/s | 8.3 to 8.4 | 96 to 114 | 2 GiB: met. 4 cores: **missed** |
| The same with `--witness-flags='--threads 4'` (steal time up to 1.7%) | 4.3 to 4.4 | 98 to 224 | Missed; the p99 is 5 / 12 / 71 ms |
| 100,000 commits/s | 8.3 to 8.4 | 69 to 71 | |
| 600,000 commits/s with `--witness-flags='--poll-duration 0s'` | 6.7 to 6.9 | 79 to 82 | |
| `--rate 1 --duration 3s`: 120 connected sessions | 0.04 to 0.05 | 30 | 0.02: **missed** |

Without streams, a witness used 0.6 ms of CPU in 4 s (one run). Four journals on tmpfs:

| Case | Million commits/s | Worst stream's p99 (ms) | Witness cores | Target of 3.2 million |
|---|---|---|---|---|
| No replicas | 3.2 / 3.2 / 3.2 | 0.6 / 0.7 / 10.4 | 16.0 | Met |
| 80 replicas, 8 + 10 load threads, no polling | 2.5 / 2.3 / 2.5 | Saturated | 14.4 to 14.7 | **Missed** |

`walkv`, with its replicas on tmpfs:

| Workload | Commits/s | p50 (ms) | p99 (ms) | Target |
|---|---|---|---|---|
| `single-primary`: both fsyncs on the one disk, with checkpoints | 40,035 / 40,033 / 40,034 | 0.77 / 0.72 / 0.88 | 1.70 / 1.52 / 1.87 | 2 ms at 40,000: met |
| `serial-client`: one waiting client, both fsyncs on the one disk | 1,893 / 1,800 / 1,597 | 0.51 / 0.54 / 0.61 | 0.86 / 0.91 / 0.99 | 1.3 times the probe: **missed**, 2.0 |
| `forty-primaries`: closed loop, **primaries on tmpfs**; steal time 0.4% / 0.7% / 11% | 311,000 / 360,000 / 275,000 | 3.8 / 3.3 / 4.3 | 10.2 / 8.1 / 10.9 | |

One durable write plus one round trip took 275, 275 and 295 µs in the probe, and 232, 209 and 248 µs in
the log host. `walkv --poll-duration 500us` lowered the serial client's median to 418, 426 and 463 µs.
On tmpfs, a primary committed 217,000, 230,000 and 191,000 times per second, and a replica caught up
at 156,000, 151,000 and 148,000.

On c2c24f7, before a catch-up on a host without appends stopped throttling itself, the replica reached
130,000, 144,000 and 149,000 against the primary's 190,000, 212,000 and 208,000.

## Figures before the forwarder threads

The one-machine figures in [figures-0.1.0.md](figures-0.1.0.md) are from 676e3fe, and its section `retention` had up to 29% steal time. The section
`variants` had up to 41%, and its 20 s run had a worst stream's p99 of 3,355, 1,627 and 180 ms with 28, 18 and 18%. To tell that from a
regression, the whole section was repeated on 80fa189. The page shows the repetition, and 80fa189 has the first three runs.
The 20 s run then gave 5.7, 4.7 and 1.7 ms with 5.4, 1.3 and 0.0% steal time, and with `--forward-threads 0` 2.4, 2.9 and 2.0 ms with
0.3, 0.7 and 0.0%. Without steal time there is no regression; whether forwarders make steal time worse is not settled.

The figures below are the earlier ones, from c2c24f7 and a2ac676; the
40 GB case is from 175d4e4. Commit 9ab38d6 has that whole page.

The headline, with one trial per rate, in commits/s and with the highest steal time:

| Run | **Witness** | Probe | With TLS | The tag `baseline` | A flush per stream |
|---|---|---|---|---|---|
| 1 | 565,685 (0.3%) | 835,419 (0.0%) | 417,709 (0.2%) | 248,372 (0.2%) | 104 (0.0%) |
| 2 | 800,000 (1.2%) | 644,196 (0.0%) | 17,678 (3.9%) | No rate passed (15%) | 62 (0.0%) |
| 3 | No rate passed (16%) | 590,730 (1.4%) | 175,625 (2.5%) | 208,855 (0.3%) | 68 (0.0%) |
| 4 | 733,603 (0.1%) | 766,083 (0.1%) | 351,251 (0.1%) | | |
| 5 | 590,730 (0.0%) | 951,366 (0.0%) | 400,000 (0.1%) | | |
| 6 | 800,000 (0.1%) | | | | |

Variants:

| Flags | p50 (ms) | Worst stream's p99 (ms) | Steal time (%) | |
|---|---|---|---|---|
| `--rate 600000 --compression lz4` (incompressible) | 0.80 / 2.36 / 0.93 | 2.1 / 25.4 / 2.7 | 0.2 / 8.1 / 0.9 | |
| `--rate 600000 --directory /var/tmp` (two journals) | 0.91 / 1.10 / 0.94 | 2.3 / 3.5 / 2.4 | 0.0 / 1.1 / 0.3 | |
| `--rate 100000 --witness-flags='--flush-mode per-stream'` | 4.6 / 4.7 / 5.2 | 11.3 / 14.0 / 14.7 | 0.1 / 0.2 / 0.8 | |

| Case | Million commits/s | Worst stream's p99 (ms) | Witness cores | Steal time (%) | Target of 3.2 million |
|---|---|---|---|---|---|
| No replicas, 10 load threads | 3.2 / 3.2 / 3.2 | 8.0 / 10.4 / 0.7 | 15.7 to 16.0 | 1.9 / 1.3 / 0.0 | Met |
| 80 replicas, 8 + 10 load threads, no polling | 2.1 / 2.1 / 2.3 | Saturated | 12.2 to 14.9 | 12.5 / 13.4 / 0.4 | **Missed** |

| Flags | p99 of all commits (ms) | p99.9 over p99 (target 3) | Worst stream's p99 (ms) | Steal time (%) |
|---|---|---|---|---|
| `--stream-skew 1.0` | 1.3 / 4.1 / 1.4 | 1.6 / 1.3 / 1.3 | 1.4 / 4.4 / 1.5 | 0.0 / 4.7 / 0.0 |
| `--arrival bursty` | 3.1 / 2.3 / 2.0 | **3.4** / 1.9 / **4.1** | 10.9 / 3.9 / 8.9 | 0.0 / 0.2 / 0.0 |
| `--record-size 100:50,1500:49.99,4MB:0.01` | 5.6 / 11.5 / 5.3 | 2.7 / 2.0 / 2.8 | 12.3 / 18.6 / 13.6 | 0.1 / 2.7 / 0.0 |
| `--idle-streams 1000` | 4.6 / 6.2 / 4.6 | 1.5 / 2.0 / 2.3 | 7.9 / 11.5 / 10.5 | 0.2 / 0.9 / 0.0 |
| `--rate 600000 --duration 20s --witness-flags='--capacity 4GiB'` | 2.2 / 3.2 / 1.6 | 1.5 / 1.7 / 2.0 | 2.3 / 3.3 / 1.6 | 0.2 / 0.8 / 0.0 |

PostgreSQL, when the default confirmed the term before each `INSERT`. One of those runs had an unexplained p99 of 355 ms at 40,000 commits/s.

| Goal against `pg_receivewal` | Default | `confirm_reads = off` |
|---|---|---|
| Three times the commits/s at a p50 of 2 ms | **Missed**: 1.4 / 1.5 / 1.6 | **Missed** in two runs: 2.9 / 3.1 / 2.9 |
| At most half the added p50 at 40,000 commits/s | **Missed**: 0.58 / 0.67 / 0.61 | Met: 0.31 / 0.41 / 0.47 |
| No slower for one serial client | **Missed**: 24 to 46% fewer commits/s | Met in runs 1 and 2; **missed** by 16% in run 3 |

Retention at 380,000 commits/s:

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Undisturbed p99, ms | 1.23 | 1.18 | 1.54 | |
| p99 ratio beside a bulk load of 338 to 355 MB/s | 1.95 | 1.62 | 1.55 | 1.25: **missed** |
| Region outage: catch-up as a multiple of the ingest | 1.31 | 1.35 | 1.34 | 2: **missed** |
| Region outage: p99 ratio during the catch-up | 2.11 | 2.00 | 1.89 | 1.5: **missed** |
| Region outage: bytes read per byte of catch-up | 1.018 | 1.019 | 1.016 | Read once: met |
| Bytes written per byte of log, current replicas | 1.030 | 1.032 | 1.028 | 1.1: met |
| Region outage at 150,000 commits/s: catch-up multiple | 1.52 | 1.62 | 1.55 | |
| Region outage at 150,000 commits/s: p99 ratio | 2.27 | 2.37 | 2.34 | |
| Highest steal time, % | 0.1 | 0.7 | 0.2 | |

One replica 40 GB behind:

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Undisturbed p99, ms | 1.33 | 1.25 | 1.90 | |
| Other streams' p99 ratio while it is offline | 1.37 | **875** | 1.52 | 1.25: **missed** |
| The same while it catches up | 1.10 | 3.13 | 1.21 | 1.25: **missed** in run 2 |
| Catch-up under load, MB/s (its stream writes 14) | 60 | 45 | 52 | |
| Time for the rest, s | 24 | 26 | 25 | |
| Bytes written per byte of log | 1.055 | 1.038 | 1.051 | 1.2: met |
| Witness memory, MB | 521 | 506 | 510 | 2 GiB: met |
| Steal time, % | 0.1 | 1.4 | 0.5 | |

**In run 2 all streams queued for 1.1 s.** For 5 s the disk wrote only 290 to 470 MB/s although it was
80 to 95% busy. The journal was then growing into blocks that had never been written, which is the
suspected cause. The smaller misses are probably from compaction's reads and writes.
