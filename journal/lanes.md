# Lanes

## Problem

Version 0.1.0 had one writer per device, fed by eight polling shards, on 10 cores at any load. Every segment mixed all
streams, so a full journal stalled commits for seconds ([segment-lifetimes.md](segment-lifetimes.md)). A probe with four
threads that each receive, write and acknowledge carried 800,000 commits/s on 2.3 cores.

## One sequence and shared segments

| Option | Result |
|---|---|
| A sequence and open segments per lane | Not built. Eight or more open segments break the space reserves of a small journal and lengthen a restart, a log that changes its class needs an order across sequences, and an idle lane's last batch has no successor |
| One sequence, assigned with the batch's location under a short lock (chosen) | Lanes acknowledge out of order. The catalog, the manifest and the reserves keep one order and one essential head |

A batch names its lane's previous batch, and the watermark has a word per lane. So recovery can tell the hole of a write
that was in flight from the loss of an acknowledged one. Every batch also names the contiguous durable prefix, which
vouches for idle lanes. The lock did not appear in a profile.

## Blocking or asynchronous

All runs have 40 streams, 80 replicas without a disk, incompressible commits of 1,500 B, and last 2 to 4 s, which is
too short to publish. Each cell lists every run of its series. Times are in µs, and the p99 is the worst stream's.

Series 1, 800,000/s, send interval 150 µs, steal time at most 0.1%:

| Variant | p50 | p99 | Cores |
|---|---|---|---|
| The probe, whose clients poll | 862, 957 | 1,609, 1,781 | 2.3 |
| 0.1.0 | 951, 852 | 3,572, 1,983 | 9.9 |
| 4 blocking lanes | 1,786, 1,573 | 3,998, 3,507 | 3.5 |
| The same with huge pages for all memory | 1,557, 1,442 | 3,408, 3,015 | 3.5 |
| The same with a send interval of 250 µs | 1,229 | 2,524 | 3.5 |
| The same with 2 GB of spare segments of 128 MiB | 1,213 | 2,393 | 3.5 |
| 8 blocking lanes | 1,426, 1,246 | 2,950, 2,425 | 4.4 |
| 4 asynchronous lanes that acknowledge before the next write | 1,393, 1,410 | 2,917, 2,425 | 5.5 |

At 1,000,000/s huge pages had one stall of 654 ms, and the larger spare was no better (p99 5,702 against 4,588).

Series 2, 800,000/s, 200 µs, steal time at most 0.3%, except 1.4% in one polling run:

| 4 blocking lanes | p50 | p99 |
|---|---|---|
| Ordinary copy into the batch | 2,720, 1,803, 2,294 | 22,021, 6,030, 5,768 |
| **Copy past the caches** | 1,819, 1,688, 1,967 | 4,785, 3,834, 4,850 |
| With that copy: load threads poll | 2,556, 2,081, 1,688 | 10,355, 5,178, 4,031 |
| With that copy: no replicas | 1,639, 1,246, 1,393 | 3,933, 2,425, 3,310 |

Series 3, 800,000/s, 200 µs, steal time at most 0.1%, except 0.9% in the first run of the third row:

| Variant | p50 | p99 | Cores |
|---|---|---|---|
| 4 blocking lanes | 1,704, 1,524, 1,344 | 3,474, 4,129, 2,753 | 3.5 |
| 8 blocking lanes | 1,639, 1,459, 1,344 | 3,638, 2,851, 2,720 | 4.3 |
| 4 asynchronous lanes that start the next write before they acknowledge | 1,442, 1,360, 1,213 | 3,474, 2,327, 2,130 | 5.9 |
| The same, and the writing thread polls for 300 µs | 1,246, 1,147, 1,115 | 2,327, 2,196, 3,081 | 6.2 |
| **The same with 3 lanes** | 1,213, 1,164, 1,082 | 2,458, 2,229, 2,229 | 5.1 |
| The same with 2 lanes, polling for 400 µs | 1,508, 1,246, 1,131 | 3,015, 2,458, 2,491 | 4.5 |

Series 4, 150 µs, no steal time. The first two runs are at 800,000/s, and the third at 400,000/s:

| Variant | p50 | p99 | Cores |
|---|---|---|---|
| 0.1.0 | 812, 779; 680 | 1,852, 2,294; 1,393 | 10.0; 9.5 |
| 3 lanes | 1,147, 1,131; 992 | 2,622, 2,196; 2,163 | 5.2; 5.0 |
| **3 lanes that poll** (200 µs here, 500 µs by default) | 1,229, 1,098; 885 | 2,589, 2,163; 1,950 | 5.3; 5.3 |
| 3 lanes with io_uring | 1,508, 1,360; 1,164 | 2,884, 2,524; 2,196 | 4.3; 4.0 |
| 4 lanes with io_uring | 1,262, 1,393; 1,000 | 2,081, 3,179; 2,229 | 5.2; 4.5 |

## Why blocking lost

We expected the other lanes to keep the device busy while one receives. A trace of every write showed about 2.2 µs
per KB in the write and 1 µs per KB between writes, at every batch size. That limits a lane to about 300 MB/s, its share
of 800,000 commits/s, so batches grew from 200 KB to 2 MB after any disturbance. Our explanation is that the device
completes concurrent flushes together, so that the lanes write at the same time and then work at the same time. We did not
verify that in the block layer.

Wrong guesses: that lanes waited for segments (none did), and that a shared segment is slower than a region per lane (the
probe had the same p50 with either). The blocking lane, with a second thread that takes over its loop during a slow
write, is commit 4406554.

## Decision, and what it costs

Three asynchronous lanes. They halve the CPU, and carried 1,600,000 ledger commits/s with LZ4 at a p99 of 3.0 ms (one run of
3 s). **They add about 0.3 ms to every commit**, so the p99 is near 2 ms from 400,000/s, where 0.1.0 had 1.4 ms. The send
interval explains 75 µs of that. We suspect that the rest is a flush waiting for another lane's flush.

Not tried: fewer writes in flight at light load, one write for the batches of several lanes, moving a stream between lanes
by its load, a lane for bulk loads, and sending acknowledgements from another thread.

## Forwarders

All runs above had two. With TLS at 600,000/s they could not keep up: the replicas' p99 lag was 252 and 474 ms, against 8
and 12 ms with three, for 0.5 more cores (alternating runs of 4 s). The default is therefore one per lane. 1,600,000 ledger
commits/s is at the limit of three lanes on this disk: in runs of 20 s the p99 was 1,661, 3.9 and 998 ms, and 58, 28 and
2.9 ms for 0.1.0. More lanes were not measured there.
