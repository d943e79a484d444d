# The peak's tail and the placement of threads

## Problem

After [our own cipher was removed](tls-records.md#why-our-own-cipher-was-removed), 1,600,000 commits/s had a p99 of 7.5 ms or more, against 1.9 before. We assumed that the lanes were saturated.
**That was wrong.** The cipher is 1.7 of the host's 12 cores, and the lanes are 85% busy, against 84% before. In six traced runs, the slowest commits spent 51 to 67% of their time in a write or waiting for one.

These are model-run measurements of 4469226c on Zen 3 machines with 32 vCPUs, with synthetic nodes and TLS. They last 3 to 6 s, which is too short to publish. A cell has the worst
stream's p99 in ms and, in parentheses, the steal time in percent.

## Other libraries

AES-128-GCM on Zen 3, in ns per TLS record: the best of 100 repetitions, with cached buffers. AES-128 was already the preferred suite.

| Debian 12's library | 39 B | 1,500 B | 6,000 B | 16 KiB |
|---|---|---|---|---|
| **Intel's IPsec library 1.3** | 55 | 392 | 1,445 | 3,881 |
| The same, with its AVX code instead of AVX2 | 61 | 402 | 1,383 | 3,600 |
| libgcrypt 1.10 | 164 | 435 | 1,295 | 3,238 |
| GnuTLS 3.7 | 123 | 462 | 1,492 | 3,888 |
| OpenSSL 3.0 | 313 | 650 | 1,678 | 4,072 |
| Nettle 3.8 | 84 | 721 | 2,695 | 7,221 |

libgcrypt would save at most 0.3 cores (computed). With AVX-512 it is four times slower than the present library, at 3,490 against 757 ns, so it would need a choice at run time. It was not added.

## Why more threads do not help

The host and its benchmark keep 24 of the 32 vCPUs busy. A woken thread then often waits behind a busy one although other vCPUs are idle, and each further thread makes that more frequent.

| Variant | p99 | Lanes: work, and time in the run queue | The writer's time in the run queue |
|---|---|---|---|
| **10 lanes** | 3.8 (0.6), 2.8 (0.1) | 85%, 1% | 5 and 8% |
| 14 lanes | 4.8 (0.3), 4.5 (0.3) | 65 to 68%, 10 to 12% | 7% |
| 10 lanes, and 10 threads of primaries instead of 8 | 3.4 (0.1), 4.8 (0.3) | 82 to 84%, 2 to 4% | 12 and 14% |

Block-layer tracepoints divide a write, in µs, in a run with 4.9% steal time. The file system is ext4 without a journal, so a change of the file's modification time adds a write of its inode.

| Writes | Submission | Data | Inode | Flush | Waking the writer between and after them | Total |
|---|---|---|---|---|---|---|
| Around the median | 19 | 187 | 6 | 65 | 57 | 334 |
| The slowest 2% | 69 | 992 | 182 | 332 | 621 | 2,195 |

## CPU affinity

A script set the affinity of the running threads. The disk has one queue, whose interrupt arrived at the last vCPU on the one machine where we looked. Each column has alternating runs on one machine.

| Variant | A quiet machine | A busy machine |
|---|---|---|
| **No affinity** | 16 (12), 3.8 (0.5) | 83 (17), 28 (11), 13 (6) |
| The same, and all lanes poll | 4.3 (0.9), 3.4 (0.2) | |
| Only the host's threads: the last vCPU is the writer's alone | 3.7 (0.9), 4.2 (0.1) | |
| Only the benchmark's threads, on 14 vCPUs | 2.9 (0.2), 2.4 (0) | 60 (18), 11 (8), 7.9 (5) |
| That, and the host on the other 18 | | 264 (20), 7.2 (4.8), 3.0 (0.7) |
| That, and the last vCPU is the writer's alone | | 16 (15), 11 (10), 19 (7) |
| A vCPU for each lane and each thread of primaries, and the last one for the writer | **2.3 (0.2), 2.2 (0.1)** | 18 (14), 5.8 (5.5), 4.9 (3.6) |

- **Separate vCPUs remove over a third of the tail**, mostly by keeping the benchmark away from the host. Real primaries and standbys are on other machines, so a host that has its machine to itself may gain as much. That was not measured.
- **Steal time decides more than any variant.** A machine with 0.5 to 0.8% under 28 spinning threads had up to 20% under this load, so it probably arises when a halted vCPU wakes.
  A writer on the interrupt's vCPU needs fewer such wake-ups, which would explain the last two rows.
  On a third machine, runs without affinity had 58 (4.9), 306 (17) and 1,560 (17), and no variant had less than 19.
- **The product sets no affinity.** Without the benchmark's it gained nothing on the quiet machine, and two log hosts on one machine would choose the same CPU.
- **The benchmark sets none either**, because the probe that it is compared with does not.
- Keeping idle vCPUs awake with `SCHED_IDLE` threads gave 445 and 273 ms. The lanes then spent about 30% of their time in the run queue.

## The second write of a group

[Quiet streams](write-at-the-peak.md#the-second-write-for-quiet-streams) give most groups a second write. It runs on a worker, which had the default time slice, and so preempted no lane or forwarder.
With ten quiet streams beside 800,000 commits/s, and at most 0.3% steal time:

| The second write | p50 | p99 | The quiet streams' p99 |
|---|---|---|---|
| On a worker with the default slice | 1.02, 0.96 | 2.85, 2.69 | 2.23, 2.39 |
| **On a worker with the writer's slice** | 1.08, 0.97 | 2.39, 1.87 | 2.26, 1.75 |
| On the writer, after the first | 1.23, 1.28 | 2.88, 3.18 | 2.52, 2.62 |

## The ledger's WAL

One traced run at the peak, with 0.1% steal time, had a median write of 0.92 ms, against 0.42 with pgbench's WAL. Its p99 was 266 ms, of which the slowest commits spent 99% in their socket and lane, while the lanes were 76% busy.
So they waited for room in a group. The disk needs 1.5 GB/s here, which is about all that it takes beside 26 busy vCPUs in groups of [at most 2 MiB](fair-lanes.md#quiet-streams-pinned-the-segments). LZ4 for the standbys adds 1.5 cores.
