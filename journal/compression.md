# Block compression

## Problem

Bytes limit a log host's device: 1,600,000 commits/s of 1,500 B saturated it, and the same rate at 700 B did not. LZ4 on each
record shrank ledger records by 1.6, cost time on incompressible log too, and was off by default.

## Where to compress

| Design | Consequence |
|---|---|
| The log host compresses journal entries | Serves PostgreSQL too. But LZ4 at 2.4 GB/s takes 5 cores of this machine on the commit path, nothing is saved between regions, and every extent and read assumes that a range's size is its LSN span. Not built |
| The primary compresses frames, and LSNs address plain log | The same journal change, and the host must decompress to verify records. Not built |
| A streaming compressor, one record at a time | The end LSN is known at once, but a read can start only where the history does, and zstd gains little per record. Not built |
| **The records of one send become one record** | Chosen. The log host, the journal and the forwarders are unchanged. Native streams only |

`append` must return a position before the block's size is known, so payload `i` gets the block's LSN plus `i + 1`. The table of
sizes stays uncompressed, which keeps that position inside the record. The applier delivers a block in one run, so no checkpoint,
slot or truncation ever lies inside one.

A record joins a block only while an earlier one is uncommitted, so a serial client's latency and LSNs are as before. After a
block that saves less than an eighth, plain records follow for twice as many bytes each time, up to 8 MiB.

A block reuses the flag of LZ4 records, so a log host of 0.1.0 stores it and stays a valid target of a failover. Only replicas must
be upgraded. Each database node asks the others, so a promoted replica knows the answer of a primary that is gone.

## Codec

Ledger payloads that repeat after 16 MiB; ratio, and MB/s of compression / decompression on one core of a busy Xeon at 2.8 GHz.
A stream at 40,000 commits/s sends about 9 kB at a time.

| Block | LZ4 | zstd -1 | zstd 1 |
|---|---|---|---|
| 1.5 kB | 1.62, 440 / 2,090 | 1.77, 202 / 941 | 2.43, 114 / 330 |
| 9 kB | 2.07, 505 / 2,069 | 2.39, 253 / 911 | 3.54, 207 / 596 |
| 64 kB | 2.34, 474 / 1,926 | 2.64, 280 / 1,021 | 4.13, 228 / 860 |

## Result

`walwitness-bench witness --streams 40 --threads 16 --payload ... --compression ...`, runs of 3 or 4 s. The generator, with 40 primaries and
80 replicas, shares the 32 vCPUs with the log host. The p99 follows the steal time.

| Payload, commits/s | Mode | Ratio | p50 (ms) | Worst p99 (ms) | Host's cores | Generator's cores | Steal (%) |
|---|---|---|---|---|---|---|---|
| Ledger, 1,600,000 | `none` | 1 | Saturated at 1,039,000 | | 4.9 | | 0.7 |
| | `auto` | 2.08 | 1.7, 1.8 | 8.2, 9.2 | 5.1, 5.1 | 18.8, 19.3 | 0.3, 0.3 |
| | `zstd`, 24 threads | 3.62 | The generator saturated | | 3.8 | 25.8 | 0.6 |
| Ledger, 800,000 | `none` | 1 | 1.9 | 7.9 | 5.3 | 13.7 | 0.1 |
| | `auto` | 1.95 | 1.1 | 5.1 | 5.2 | 15.5 | 0.4 |
| | `zstd` | 3.19 | 1.1 | 16.8 | 4.7 | 20.8 | 1.5 |
| Random, 800,000 | `none` | 1 | 1.9, 2.4 | 6.3, 17.8 | 5.3, 5.3 | 13.8, 13.6 | 0.1, 1.4 |
| | `auto` | 1 | 3.8, 2.0 | 36.2, 7.5 | 5.2, 5.2 | 13.6, 13.4 | 2.4, 0.2 |
| The same, 8 threads | `none` | 1 | 1.2 | 5.2 | 5.0 | 9.3 | 0.1 |
| | `auto` | 1 | 1.1 | 5.7 | 5.1 | 9.3 | 0.0 |

The log is the same bytes everywhere, so the ratio applies to retained log and to the traffic between regions: a replica two hours behind at
60 MB/s needs 207 GB instead of 430 GB, or 119 GB with zstd. By the codec table, a primary at that rate spends 0.12 of a core on LZ4, and
0.29 on zstd, on the database's own thread. So LZ4 is the default, and zstd an option.

With its default of 8 threads, the generator cannot compress 1,600,000 commits/s: the p99 was 1.5 s.
