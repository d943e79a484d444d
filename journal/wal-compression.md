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

## Codec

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
- A forwarder compresses at most 2 MiB per iteration of its loop, and sends the rest as it is. An overloaded loop has longer iterations, so the compressed share falls by itself.
  A share of CPU time would not notice a thread that waits for a core, or one that is busy with encryption.

## Result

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
reaches it, and four streams send at most half of their WAL uncompressed. A lower limit would leave the bursts of a slow link uncompressed. The next candidate is a decision by the age of the oldest
unsent byte while the socket is not full, and a faster level before none.

## The segment's prefix

A standby restarts at the beginning of its segment after every reconnection and every new timeline. With 400 clusters, 0.6 GB of lag cost 5 GB of traffic.

| Option | Consequence |
|---|---|
| The module starts at its replay position | No new message. But the start position decides how the witness treats a standby that is ahead or has diverged, and a new timeline's file needs the prefix anyway. Not built |
| The standby sends digests of its segment | They must be known at the login, whereas a timeline ends within a session, and the witness's messages are not aligned to any grid. Not built |
| **The witness sends a digest instead of the WAL** | Chosen. The WAL receiver gets the same bytes as before, so no rule of the protocol changes. A difference costs one reconnection |

The witness still reads the prefix, and one message at its end, of at most 128 KiB, is sent in full.
