# What a benchmark must show

## Problem

The [figures of 0.1.0](figures-0.1.0.md) came from runs of 2 s on an empty journal, with a p99 over the whole run. When a region
outage filled a host with uneven streams, every primary on it stalled for seconds, and no published case showed that. The
probe was too slow to be a limit, and PostgreSQL's paths had run at a twentieth of the target.

## The worst window

A published run now lasts 20 s and writes more than the journal holds. It reports each stream's p99 in each 2 s window.

A stream with one commit per second has no p99 in 2 s. The options were:

| Rule for under 100 commits | Effect |
|---|---|
| The maximum | With 1,000 quiet streams, the figure is the slowest of 20,000 commits |
| Skip the window | A stall of only the quiet streams disappears |
| Extend the window to 100 commits | A stall of 1 s is diluted over 100 s |
| **Pool a group's quiet streams within the window** | Keeps the time resolution. A stall of one quiet stream among many can hide, and shows in `worst_stream_p99_us` |

A slot that broke at its cap used to invalidate the run, which made the full-host cases unusable. It is now a result, with the host's
fill level before it, so that breaking slots early cannot pass for low latency. At first that let the test of a catch-up
pass with a broken slot; every test now states how many it expects.

## The probe

The first probe had receiver threads and one writer, as the log host of 0.1.0 did, and no replicas or checksums. So it shared that design's
idle time between writes, and reached 951,000 commits/s. Commit 271df74 has it, with `--copy` and `--receivers`. The probe now has lanes,
a send interval and two verified replicas per stream. It keeps the load generator of `witness`, which sleeps between arrivals, so
that the two differ only in the server.

## Payloads

A record was a slice of an 8 MiB pool, at a multiple of the most common size. That was sound while each record was compressed alone.
With the mixture `100:50,1500:49.99` the stride was 101 bytes, so consecutive records overlapped, and a block compressor would have
shown a false gain. A stream's records are now adjacent slices, and repeat after 16 MiB. Generating new bytes for each record would
cost the generator more than the log host spends.

## PostgreSQL at full load

| Source of WAL | Result |
|---|---|
| Real primaries | 40 of them saturate the machine near 80,000 commits/s |
| Replay a recording unchanged | A run needs 30 GB, since page headers, links and checksums depend on the LSN |
| Synthetic records of 1,500 B | Hides the cost per record, which [turned out to dominate](postgresql-speed.md#the-log-host-at-a-million-commits-per-second), and says nothing about compression |
| **Repeat 20 MiB of pgbench's records, with new pages, links and checksums** | A body's checksum is computed once, so a thread generates 1.8 GB/s |

A commit is the next 1,500 B of records, about three pgbench transactions, so that the rows compare with the native ones. Standbys
use libpq, run the same generator and compare every byte. The log host asks each standby for its position before it
advances a slot, so they listen too.

Each trial of a search now starts its own log host. The streams of an earlier trial kept their last WAL segments, and kept dialing
ports that a later trial could reuse.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

| | |
|---|---|
| `valid`, `errors`, `verification_errors` | Wrong answers, and why the run is invalid |
| `acknowledged_writes`, `unknown_writes`, `refused_writes`, `verified_*` | The checker's evidence |
| `groups`, `windows` | The commit figures per group and time window |
| `catch_up_loaded_mb_per_s`, `disk_read_bytes_per_catch_up_byte` | Its part under load |
| `disk_bytes_per_log_byte`, `compression_ratio` | Write amplification and compression |
| `replica_lag_p99_us` | Time until a replica has a commit |
| `witness_cpu_cores`, `witness_rss_mb`, `bench_cpu_cores`, `cpu_steal_percent` | Resources of the log hosts and the generator, and CPU time lost to other guests |

`--search` finds, within 5%, the highest rate
at which the worst stream meets `--target-p99`. Other flags add skew, bursts, TLS, offline replicas or a crash.
`--witnesses 2` starts a second log host. `--fault` kills, freezes or slows one for a time, without a controller, and
`fault_window_p99_us` is the p99 of the window in which that begins. A synthetic PostgreSQL primary commits through either of the two, but does not
list both in its settings, so they warn that its stream is unprotected.
For `--postgres-wal FILE`, run `scripts/generate-pgbench-wal.sh FILE` first. The
standbys ask for compression as the module does, unless `--no-compress-wal` is given, and decompress on the same machine. The primaries of
`--idle-streams` and of `--bulk-streams` each have a thread of their own. With `--address`, the log host must run
without etcd, and keeps the streams that each run creates. With `--scratch-etcd URL`, the log host can use an `--object-store`.
`scripts/measure-offload.py` runs the outage of a region that way.

`--tls` and `--postgres-wal FILE` add the costs of the cipher and of WAL's checksums, `--group-writer` writes for all lanes at once as the
witness does, and `--lz4` compresses before the write. Its clients encrypt nothing.
