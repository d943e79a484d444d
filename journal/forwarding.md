# Forwarding: gather log, and send it from other threads

## Problem

The first witness forwarded whenever a stream's `commit_lsn` rose: up to 80 sends of a few KiB per
batch, on the threads that also acknowledge commits. In a profile at 600,000 commits/s, `sendmsg`
was 47% of the witness's CPU, and waking the receivers was the largest single symbol (13%).

## Options

The defaults later doubled, to 10 ms and 256 KiB ([lanes.md](lanes.md#groups)).

A stream forwards at once if it has not done so for `--forward-interval`. Otherwise it waits for
the interval to end, or for `--forward-size` bytes. A quiet stream is therefore not delayed, and a
busy one by at most 5 ms, against the 15 ms that the log then travels. Commits never wait for it.

Three alternating runs of 2 s; 40 streams, 80 replicas, 8 shard threads, no polling.

| Commits/s | Forwarding | Witness cores | Worst stream's p99, µs | Steal time, % |
|---|---|---|---|---|
| 400,000 | At once | 7.53, 7.40, 7.47 | 2,393, 2,327, 2,261 | 1.3, 0.9, 0.5 |
| 400,000 | 5 ms or 128 KiB | 6.11, 6.14, 6.14 | 3,081, 1,852, 5,637 | 0.7, 0.1, 0.1 |
| 700,000 | At once | 7.88, 7.77, 7.70 | 2,294, 1,901, 1,836 | 0.1, 0.1, 0.0 |
| 700,000 | 5 ms or 48 KiB | 7.37, 7.13, 7.25 | 2,229, 1,885, 1,672 | 0.0 |
| 700,000 | 5 ms or 128 KiB (chosen) | 7.24, 7.26, 7.28 | 2,130, 2,360, 1,688 | at most 0.1 |
| 700,000 | No replicas | 5.74, 5.46, 5.49 | 1,901, 1,868, 1,868 | 0.0 |

Gathering saves 0.5 to 1.3 cores. We expected it to lower the p99 as well, and it does not, beyond
the noise. Since even removing the replicas hardly moves the p99, we did not build separate
forwarding threads at first. `MSG_ZEROCOPY` was not tried: loopback copies such sends anyway.

## Forwarder threads

With TLS the headline fell to 53% of plain TCP, and without replicas the gap nearly vanished. OpenSSL 3.0
encrypts 2 to 3.7 GB/s per core here. A shard's five streams become ready together, after the same batch, so
it can encrypt 1.3 MB, about 0.5 ms, while appends and acknowledgements wait.

Each cell has the worst stream's p99 in µs, for three alternating runs of 2 s. Steal time was at most 0.2%,
except in run 3 of the rows marked `*`, with 0.6 to 1.3%.

| Variant | 500,000 commits/s | 800,000 commits/s | Witness cores at 800,000 |
|---|---|---|---|
| Plain TCP | 1,426, 1,475, 1,721 | 2,491, 2,425, 2,360 | 8.4 |
| Plain TCP, 4 forwarders | 1,393, 1,442, 1,901 | 1,803, 2,032, 2,556 | 9.7-9.9 |
| TLS | 4,326, 6,620, 2,294 | 2,753, 3,408, 3,802 | 8.3-8.4 |
| TLS, no replicas | 1,688, 1,344, 2,524 | 2,753, 1,967, 8,651 | 8.4 |
| TLS, 32 KiB instead of 256 KiB per connection and iteration | 1,934, 1,967, 2,458 | 3,671, 6,554, 9,438 | 8.3-8.4 |
| TLS with OpenSSL 3.6, which encrypts 8 GB/s | 1,868, 1,704, 2,393 | 7,406, 3,048, 4,326 | 8.4 |
| **TLS, 4 forwarders** `*` | 2,196, 1,262, 2,884 | 2,032, 2,163, 9,176 | 11.8-12.0 |
| The same with OpenSSL 3.6 `*` | 1,672, 1,573, 2,130 | 4,031, 2,130, 3,638 | 11.9-12.1 |
| TLS, 4 polling forwarders | 1,688, 1,311, 1,688 | 1,934, 2,261, 3,474 | 12.2-12.4 |
| TLS, 8 forwarders | 1,688, 1,606, 1,623 | 2,786, 2,425, 6,095 | 11.9-12.1 |

An earlier attempt at this table lost its output. A second machine gave these five runs, with at most 0.2% steal time
in the first four and up to 3% in the fifth:

| Variant | 700,000 commits/s | 900,000 commits/s |
|---|---|---|
| Plain TCP | 1,590, 2,360, 1,672, 2,130, 1,459 | 2,687, 3,605, 2,458, 2,196, 2,163 |
| **Plain TCP, 4 forwarders** | 2,098, 3,867, 1,491, 1,754, 1,786 | 2,327, 2,130, 2,393, 2,196, 4,522 |
| Plain TCP, 4 polling forwarders | 2,048, 2,229, 1,836, 1,885, 1,524 | 2,294, 1,917, 2,229, 2,081, 2,261 |
| **TLS, 4 forwarders** | 2,491, 1,737, 1,721, 2,556, 2,016 | 4,785, 2,327, 1,999, 2,360, 3,802 |
| TLS, 4 polling forwarders | 1,983, 3,113, 1,655, 1,885, 2,524 | 2,425, 3,539, 2,261, 2,786, 3,277 |
| TLS, 6 polling forwarders | 2,524, 2,196, 1,917, 1,803, 3,572 | 2,851, 10,617, 4,457, 2,327, 11,666 |

- **Forwarders** are the default, one for two shards. A session stays on its shard, and only its connection
  moves, so slots and fencing need no lock. Without TLS they gain nothing beyond the noise and cost 1.3 cores;
  they are on there too, so that both modes run the same code.
- **They do not poll.** The second table shows no gain, and polling costs 2 cores without TLS.
- **A faster cipher was a wrong guess.** The Intel IPsec library encrypts a 16 KiB record in 1.8 µs against
  OpenSSL 3.0's 4.4 to 8, and we considered an OpenSSL provider around it. But OpenSSL 3.6 has a like gain, and
  it did not close the gap: the cipher is only 28% of a forwarder's profile, beside three copies and the system calls.
- **Smaller slices on the shard** made it worse, probably because each slice needs its own send.

### The headline, before and after

Three alternating searches, in which the majority of three trials decides a rate. Steal time was below 0.1%.

| Commit | Plain TCP | TLS | Ratio |
|---|---|---|---|
| b72e7c5, no forwarders | 800,000, 835,419, 872,406 | 565,685, 383,042, 565,685 | 71%, 46%, 65% |
| 88d21b6 | 872,406, 872,406, 800,000 | 766,083, 616,884, 644,196 | 88%, 71%, 81% |

### What is left: the machine is nearly full

The 80 synthetic replicas decrypt on the same 32 vCPUs, so about 29 threads are busy. `/proc/PID/task/*/schedstat`
showed how long the most delayed shard waited for a CPU during 1.4 s. Each row has nine runs, of which the
table counts the ones with at most 0.2% steal time. The policies were applied from outside the processes.

| Variant | Commits/s | Such runs | Worst stream's p99 (ms) | The shard's wait (ms) |
|---|---|---|---|---|
| Plain TCP | 780,000 | 7 | 1.9 to 2.8 | 0 to 1 |
| TLS | 780,000 | 3 | 2.4 to 5.7 | 5 to 62 |
| TLS, each thread pinned to a CPU | 780,000 | 4 | 2.1 to 3.1 | 0 |
| TLS, forwarders in `SCHED_IDLE` | 780,000 | 5 | 2.9 to 20.7 | 0 to 21 |
| TLS, forwarders and replicas in `SCHED_IDLE` | 780,000 | 6 | 7.9 to 29.4 | 5 to 31 |
| TLS, 6 shards | 780,000 | 5 | 2.6 to 7.7 | 0 to 22 |
| Plain TCP | 750,000 | 7 | 1.3 to 4.8 | 0 |
| Plain TCP, load threads pinned, the witness on the other 16 CPUs | 750,000 | 6 | 1.5 to 2.8 | 0 to 12 |
| The same with TLS | 750,000 | 6 | 1.9 to 3.9 | 0 to 36 |
| TLS | 750,000 | 5 | 1.7 to 3.4 | 0 to 39 |
| TLS, each thread pinned to a CPU | 750,000 | 6 | 1.8 to 2.9 | 0 |
| TLS, the witness and the load on 16 CPUs each | 750,000 | 6 | 1.8 to 3.3 | 0 to 19 |
| TLS, the replicas confined to 6 CPUs | 750,000 | 6 | 1.7 to 4.5 | 0 to 11 |

The other runs had 0.3 to 12% steal time, and a p99 of 2.0 to 344 ms. They were more frequent with TLS.
Pinning removes the waits, but its gain in the p99 is within the noise, and with steal time it was worse, up to
315 ms. It was not built, and the benchmark sets no affinity.
