# Lanes

## Problem

Version 0.1.0 had one writer per device, fed by eight polling shards, on 10 cores at any load. Every segment mixed all
streams, so a full journal stalled commits for seconds ([segment-lifetimes.md](segment-lifetimes.md)). A probe with four
threads that each receive, write and acknowledge carried 800,000 commits/s on 2.3 cores.

## One sequence and shared segments

| Option | Result |
|---|---|
| A sequence and open segments per lane | Not built. Eight or more open segments break the space reserves of a small journal and lengthen a restart, a log that changes its class needs an order across sequences, and an idle lane's last batch has no successor |
| One sequence, and a write in flight per lane (48f0def to 58a6295) | Lanes acknowledged out of order. A batch named its lane's previous one, and the watermark had a word per lane, so that recovery could tell the hole of a write in flight from a loss |
| One sequence, and [one group in flight](#groups) (chosen) | The first torn batch ends the journal, as in 0.1.0 |

A batch gets its sequence and location under a short lock, which did not appear in a profile.

## A write per lane: blocking or asynchronous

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

## Groups

Three asynchronous lanes halved the CPU of 0.1.0, but added about 0.3 ms to every commit. To find the device's part, a
model without a network offered bytes at a constant rate and wrote what had arrived. Each cell has three runs of 0.7 s
at 1,500 MB/s, in µs from arrival to durability, with no steal time.

| Policy | p50 | p99 |
|---|---|---|
| One thread, one write in flight | 330, 336, 295 | 787, 692, 577 |
| Three threads, a third of the bytes each | 482, 449, 512 | 4,292, 7,821, 1,664 |
| The same with Linux AIO from one polling thread | 332, 458, 496 | 660, 999, 864 |
| AIO, all pending bytes every 100 µs | 287, 391, 372 | 500, 603, 592 |
| The same without `O_DSYNC`, beside a thread that flushes continuously | 209, 290, 285 | 395, 531, 526 |

One write of everything beats three concurrent ones, and carried 2,400 MB/s at a p99 of 0.9 to 1.3 ms. The last row was not
built: a group can span five segments, which would each need a flush. AIO can block its caller on a frozen file system.

So lanes now queue batches, and one thread writes them as a group. A lane cannot know when the current group ends. It
stages at 64 KiB, and the rest at 70% of the usual duration; staging at every loop iteration would pad each few KiB to a block.

The following runs have 1,000,000 commits/s and last 2.5 s. Each block of rows ran alternately on its own machine, so compare
only within a block. `*` marks more than 1% of steal time. The first round of the first block had up to 13%, and every variant
had a p99 of 3.7 ms to 1.1 s in it.

| Variant | p50 | p99 | Cores |
|---|---|---|---|
| 0.1.0 | 1,041, 893 | 6,423, 2,130 | 10.3 |
| A write per lane | 1,229, 1,098 | 3,572, 2,917 | 5.6 |
| The same, copied by the writing thread | 1,328, 1,197 | 2,491, 2,687 | 5.7 |
| That, and the writing thread does not poll | 1,459, 1,491 | 2,655, 2,720 | 5.4 |
| | | | |
| Groups, written for all by the lane that finds the device idle | 3,605*, 1,246, 1,147 | 28,050*, 2,524, 2,229 | 5.1 |
| The same, and its writing thread always polls | 1,278*, 934, 1,033 | 3,605*, 1,967, 1,999 | 5.6 |
| The same as the first, without replicas | 951, 795, 877 | 2,229, 1,983, 2,196 | 3.4 |
| The same as the first, with an ordinary copy into the batch | Saturated | | 4.4 |
| | | | |
| 0.1.0 | 2,393*, 1,508, 1,213 | 629,146*, 9,044, 59,769 | 10.5 |
| **Groups, written by a thread that blocks** | 1,754*, 1,246, 1,082 | 7,996*, 2,524, 2,753 | 5.7 |
| The same, and forwarders send a second copy | 1,557*, 1,442, 1,246 | 4,850*, 3,146, 5,702 | 5.5 |

At 900,000 commits/s, with forwarding every 10 ms or 256 KiB instead of 5 ms or 128 KiB, which saved 0.2 to 0.4 cores:

| Variant | p99 | Cores |
|---|---|---|
| 0.1.0 | 394,265*, 2,458, 2,524 | 10.1 |
| **3 lanes** | 2,589, 4,654, 2,589 | 4.7 |
| Send interval 250 µs instead of 150 | 3,408, 3,998, 4,654 | 4.6 |
| Send interval 350 µs | 2,458, 2,753, 3,146 | 4.6 |
| 250 µs, no polling, 2 forwarders | 2,229, 2,229, 2,687 | 4.5 |
| The same with 4 lanes | 2,081, 1,901, 1,950 | 5.6 |

**Groups save CPU and code, but their gain in latency is within the noise.** A write of the same size took 0.3 or 0.7 ms in
runs a minute apart. The limit has moved to the lanes, which are 97% busy at 1,000,000 commits/s:

| Part | Cores, under the profiler |
|---|---|
| `recv`, of which the copy is 0.3 | 0.95 |
| `sendmsg` of acknowledgements, 8 µs each, since loopback runs the peer's TCP on the sender | 0.75 |
| Frames and record checksums | 0.35 |
| Checksum and copy of the batch | 0.3 |
| Retention and forwarding decisions | 0.2 |
| Forwarders: copies 0.8, waking the replicas 0.65, the rest of TCP | 2.7 |
| The writer | 0.2 |

A faster device makes it worse: more groups mean more acknowledgements. A fourth lane helps, and breaks the limit of half
of 0.1.0's cores; `--threads 4` selects it.

Wrong guesses: that a write of many parts is slower (8 parts took as long as one); that receive buffers are slow because
forwarders on other cores have read them (the second copy cost more than it saved); and that changes of segment cause the tail
(segments of 128 MiB showed no gain in seven pairs).

Not tried: sending to replicas without a copy, which needs the buffers unchanged until the peer has read them; moving a stream
between lanes by its load; and a lane for bulk loads.

## Forwarders

All runs above had two. With TLS at 600,000/s they could not keep up: the replicas' p99 lag was 252 and 474 ms, against 8
and 12 ms with three, for 0.5 more cores (alternating runs of 4 s). The default is therefore one per lane. With a write per lane
and LZ4 per record, 1,600,000 ledger commits/s had a p99 of 1,661, 3.9 and 998 ms in runs of 20 s, and 0.1.0 had 58, 28 and 2.9 ms.

## What else did not help

At 1,100,000 commits/s, in runs of 2 to 3 s, the p99 was 2.6 to 5.4 ms on 5.4 cores; the probe had 2.5 to 3.3 on 2.5, and 0.1.0 had 3.4 to 914
on 10.6. None of these lowered it: no polling, Reno, huge pages, the index in the group's write, a send interval of 250 µs, four
lanes, and forwarding on the lanes.

Polling only while a lane has one active log saved 0.6 cores at 100,000 commits/s (3.2 against 3.8), but raised the p99 from 1.59 to 1.9 ms. It
made no difference at 900,000, and was not adopted.
