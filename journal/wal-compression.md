# WAL is compressed for the standby's module

## Problem

A standby was sent 1.00 to 1.13 bytes per byte of WAL. At a quarter of their peak, 400 clusters with two regions would pay about $620,000 a month for that, at a
list price of $0.02/GB. The target is at most 0.45 bytes per byte of pgbench's WAL, with at most 10 ms more lag.

## Who decompresses

| Option | Consequence |
|---|---|
| A relay log host in each region | A new role in the protocol, and no fewer bytes with one standby per region. Not built |
| The agent, as a relay from which the standby streams | The first plan. Controllers, readiness, rejoin and Patroni all write or read `primary_conninfo`, which would need both hosts. The agent needs the standby's credentials and a login of its own. A standby notices a frozen relay only by `wal_receiver_timeout`, which would have to fall from 60 s to 3 s for the direct link too. Each restart of an agent would cut the stream. Not built |
| **The module, inside the WAL receiver** | Chosen. The plan had assumed that a standby cannot decompress. But the WAL receiver calls libpq through a table of functions, which the module already wraps in logical workers. No process, hop, login or setting is added, so none can fail |

The module's costs: it needs `shared_preload_libraries`, and so one restart of the standby; and the postmaster loads `libpqwalreceiver`, because a WAL receiver passes no
hook before it connects. The request travels in `PGOPTIONS`, which PostgreSQL takes as an unknown setting and a 0.3.0 witness ignores. A message in COPY mode would end the
session on both, and an edit of the connection string would need a parser in the module.

## The first codec

24 MiB of pgbench's WAL with few full-page images, in independent blocks: bytes per byte, and MB/s on one core of a busy machine. "Stream" keeps zstd's history and flushes each block.

| Block | LZ4 | zstd -3 | zstd -1 | **zstd 1** | Stream, level 1 |
|---|---|---|---|---|---|
| 450 B | 0.72, 347 | 0.76, 134 | 0.70, 118 | 0.61, 49 | 0.45, 46 |
| 2 kB | 0.58, 432 | 0.56, 222 | 0.48, 184 | 0.43, 116 | 0.38, 106 |
| 16 kB | 0.51, 359 | 0.45, 259 | 0.39, 183 | 0.35, 169 | 0.34, 139 |
| 128 KiB | 0.51, 371 | 0.44, 249 | 0.37, 216 | 0.34, 192 | 0.34, 174 |

After a checkpoint, level 1 gives 0.14 to 0.31. LZ4 misses the target. A history helps only below about 400 transactions/s, where the bytes cost nothing, and it would
tie each frame to one session. Independent frames can be shared, and [stored](object-store.md).

## Where and how often

- The compressor is a `Connection` below the hand-over to the forwarder, so a lane does no more than before, and the session's logic does not know of it.
- Each forwarder keeps its last frames, and finds them by comparing the WAL itself. A key of stream and LSN would need to know when a history is replaced.
- That needs equal messages. A session used to send again whenever its last send had completed, so it bypassed `--forward-interval`, and two standbys cut their messages
  differently. A completed send now resumes only a sender that a full queue had stopped.
- At first, a forwarder compressed at most 2 MiB per iteration of its loop, and sent the rest as it was. An overloaded loop has longer iterations, so the compressed share was to fall by itself.
  A share of CPU time would not notice a thread that waits for a core, or one that is busy with encryption.

## The first result

[The manual](../docs/performance.md#compression-between-regions) has the bytes and the lag with real PostgreSQL. The cost to a log host, with 40 synthetic primaries, 80 synthetic standbys on the same 32 vCPUs,
TLS and default threads; three alternating runs of 4 s, with at most 0.4% steal time:

| Commits/s | Variant | Commit p99, ms | Replica lag p99, ms | Host's cores | Benchmark's cores |
|---|---|---|---|---|---|
| 800,000 | A send after every completed send, as before | 5.8 / 5.3 / 6.3 | 12 | 9.0 / 9.3 / 9.4 | 9.9 |
| | Sends only at the forwarding interval | 4.7 / 5.6 / 4.8 | 12 | 8.9 / 9.2 / 8.5 | 9.6 to 9.9 |
| | And compression | 8.7 / 8.8 / 11.0 | 23 / 25 / 27 | 13.1 | 12.0 |
| 1,200,000 | No compression | 11.3 / 9.8 / 18.9 | 15 / 14 / 21 | 11.6 to 11.8 | 11.9 |
| | Compression; **invalid, the standbys lagged** | 54 / 32 / 41 | 520 / 323 / 378 | 15.1 to 15.3 | 13.5 to 14.1 |

Four cores for 1.2 GB/s is one compression at 300 MB/s, so two standbys do share their frames. **We had expected the limit per iteration to keep standbys current at any rate, and it did not.** Whether the
forwarders or the benchmark's decompression lagged was not isolated; 29 of the 32 vCPUs were busy. The limit is weak in any case: a session has at most 1 MiB on its way to the forwarder, so one stream never
reaches it, and four streams send at most half of their WAL uncompressed. A lower limit would leave the bursts of a slow link uncompressed.

## Why zstd raised the commits' tail

We expected forwarders to keep lanes from their cores, and a lower priority to cure that. 800,000 commits/s on 32 vCPUs (AMD Zen 3), three alternating traced runs of 4 s:

| Variant | Commit p99, ms | Steal time, % | Lanes in the run queue, % | Slowest 1%: wait for the group and write, ms | Replica lag p99, ms |
|---|---|---|---|---|---|
| No compression | 7.3 / 6.0 / 4.2 | 7.7 / 6.7 / 0.4 | 1 | 5.2 / 4.6 / 3.8 | 12 to 14 |
| zstd | 14.5 / 9.8 / 8.3 | 12.2 / 4.3 / 2.0 | 10 to 15 | 6.7 / 4.7 / 4.4 | 49 to 50 |
| Forwarders with `SCHED_IDLE` | 19.7 / 12.7 / 10.0 | 8.8 / 4.7 / 0.3 | 4 | 9.2 / 8.3 / 6.5 | 470 to 814 |
| The synthetic standbys with it instead | 18.6 / 10.1 / 8.7 | 9.8 / 7.7 / 1.1 | 6 to 8 | 10.1 / 6.3 / 6.0 | 155 to 889 |
| Both | 16.0 / 13.9 / 10.4 | 4.5 / 4.6 / 0.2 | 2 to 3 | 8.5 / 9.5 / 6.4 | 121 to 474 |
| Forwarders and standbys on 13 CPUs of their own | 13.4 / 11.7 / 6.5 | 10.5 / 5.0 / 0.1 | 2 to 3 | 8.1 / 8.9 / 4.9 | 45 to 130 |

**That was half of the cause, and the cure failed.** Priorities and pinning empty the lanes' run queue, but the writes stay slow, and the standbys starve. With 25 of
32 vCPUs busy the virtual disk itself is slower, probably because its emulation needs the same physical cores. So compression has to use less CPU time, not other CPU time.

## The codec follows the load

12 MiB of pgbench's WAL with some full-page images, on one core of a busy machine (AMD Zen 5): bytes per byte, and MB/s. The rows with
[zero suppression](zero-suppression.md) leave out its own time, which is 14 GB/s.

| Codec | 32 KiB | 128 KiB |
|---|---|---|
| **zstd 1** | 0.30, 311 | 0.30, 463 |
| zstd -3 | 0.39, 458 | 0.38, 516 |
| zstd -7 | 0.46, 525 | 0.45, 594 |
| LZ4 | 0.44, 698 | 0.44, 706 |
| Zero suppression, then zstd 1 | 0.31, 354 | 0.30, 455 |
| Zero suppression, then zstd -1 | 0.33, 477 | 0.32, 581 |
| **Zero suppression, then LZ4** | 0.37, 1,243 | 0.37, 1,034 |

zstd's negative levels lose bytes faster than they gain speed. Zero suppression makes LZ4 both faster and better, because most of LZ4's matches in WAL were short runs of zeros.
It also halves the bytes to encrypt and send, which pays for part of it. `CompressionPolicy` has three steps:

1. **zstd, up to 32 MB/s per forwarder**, which is a tenth of a core. Traffic costs far more than cores, so a host below its peak should use it. The limit is a rate and no share of time, so a busy machine does not change it.
2. **Zero suppression and LZ4** above that, for all of the WAL. Keeping zstd for the first 32 MB/s would cost a core for 0.02 bytes per byte (computed).
3. **Zero suppression alone** while compression has taken over half of the forwarder's wall time for long enough to delay WAL by 2 ms. It is an LZ4 block without matches, so it needs no further message type.

[Record deltas](record-deltas.md) have since been added before the zero suppression, and move WAL of small records down one step.

Compressor threads with `SCHED_IDLE` and a deadline were the alternative. They were not built, since the table above shows no gain from the priority.

| Commits/s, in traced runs of 3 or 4 s | Commit p99, ms | Steal time, % | Replica lag p99, ms | Host's cores | Bytes per byte |
|---|---|---|---|---|---|
| 800,000, zstd, from above | 14.5 / 9.8 / 8.3 | 12.2 / 4.3 / 2.0 | 49 to 50 | 12.4 to 13.6 | |
| 800,000, by load, on another machine | 4.1 / 4.8 / 5.9 | 0.4 / 0.7 / 2.8 | 13 to 14 | 10.6 to 10.9 | 0.43 to 0.44 |
| 1,200,000, zstd | 11.1 | 0.1 | 145 | 15.3 | |
| 1,200,000, by load | 8.8 | 0.6 | 15 | 12.9 | 0.45 |

The rows "by load" also have a benchmark whose standbys do not preempt its primaries. [The manual](../docs/performance.md#compression-between-regions) has the runs of 20 s.

## Small messages

At 200 transactions/s a message has about 1 kB, and independent frames gave 0.47 bytes per byte on the socket. A longer forwarding interval would have spent all of the
10 ms of lag that the target allows. Instead, a message below 4 KiB continues a zstd stream of its connection, with a window of 16 KiB. That takes 150 KB per
standby, and each standby's messages are compressed separately.

| Block | 450 B | 900 B | 2 kB | 4 kB | 8 kB |
|---|---|---|---|---|---|
| Independent frames | 0.62 | 0.52 | 0.43 | 0.39 | 0.37 |
| One stream | 0.47 | 0.43 | 0.39 | 0.36 | 0.36 |

## The segment's prefix

A standby restarts at the beginning of its segment after every reconnection and every new timeline. With 400 clusters, 0.6 GB of lag cost 5 GB of traffic.

| Option | Consequence |
|---|---|
| The module starts at its replay position | No new message. But the start position decides how the witness treats a standby that is ahead or has diverged, and a new timeline's file needs the prefix anyway. Not built |
| The standby sends digests of its segment | They must be known at the login, whereas a timeline ends within a session, and the witness's messages are not aligned to any grid. Not built |
| **The witness sends a digest instead of the WAL** | Chosen. The WAL receiver gets the same bytes as before, so no rule of the protocol changes. A difference costs one reconnection |

The witness still reads the prefix, and one message at its end, of at most 128 KiB, is sent in full.
