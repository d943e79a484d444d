# PostgreSQL against pg_receivewal

The goals against 40 `pg_receivewal --synchronous` on one disk: three times the commits/s at a median
of 2 ms, half the added latency at 40,000 commits/s, and no slower for one serial client. The first
comparison (`postgresql-adapter.md`) reached a median of 2 ms in no run, the witness was slower for one
client, and the p99 varied widely even with no standby.

All runs use `tools/postgres_bench/compare.py` on 32 vCPUs: PostgreSQL 15, primaries on tmpfs, 1,400 B
rows, and 2 s after 1 s of warm-up. Latencies are in µs. The final series is in [figures-0.1.0.md](figures-0.1.0.md).

## The benchmark

- The same primaries serve every mode, through `postgres attach` and `stream delete`. The witness's
  figures now include the preload module.
- The primaries start at evenly spread offsets in their WAL segments. Identical ones would all create a
  segment at the same moment, or none within a short run.
- Each has 16 clients instead of 8. The earlier limit of 66,000 to 73,000 commits/s for both standbys
  equals 320 clients at 4.4 to 4.8 ms each. With 640, the witness completed 107,000.

## Why the p99 is noisy with no standby

40,000 commits/s. The third column leaves out every primary that entered a new WAL segment.

| Variant | p99 | Within one segment | CPU busy | Steal |
|---|---|---|---|---|
| Recycled segments, 640 backends | 711, 679 | 702, 667 | 23% | 0.0% |
| New segments and untouched memory | 726, 699 | 705, 688 | 22-23% | 0.0% |
| 160 backends | 611, 604 | 602, 604 | 20-21% | 0.0% |
| A `SCHED_IDLE` loop on each vCPU | 1,672, 1,490 | 1,612, 1,479 | 99% | 0.7-1.0% |
| Recycled segments, on a busy host | 8,045, 9,300, 9,784 | 7,934, 9,122, 10,143 | 23-25% | 36-39% |
| New segments, on that host | 20,101, 35,465, 15,934 | 19,276, 34,188, 15,473 | 20-22% | 42-45% |
| Recycled segments, on a third host | 86,000, 21,528, 779 | 71,529, 21,189, 782 | 23-27% | 6.7, 4.5, 0.0% |

**The cause is CPU steal time.** In the last row, one command on one machine went from 86 ms to 0.8 ms
when the hypervisor stopped withholding vCPUs. With no steal time the p99 is 0.7 ms, and our suspects
were wrong guesses: segment creation and first-touch page faults together add about 20 µs, and four
times the backends 90 µs. pgbench's scheduling is part of that 0.7 ms. Steal time does not predict the
size of the tail: 5% on one host was worse than 38% on another. On the busy host, new segments came with
twice the p99, but also with more steal time, so first-touch faults may cost more there.

We also guessed that waking a halted vCPU causes the tail. Keeping every vCPU busy doubled the p99, but
that run was on a quiet host, so it does not settle the question.

## One serial client

p50 in three alternating runs of 1 s, with no steal time. With no standby it was 150, 159 and 153.

| Standby | p50 | p99 |
|---|---|---|
| `pg_receivewal` | 432, 446, 508 | 676, 639, 823 |
| Witness, no polling | 556, 552, 564 | 888, 966, 864 |
| Polling for 200 µs, the former default | 490, 583, 518 | 801, 1,055, 829 |
| **Polling for 500 µs** | 377, 423, 410 | 581, 758, 666 |
| Polling for 1 ms | 464, 445, 398 | 750, 726, 677 |

A commit passes from the shard to the journal's thread and back, and `pg_receivewal` has one thread.
Each loop waits about 200 µs or more for its next event, so 200 µs of polling ended just before it. The
default is now 500 µs. The gap between events that counts as busy went from 1.6 to 1.5 ms, so keepalives
still start no polling. One serial client costs the witness about 1.5 more cores than with no polling.
Serving streams on the journal's thread would need no polling, but a write blocks that thread.

## 40 primaries

p50 / p99 of single runs with at most 0.6% steal time, except as marked.

| Standby | 20,000 | 40,000 | 60,000 | 80,000 |
|---|---|---|---|---|
| `pg_receivewal` | 2,030 / 5,895 | 4,056 / 11,984 (5.5%) | 4,519 / 20,010 (3.0%) | |
| The same, repeated | 1,939 / 5,702 | 3,410 / 11,428 (1.2%) | | 4,686 / 32,333 (1.0%) |
| Witness, 8 shards, polling for 200 µs | 1,415 / 2,344 | 1,657 / 3,510 | 2,067 / 6,128 | 4,570 / 14,959 |
| The same, repeated | 1,113 / 2,069 | 1,654 / 3,478 | | 3,685 / 12,098 |
| No polling | | 1,764 / 3,785 | | 3,779 / 11,050 |
| Polling for 1 ms | | 1,272 / 3,279 | | 3,335 / 19,096 |
| 2 shards | | 1,841 / 5,040 | | 8,302 / 27,121 |
| 2 shards, polling for 1 ms | | 1,700 / 5,165 | | 6,632 / 22,427 |

Fewer shards, to leave cores to the primaries, made it worse. At 80,000 the machine is 76% busy. On the
host with 34 to 41% steal time, `pg_receivewal` had a median of 8 ms at 10,000 and 43 ms at 40,000; a port
collision in the benchmark lost the witness's runs there.

## Separate cores

We expected 6 reserved cores (`--standby-cores 6`) to help the witness, as a log host of its own would.
They helped `pg_receivewal` more. p50 in three runs; the witness has 4 shards.

| Commits/s | `pg_receivewal` | Witness |
|---|---|---|
| 20,000 | 2,034, 1,578, 1,330 | 1,278, 1,161, 1,017 |
| 40,000 | 3,464, 2,905, 2,119 | 1,973, 1,563, 1,437 |
| 60,000 | 8,791, 4,413, 2,637 | 2,862, 2,340, 1,462 |
| 80,000 | 39,648, 7,619, 3,509 | 11,148, 4,933, 2,410 |
| Steal time | 10-14%, 2-6%, 0.0-0.4% | 6-9%, 4-5%, 0.0-0.1% |

So a part of `pg_receivewal`'s latency on shared cores is not the disk's. Its throughput does not
collapse either, because each flush covers the WAL that arrived during the previous one. Separate
machines would decide the comparison, and were not measured.

## The log host at a million commits per second

Real primaries reach 80,000 commits/s on one machine, so the log host's own costs had never shown. With
[synthetic primaries](benchmark-method.md#postgresql-at-full-load), `perf` gave `WalScanner` 39% of the host's CPU, half
of it in `WalSender`. That profile was taken on an overloaded machine, at 230,000 commits/s, with lagging standbys.

pgbench's records average 69 bytes. Each went through five calls of the state machine, and two calls of ISA-L's
AVX-512 CRC, whose setup outweighs so few bytes. One thread, scanning that WAL in 64 KiB parts, best of 15 passes in each of
three runs on the same busy machine:

| Scanner | GB/s of thread CPU time |
|---|---|
| Before | 0.90 / 1.43 / 1.37 |
| Only the `crc32` instruction below 192 bytes | 1.73 / 1.78 / 1.47 |
| Only one loop over the whole records of a page | 1.84 / 2.95 / 1.80 |
| Both | 3.64 / 3.94 / 3.81 |

The threshold of 192 bytes was not tuned. The loop only accepts: anything unusual falls to the state machine, which
remains the one place that names errors.

The sender needs a record end for the slot and for the end of each message. I had assumed that a current standby
never causes a scan, since a chunk that ends at `commit_lsn` needs none. But a busy stream forwards once 128 KiB are waiting, and a message
holds at most 128 KiB, so most of its log was checksummed again for each standby. A page header says where
its first record starts, so the sender now reads only the last page, and earlier ones only inside a large record.
Its scan fell from 20% of the CPU to 0.3%, and the scanner in all to 10 to 13%.

What remains is mostly copying: the kernel's for the sockets, libpq's for each message, and the journal's. Reading the socket
past libpq would save one copy, about 6% of the CPU. It was not built: libpq cannot hand over what it has buffered, and it owns the TLS session.

## Before read confirmation

| Runs 1, 2, 3 | No standby | `pg_receivewal` | Witness |
|---|---|---|---|
| p50 at 20,000 commits/s (ms) | 0.26 / 0.26 / 0.23 | 2.91 / 2.17 / 1.77 | 1.60 / 1.14 / 1.01 |
| p50 at 40,000 commits/s (ms) | 0.27 / 0.26 / 0.22 | 4.36 / 3.82 / 3.22 | 2.37 / 1.86 / 1.48 |
| p99 at 40,000 commits/s (ms) | 86 / 22 / 0.8 | 199 / 130 / 23 | 182 / 102 / 3.9 |
| CPU steal time at 40,000 (%) | 6.7 / 4.5 / 0.0 | 10.2 / 7.7 / 0.9 | 10.9 / 4.5 / 0.8 |
| Commits/s at a p50 of 2 ms, interpolated | | under 20,000 twice / 21,000 | 24,000 / 51,000 / 68,000 |
| Serial client, p50 (µs) | 162 / 154 / 155 | 451 / 397 / 384 | 429 / 385 / 366 |
| Serial client, p99 (µs) | 651 / 668 / 768 | 1,287 / 1,436 / 583 | 2,049 / 1,169 / 1,710 |
| Serial client, commits/s | 5,407 / 5,532 / 5,512 | 2,025 / 2,201 / 2,491 | 1,978 / 2,316 / 2,321 |

With 6 reserved cores, in the one run without steal time, the witness had 1.9 times the commits/s at a
p50 of 2 ms, 0.64 of the added latency, and a p99 of 8.7 against 8.3 ms at 40,000 commits/s.

## The first measurement of read confirmation

One primary and its witness on one disk, in alternating runs of 1 s.

| Transactions/s in runs 1 to 4 | Clients | `walwitness.confirm_reads = off` | `on`, the default | Highest CPU steal time (%) |
|---|---|---|---|---|
| `select-only` | 1 | 5,309 / 8,360 / 6,630 / 7,625 | 3,163 / 3,274 / 2,478 / 2,544 | 0.1 |
| | 16 | 90,179 / 73,102 / 87,904 / 67,079 | 29,613 / 29,990 / 26,169 / 20,125 | 11.1 |
| `tpcb-like`, two confirmations | 1 | 352 / 288 / 313 / 316 | 220 / 297 / 252 / 243 | 0.1 |
| | 16 | 3,221 / 3,464 / 3,720 / 3,299 | 2,998 / 3,588 / 3,046 / 3,005 | 3.7 |
| One 1,400 B `INSERT` | 1 | 823 / 749 / 725 / 751 | 701 / 721 / 638 / 545 | 0.1 |
| | 16 | 7,281 / 8,151 / 8,143 / 8,908 | 6,449 / 8,483 / 6,714 / 5,150 | 1.8 |

## 40 primaries with lanes

`tools/postgres_bench/many_primaries.py` now searches the rate at a p50 of 2 ms. Its first run gave 59,700 commits/s for
the log host and 58,000 for `pg_receivewal`, against a target of four times. The log host's figure is the earlier one.
`pg_receivewal` had reached only 11,000 to 20,000, mostly with more steal time; we did not find what else changed.
Here the kernel merged its 60,000 writes/s into about 4,000 flushes.

p50 in ms of single trials of 2 s, with at most 3% steal time:

| Standby | 40,000 | 60,000 | 80,000 | 240,000 |
|---|---|---|---|---|
| None | | | 0.35 | 0.65 |
| `pg_receivewal` | 1.96 | 2.16 | 3.07 | |
| Log host, 3 lanes | 1.26 | 2.14 | 9.20 | |
| The same with `confirm_reads = off` | | | 7.47 | |
| 6 lanes | 1.09 | 1.99 | 8.07 | |
| 3 lanes, no polling | 1.48 | 3.46 | 8.47 | |

**The target is missed.** Four times 58,000 is about what the primaries reach with no standby
on 27 of the 32 cores, so one machine cannot show it. But that does not explain the log host's rise at 80,000. There its
lanes use 30% of a core each, against 70% at 40,000, and flushes fall from 7,100/s to 1,500/s. So they wait, either for a
CPU between a lane and its writer thread, or for the disk. We guessed that polling yields the CPU for too long, and that
three lanes are too few; both were wrong.

The serial writer had 1.04 and 1.03 times `pg_receivewal`'s commits/s in two runs of 9 s, and 0.94 and 1.13 times its p99.
A later run of 12 s gave 1.08 times the commits/s and 0.91 times the p99, with no change aimed at it.

### The lanes wait for a CPU

We then read each thread's `schedstat`. Single trials of 2 s at 80,000 commits/s, primaries on tmpfs:

| Standby | p50 / p99 (ms) | A lane runs / is queued | Machine busy | Steal |
|---|---|---|---|---|
| None | 0.51 / 7.6 | | 64% | 8.8% |
| `pg_receivewal` | 8.29 / 183 | | 78% | 5.2% |
| The same at nice -15 | 4.68 / 189 | | 75% | 3.3% |
| The same, each in its own autogroup | 5.36 / 145 | | 78% | 3.8% |
| The same on 6 reserved cores | 12.68 / 159 | | 83% | 10.1% |
| Log host | 6.37 / 34 | 28% / 68% | 66% | 0.7% |
| The same at nice -15 | 8.06 / 89 | 29% / 66% | 70% | 3.1% |
| The same in its own autogroup | 8.39 / 87 | 30% / 64% | 72% | 3.6% |
| The same on 6 reserved cores | 2.05 / 15 | 100% / 0% | 79% | 0.6% |

The lanes spend two thirds of their time in the run queue, among 640 backends. The disk is not the limit: a write took
0.09 ms and a flush 0.06 ms. We guessed that a higher priority would help, and then that sharing an autogroup with pgbench
hurt; neither did anything. Reserved cores end the wait. With them, 120,000 commits/s had a p50 of 56 ms on a machine that
was 87% busy, while the lanes still did not wait. `pg_receivewal` had 1.98 ms at 40,000, so the target is about 160,000, which
this machine's remaining cores probably cannot offer to any synchronous standby. That is inferred: we did not run a standby
that acknowledges without writing, nor a log host on its own machine.

Trials with the autogroup at nice -20 decide nothing, because a test run kept all cores busy. At 80,000 the log host's p50 was
448 ms against 851 ms without it, 387 against 1,032 ms with no polling, and 28 ms on 4 cores that the primaries did not use.
`pg_receivewal` had 23 ms: on a saturated machine, 40 processes get more CPU time than four threads.
