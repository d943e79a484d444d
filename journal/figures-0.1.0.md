# The figures of release 0.1.0

This was the performance page of 0.1.0. Its figures are from 676e3fe, except the section `variants` (80fa189) and the
power losses among three machines (8f9d68a). The commands are those of that release. Its runs of 2 s on an empty journal
[hid stalls of seconds](benchmark-method.md).

Unless a section says otherwise, figures come from virtual machines with 32 vCPUs (AMD EPYC), one
virtio disk with ext4, and loopback TCP, and are given for three alternating runs. The hypervisor has
other guests, and 1% of CPU steal time can double a p99, so no run is left out and each has its steal time.

`scripts/measure-performance.py SECTION` [repeats](../docs/benchmarking.md#repeating-the-published-figures) the
figures of a section, and `--list` prints its commands. [Benchmarking](../docs/benchmarking.md) defines the measurements.

## One log host

40 streams of incompressible 1,500 B commits, and two replicas per stream. Primaries and replicas
have no local disk, and share the machine. A run lasts 2 s after 1 s of warm-up.

### Headline

The headline is the highest rate with the worst stream's p99 at most 2 ms. **The goal of 1,600,000
commits/s is missed.** It means 2.4 GB/s, nearly all of the 3.1 / 2.6 / 2.6 GB/s at which fio makes
durable 2 MiB writes on this disk. The probe, which only receives, writes and acknowledges, shows the
machine's limit at that p99.

```sh
scripts/measure-performance.py --baseline DIR disk headline
```

Each cell has commits/s, and the highest steal time of the search's trials. The majority of three trials
decides each rate, or one trial in the last two columns.

| Run | **Witness** | With TLS | Probe | The tag `baseline` | A flush per stream |
|---|---|---|---|---|---|
| 1 | 455,515 (1.3%) | 590,730 (0.1%) | 766,083 (0.0%) | 383,042 (0.1%) | 109 (0.0%) |
| 2 | 766,083 (0.0%) | 733,603 (0.2%) | 951,366 (0.0%) | 336,359 (0.0%) | 119 (0.0%) |
| 3 | 702,501 (0.1%) | 800,000 (0.2%) | 993,487 (0.0%) | 366,802 (0.1%) | 114 (0.0%) |
| 4 | 835,419 (0.0%) | 766,083 (0.0%) | | | |
| 5 | 872,406 (0.0%) | 872,406 (0.0%) | | | |
| Median | **766,083** | 766,083 | 951,366 | 366,802 | 114 |

| Target | By the medians | In each run |
|---|---|---|
| 90% of the probe | **Missed**, 74% in runs 1 to 3 | 59% / 81% / 71% |
| With TLS, 80% of plain TCP | Met, 100% | 130% / 96% / 114% / 92% / 100% |
| 30 times a flush per stream | Met | |

The search is sensitive to small differences, because the p99 stays near 2 ms over a wide range of rates.
A ratio above 100% is that noise: [on another machine](forwarding.md#the-headline-before-and-after), a few
commits earlier, TLS reached 88% / 71% / 81%. It costs [two cores](#cpu-and-memory).

With a flush per stream, the p99 is 7 to 9 ms already at 400 commits/s, probably because 40 streams
save their slots at the same moment, so that ratio flatters the shared flush. The next table compares
the two at 100,000 commits/s.

### Latency against load

![The worst stream's p99 against the offered load](latency-against-load.svg)

The sections `latency` and `variants` give the plot's [data](latency-against-load.csv) and the other
tables about one log host. Each row adds its flags to this command; the ledger rows also set
`--threads 12 --replica-threads 8`.

```sh
walwitness-bench witness --directory /var/tmp --duration 2s
```

| Flags | p50 (ms) | Worst stream's p99 (ms) | Steal time (%) | Target, by the medians |
|---|---|---|---|---|
| `--rate 100000` | 0.45 / 0.46 / 0.48 | 0.9 / 0.9 / 0.9 | 0.0 | 1.3 times the probe's p99: met, 1.2 |
| `--rate 400000` | 0.70 / 0.66 / 0.64 | 1.7 / 1.5 / 1.3 | 0.0 | **Missed**, 1.7 |
| `--rate 600000` | 0.75 / 0.71 / 0.59 | 2.2 / 1.5 / 1.2 | 0.0 | **Missed**, 1.5 |
| `--rate 800000` | 0.76 / 0.71 / 0.75 | 2.1 / 3.7 / 1.7 | 0.0 | **Missed**, 2.2 |
| `--rate 1000000` | 1.18 / 0.75 / 1.00 | 4.8 / 1.8 / 2.6 | 0.0 | **Missed**, 2.0 |
| `--rate 400000 --tls` | 0.75 / 0.82 / 0.88 | 1.6 / 1.7 / 1.8 | 0.0 | |
| `--rate 800000 --tls` | 1.00 / 0.76 / 0.74 | 2.0 / 1.6 / 1.6 | 0.0 | |
| `--rate 1200000 --compression lz4 --payload ledger` | 0.69 / 0.84 / 0.98 | 1.7 / 2.0 / 2.3 | 0.0 | |
| `--rate 1600000 --compression lz4 --payload ledger` | 2.03 / 1.28 / 1.34 | 19.4 / 3.5 / 6.2 | 0.0 | 2 ms: **missed** |
| `--rate 600000 --compression lz4` (incompressible) | 1,040 / 1.52 / 0.88 | 1,242 / 7.7 / 3.3 | 37 / 7.6 / 0.2 | Run 1 completed only 399,000 |
| `--rate 600000 --directory /var/tmp` (two journals) | 9.3 / 0.89 / 0.84 | 50 / 2.2 / 2.0 | 34 / 0.1 / 0.1 | |
| `--rate 100000 --witness-flags='--flush-mode per-stream'` | 27 / 5.4 / 4.6 | 94 / 14.0 / 12.5 | 31 / 1.6 / 0.1 | |

The gap to the probe is the time in which the disk waits between two writes, and the extra writes at
each change of segment; see [the journal](batch-write-path.md). The two journals share the
one disk. Separate devices were not measured.

**Run 1 of the section `variants` had up to 37% steal time**, so its latencies say little about the product.
That section gives the last three rows above, and the next three sections except where the steal time is "As above".
[The journal](baseline.md#figures-before-the-forwarder-threads) has further runs.

### On tmpfs

**These runs use tmpfs**, with four journals, `--threads 12` and 3,200,000 commits/s offered.

| Case | Million commits/s | Worst stream's p99 (ms) | Witness cores | Steal time (%) | Target of 3.2 million |
|---|---|---|---|---|---|
| No replicas, 10 load threads | 3.2 / 3.2 / 3.2 | 45 / 1.3 / 0.8 | 15.4 / 16.0 / 16.1 | 3.0 / 0.3 / 0.0 | Met |
| 80 replicas, 8 + 10 load threads, no polling | 2.0 / 1.9 / 1.9 | Saturated | 15.2 / 15.8 / 16.1 | 0.3 / 0.6 / 0.1 | **Missed** |

With replicas the limit is the CPU: 40 threads on 32 vCPUs must pass 14 GB/s through loopback TCP.

### CPU and memory

| Case | Cores | Memory (MB) | Steal time (%) | Target |
|---|---|---|---|---|
| 1,000,000 commits/s | 10.1 to 10.2 | 85 to 86 | As above | 2 GiB: met. 4 cores: **missed** |
| The same with `--witness-flags='--threads 4'` | 3.5 / 6.3 / 6.3 | 95 to 413 | 21 / 0.1 / 0.0 | **Missed**; the p99 is 2,248 / 2.7 / 2.6 ms, and run 1 completed only 633,000 |
| 800,000 commits/s | 9.8 to 9.9 | 83 to 89 | As above | |
| The same with `--tls` | 11.7 to 12.0 | 161 to 194 | As above | |
| 100,000 commits/s | 9.0 to 9.1 | 74 to 76 | As above | |
| 600,000 commits/s with `--witness-flags='--poll-duration 0s'` | 2.6 / 8.3 / 7.7 | 81 to 274 | 36 / 0.9 / 1.5 | Run 1 completed only 381,000 |
| `--rate 1`: idle, with 120 connected sessions | 0.06 to 0.08 | 33 | 0.1 / 0.0 / 0.0 | 0.02: **missed** |

The threads that serve streams poll while they are busy, so their CPU use follows `--threads` and not the load.
The [forwarder threads](forwarding.md#forwarder-threads) do not poll.

### Uneven traffic

Flags are added to the command under "Latency against load", with `--rate 400000` unless they set it.

| Flags | p99 of all commits (ms) | p99.9 over p99 (target 3) | Worst stream's p99 (ms) | Steal time (%) |
|---|---|---|---|---|
| `--stream-skew 1.0` | 23.6 / 3.8 / 2.8 | 1.5 / 1.5 / 1.9 | 34 / 4.1 / 3.1 | 26 / 2.2 / 0.7 |
| `--arrival bursty` | 6.4 / 1.5 / 2.6 | 1.5 / 2.5 / 1.7 | 13.8 / 6.9 / 4.5 | 3.2 / 0.0 / 0.3 |
| `--record-size 100:50,1500:49.99,4MB:0.01` | 13.9 / 7.3 / 6.0 | 1.9 / 2.3 / 2.8 | 23.6 / 13.8 / 16.6 | 15 / 0.1 / 0.2 |
| `--idle-streams 1000` | 5.3 / 4.0 / 2.9 | 1.4 / 1.4 / 1.3 | 10.6 / 6.4 / 3.9 | 11 / 3.7 / 0.1 |
| `--rate 600000 --duration 20s --witness-flags='--capacity 4GiB'` | 5.4 / 4.4 / 1.7 | 1.8 / 2.1 / 2.1 | 5.7 / 4.7 / 1.7 | 5.4 / 1.3 / 0.0 |

The last row writes 18 GB, over four times the journal's capacity. **Only its third run meets the p99 of 2 ms.** Bursts, 4 MB
commits and 1,000 idle streams miss it also with almost no steal time; skew had no such run. A 4 MB commit is
spread over many batches, and its stream's later commits wait for it.

Under overload (`--rate 2000000 --idle-streams 10 --idle-rate 200`) the heavy streams queue at their
primaries. The host completed 1.28 / 1.05 / 1.25 million commits/s in at most 336 MB, and the ten quiet
streams had a p99 of 3.9 / 6.3 / 3.4 ms. Steal time was 0.7 / 10.5 / 0.1%.

## `walkv` end to end

Through the Redis protocol, with 1,500 B values. The journal of the log host is on the disk in every
row. **The replicas are on tmpfs**, 30 ms away. Steal time was at most 0.02% unless stated.

```sh
scripts/measure-performance.py walkv apply
```

| Workload | Commits/s | p50 (ms) | p99 (ms) | Target |
|---|---|---|---|---|
| `single-primary`: both fsyncs on the one disk, with checkpoints | 40,033 / 40,034 / 40,034 | 0.78 / 0.75 / 0.79 | 1.64 / 1.62 / **2.26** | 2 ms at 40,000: **missed** in run 3 |
| `serial-client`: one waiting client, both fsyncs on the one disk | 1,810 / 1,925 / 1,686 | 0.54 / 0.50 / 0.57 | 0.89 / 0.83 / 0.98 | 1.3 times the probe: **missed**, 1.9 |
| `forty-primaries`: closed loop, **primaries on tmpfs**; steal time 0.5 / 0.8 / 5.7% | 311,000 / 366,000 / 318,000 | 3.7 / 3.2 / 3.7 | 10.4 / 8.3 / 10.0 | |

The p99.9 of `single-primary` is 5.2 / 5.2 / 7.1 ms. In `forty-primaries`, 120 databases, the delay proxy
and the load generator share the machine.

For one serial client, a durable write plus a round trip takes 287 / 248 / 287 µs at the median in the
probe, and 203 / 234 / 267 µs in the log host alone. A `walkv` commit adds the client's round trip and a
second write to the same serial disk.

With all databases on tmpfs, a primary under `redis-benchmark` commits 217,000 / 211,000 / 229,000 times per
second, and a replica then catches up at 321,000 / 297,000 / 333,000. That is over 7 times the 40,000 commits/s
for which a stream is sized, but **only 1.4 to 1.5 times the primary's own limit**: both apply records on one thread.

## PostgreSQL

One log host against 40 `pg_receivewal --synchronous` on the same disk. The 40 PostgreSQL 15 primaries
are **on tmpfs** and have no standbys. Each has 16 open-loop pgbench clients that commit one 1,400 B row at
a time, for 2 s per rate. Everything shares the 32 vCPUs. Runs 4 to 6 are from a second machine.

```sh
scripts/measure-performance.py postgres
```

| Runs 1 to 3<br>Runs 4 to 6 | No standby | `pg_receivewal` | Witness, default | Witness, `walwitness.confirm_reads = off` |
|---|---|---|---|---|
| p50 at 20,000 commits/s (ms) | 0.28 / 0.27 / 0.25<br>0.26 / 0.25 / 0.23 | 3.12 / 4.02 / 2.60<br>3.29 / 2.14 / 1.99 | 1.43 / 1.96 / 1.04<br>1.09 / 1.05 / 1.11 | 1.33 / 2.08 / 1.10<br>1.09 / 1.05 / 1.07 |
| p50 at 40,000 commits/s (ms) | 0.32 / 0.24 / 0.23<br>0.26 / 0.22 / 0.21 | 5.56 / 6.52 / 4.64<br>5.36 / 3.13 / 3.43 | 1.87 / 2.59 / 1.36<br>1.74 / 1.47 / 1.66 | 2.22 / 2.59 / 1.66<br>1.65 / 1.64 / 1.50 |
| p50 at 60,000 commits/s (ms) | 0.55 / 0.46 / 0.48<br>0.46 / 0.20 / 0.20 | 39 / 12.4 / 6.10<br>6.87 / 3.61 / 4.24 | 9.25 / 6.12 / 2.24<br>2.52 / 1.90 / 1.96 | 6.43 / 5.81 / 1.65<br>2.04 / 1.62 / 1.92 |
| p50 at 80,000 commits/s (ms) | 0.60 / 0.61 / 0.54<br>0.57 / 0.41 / 0.40 | 86 / 287 / 11.3<br>4.84 / 4.70 / 6.12 | 282 / 85 / 3.78<br>4.29 / 2.49 / 3.05 | 245 / 98 / 3.32<br>4.42 / 2.57 / 3.46 |
| p99 at 40,000 commits/s (ms) | 1.9 / 1.2 / 1.0<br>1.3 / 0.8 / 0.6 | 15.7 / 19.5 / 14.8<br>17.2 / 10.3 / 11.1 | 6.0 / 8.6 / 3.2<br>4.6 / 3.3 / 4.0 | 7.4 / 7.8 / 3.9<br>4.5 / 3.6 / 3.6 |
| Steal time at 40,000 (%) | 5.2 / 0.1 / 0.1<br>2.9 / 0.1 / 0.0 | 10 / 14 / 4.2<br>12 / 0.6 / 1.4 | 1.2 / 8.1 / 0.1<br>1.1 / 0.1 / 0.3 | 5.7 / 5.8 / 0.2<br>0.4 / 0.1 / 0.1 |
| Highest steal time at any rate (%) | 14 / 10 / 7.0<br>11 / 0.3 / 0.5 | 17 / 14 / 4.2<br>12 / 0.6 / 1.4 | 15 / 8.1 / 0.3<br>1.1 / 0.1 / 0.3 | 14 / 8.0 / 0.2<br>1.0 / 0.1 / 0.2 |
| Thousand commits/s at a p50 of 2 ms, interpolated | | 11 / 12 / 14<br>13 / 18 / 20 | 40 / 21 / 55<br>47 / 63 / 61 | 35 / 19 / 64<br>58 / 68 / 61 |
| Serial client, p50 (µs) | 238 / 175 / 173<br>157 / 155 / 134 | 541 / 422 / 531<br>442 / 417 / 422 | 515 / 419 / 515<br>412 / 381 / 430 | 430 / 459 / 403<br>368 / 346 / 381 |
| Serial client, p99 (µs) | 656 / 364 / 390<br>262 / 260 / 215 | 936 / 725 / 1,186<br>752 / 635 / 666 | 1,457 / 1,134 / 1,572<br>868 / 821 / 1,214 | 1,211 / 1,296 / 1,023<br>826 / 704 / 952 |
| Serial client, commits/s | 3,609 / 5,293 / 5,233<br>6,030 / 6,076 / 6,953 | 1,789 / 2,241 / 1,689<br>2,155 / 2,291 / 2,277 | 1,748 / 2,195 / 1,716<br>2,293 / 2,468 / 2,129 | 2,130 / 2,011 / 2,314<br>2,527 / 2,722 / 2,416 |

| Goal against `pg_receivewal` | Default | `confirm_reads = off` |
|---|---|---|
| Three times the commits/s at a p50 of 2 ms | **Missed** in run 2: 3.6 / 1.8 / 4.0 / 3.7 / 3.5 / 3.0 | **Missed** in run 2: 3.1 / 1.6 / 4.7 / 4.5 / 3.7 / 3.0 |
| At most half the added p50 at 40,000 commits/s | Met: 0.30 / 0.38 / 0.26 / 0.29 / 0.43 / 0.45 | Met: 0.36 / 0.38 / 0.32 / 0.27 / 0.49 / 0.40 |
| No slower for one serial client, in commits/s | **Missed** in three runs: -2 / -2 / +2 / +6 / +8 / -6% | **Missed** in run 2: +19 / -10 / +37 / +17 / +19 / +6% |

- `pg_receivewal` had more steal time than the witness, which favors the witness; runs 5 and 6 are the fairest. It also gains
  more from [reserved cores](postgresql-speed.md#separate-cores), which these runs do not use.
- The load consists of [autocommit writes](../docs/postgresql-clients.md#writes-without-a-round-trip). Other transactions also
  [confirm the term](#postgresql-reads). With a confirmation before each `INSERT`, the witness
  [missed all three goals](baseline.md#figures-before-the-forwarder-threads).
- The serial client's p99 is higher with the default witness than with `pg_receivewal` in every run.
- The serial figures need polling, which is off on fewer than 16 cores.

### PostgreSQL reads

What [confirming the term](../docs/postgresql-clients.md#reads-on-a-primary) costs closed-loop pgbench clients of
one PostgreSQL 15 primary. The primary and the witness share one disk and talk over loopback, so add
your network's round trip per confirmation. Runs of 1 s alternate.

```sh
scripts/measure-performance.py postgres-reads
```

| Transactions/s | Clients | `walwitness.confirm_reads = off` | `on`, the default | Highest steal time (%) |
|---|---|---|---|---|
| `select-only` | 1 | 6,186 / 5,982 / 6,214 | 3,743 / 3,698 / 3,944 | 0.0 |
| | 16 | 89,398 / 88,542 / 87,024 | 33,086 / 32,474 / 33,539 | 0.3 |
| `tpcb-like`, two confirmations | 1 | 784 / 827 / 824 | 683 / 683 / 700 | 0.0 |
| | 16 | 5,268 / 5,237 / 5,000 | 4,863 / 4,962 / 4,724 | 0.1 |
| One 1,400 B autocommit `INSERT` | 1 | 1,847 / 1,588 / 1,463 | 1,739 / 1,588 / 1,627 | 0.0 |
| | 16 | 12,960 / 12,350 / 12,620 | 13,234 / 12,154 / 12,031 | 0.0 |

A confirmation adds about 0.1 ms to a serial client's read. An
[autocommit write](../docs/postgresql-clients.md#writes-without-a-round-trip) needs none.

## Failover

Default settings, 30 ms between regions, and 1,500 B commits. The pause is the longest time in which
any affected stream committed nothing, so it includes failure detection. Every run's history passed
the checker. Only the two workloads that kill primaries had failed commits: up to 7 in `failover-primary`, and
541 in `failover-40-primaries`. Streams commit 1,000 times per second each. The workloads with 40 or 80 streams commit
20,000 in all; they and `failover-peak.toml` keep their databases on tmpfs.

```sh
scripts/measure-performance.py failover
```

| Event | Workload | Target (ms) | Pause (ms) | Steal time (%) |
|---|---|---|---|---|
| Primary killed | `failover-primary` | 2,500 | 1,199 / 1,393 / 1,246 | 0.0 |
| Primary frozen | `failover-primary` | 2,500 | 1,228 / 1,326 / 1,251 | 0.0 |
| Primary cut off | `failover-primary` | 2,500 | 1,442 / 1,360 / 1,388 | 0.0 |
| Primary frozen at 40,000 commits/s | `failover-peak` | 2,500 | 1,398 / 1,299 / 1,429 | 0.0 |
| 40 primaries killed | `failover-40-primaries` | 2,500 | 1,415 / 1,443 / 1,412 | 0.4 / 1.6 / 0.9 |
| 40 primaries frozen | `failover-silent` | 2,500 | 1,345 / 1,520 / 1,342 | 0.2 / 1.6 / 0.2 |
| Log host with 40 streams destroyed | `failover-log-host` | 2,500 | 1,425 / 1,540 / 1,379 | 0.1 / 0.8 / 0.7 |
| Log host with 40 streams frozen | `failover-silent` | 2,500 | 1,366 / 1,532 / 1,464 | 0.2 / 1.6 / 0.2 |
| Witness process killed and started, 40 streams | `witness-restart` | 1,000 | 255 / 348 / 338 | 0.5 / 0.8 / 0.5 |
| Move | `planned-changes` | 250 | 79 / 78 / 45 | 0.0 |
| Move at 40,000 commits/s | `failover-peak` | 250 | 125 / 118 / 123 | 0.0 |
| Drain of 2 streams | `planned-changes` | 250 | 77 / 75 / 43 | 0.0 |
| Switchover | `planned-changes` | 500 | 132 / 135 / 102 | 0.0 |
| Switchover at 40,000 commits/s | `failover-peak` | 500 | 159 / 145 / 140 | 0.0 |

On [separate machines](separate-machines.md#pauses), with mutual TLS and 1.4% steal time,
seven power losses and pauses of one database machine or log host paused commits for 1.5 to 1.9 s.

**A failover with lagging replicas misses the target.** Before commits resume, the new primary copies its lag from the old
log host, at the [paced catch-up rate](../docs/retention.md#catch-up). With replicas 10 s behind, ten of 36 streams on one log host
paused for up to 10.4 / 9.8 / 9.8 / 10.1 s, with at most 0.5% steal time and **databases on tmpfs**
([method](retention.md#a-failover-behind-the-budget)). In the [fleet](#fleet), the longest such pause was 15.1 s.

**A failure that includes etcd's leader or the leading controller can miss the target.** These are power losses of the primary's
machine, among the three of [deployment.md](../docs/deployment.md), with at most 1.7% steal time
([method](separate-machines.md#failovers-that-also-lose-a-leader)). The machine stays silent, so no connection is reset.

| Also on that machine | Pause (s) |
|---|---|
| No leader | 1.58 / 1.56 / 1.46 |
| The leading controller | 2.57 / 2.92 / 2.94 |
| etcd's leader | 3.80 / 4.70 / 3.62 |
| Both | 5.13 / 5.13 / 6.52 |

The target from a controller's decision to the first commit is 500 ms. It is bracketed by two
measurements, each of the slowest stream. The controller's log gives the time from the decision until
both members serve. The client sees the time from the claim, about 70 ms after the decision.

| Event | Decision to serving (ms) | Claim to first commit (ms) |
|---|---|---|
| One primary, any of the three failures | 258 / 228 / 198 | 163 / 155 / 137 |
| 40 primaries killed | 253 / 260 / 222 | 177 / 182 / 159 |
| 40 primaries frozen | 275 / 334 / 257 | 195 / 227 / 198 |

The other streams should keep their p99. "Before" is the workload's first window, for its slowest group of
streams. **The target is missed** by up to 1.4x, and by 2.3x in one run with 1.6% steal time. All nodes
share one disk and, with 80 streams, most of the machine's CPU.

| Event | p99 before (ms) | Other streams' p99 during the event (ms) |
|---|---|---|
| One primary, worst of the three failures | 1.6 / 1.5 / 1.5 | 1.9 / 1.9 / 2.0 |
| Log host destroyed; the others' host takes its 40 streams | 3.5 / 3.9 / 3.5 | 3.2 / 5.4 / 4.7 |
| Log host frozen | 3.8 / 4.8 / 4.5 | 3.8 / 11.1 / 4.4 |
| 40 primaries frozen, 7 s after their host had frozen | 3.8 / 4.8 / 4.5 | 5.2 / 5.9 / 4.7 |
| Worst of move, switchover and drain | 1.6 / 1.8 / 1.6 | 2.0 / 2.3 / 1.9 |

- **Flapping link** (`flapping-link`). Three outages with pauses of 0.6 to 0.7 s caused no failover. Eight longer
  ones in 20 s, each aimed at the current primary, caused five reconfigurations in every run. The delay between
  them doubles, up to 30 s, so the longest pause was 4.3 / 4.2 / 4.3 s, with no steal time.
- **A primary that reaches the controllers but no log host** misses the target. It is replaced only after
  other hosts have failed to copy its log, or to receive its appends. In 16 partitions of 10 s on
  [separate machines](separate-machines.md#a-primary-is-cut-off-from-every-log-host), with 1.4% steal time, the
  longest pause was 5.0 to 9.1 s in twelve, and 10.1 to 10.7 s in four. In those four, a concurrent `promote` or `move`
  held the stream until about the end of the partition, so a longer partition may pause it for longer.
- **No controller, then no etcd,** for 3 s each (`control-plane-loss`). No commit failed, and the longest
  pause was 7 / 8 / 6 ms, with no steal time.
- **10,000 streams on 260 log hosts, simulated.** The real controller runs against stub nodes and a
  simulated registry, and its CPU time is not simulated. While idle, it writes no key and probes no
  database. It moves the 78 streams of two lost hosts within 1.54 s of the failure, and replaces 1,000
  silent primaries within 2.74 s. Run `controller_test --gtest_filter='Scale*' --gtest_output=json`.

## Retention

40 streams at 380,000 commits/s (570 MB/s), about half of the headline. A ratio compares the p99 of the
undisturbed streams with a run without the disturbance. In a region outage, one replica of every stream
is offline for 3 s, and the ratio covers all streams.

```sh
scripts/measure-performance.py retention
```

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Undisturbed p99, ms | 386 | 5.6 | 6.3 | |
| p99 beside a bulk load of 223 to 325 MB/s, ms (ratio) | 13.1 (0.03) | 10.5 (1.86) | 13.8 (2.19) | 1.25: **missed** |
| Region outage: catch-up as a multiple of the ingest | 1.26 | 1.31 | 1.63 | 2: **missed** |
| Region outage: p99 during the catch-up, ms (ratio) | 503 (1.30) | 3.9 (0.69) | 6.8 (1.07) | 1.5: **not shown** |
| Region outage: bytes read per byte of catch-up | 1.012 | 1.017 | 0.969 | Read once: met |
| Bytes written per byte of log, current replicas | 1.009 | 1.019 | 1.025 | 1.1: met |
| Steal time: undisturbed, bulk, outage, % | 29, 5.2, 11 | 14, 17, 1.0 | 8.1, 20, 3.5 | |
| Region outage at 150,000 commits/s: catch-up multiple | 1.52 | 1.31 | 1.54 | |
| Region outage at 150,000 commits/s: p99 ratio | 2.62 | 2.04 | 2.12 | |
| Highest steal time at 150,000 commits/s, % | 1.0 | 0.7 | 0.4 | |

**Steal time inflated the undisturbed p99, so the ratios at 380,000 commits/s are too low.** Consider both p99 targets
missed, as they are in [quiet runs of an earlier commit](baseline.md#figures-before-the-forwarder-threads).

The catch-up is [paced](../docs/retention.md#catch-up) to protect commits, and reads 721 to 930 MB/s. That is not the
disk's limit: unpaced, fio reads 2,554 / 2,170 / 2,260 MB/s beside the probe, but the probe's p50 then rises from
0.6 ms to 2 / 604 / 273 ms, with at most 0.1% steal time. The witness's peak memory was 641 MB.

### One lagging replica

One stream first commits 40 GB while a replica is offline. Under the load, that replica stays offline
for 5 measured seconds and catches up for 5 more. The load then ends, and it receives the rest.

```sh
scripts/measure-performance.py lagging-replica
```

| Figure | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| Undisturbed p99, ms | 5.83 | 2.88 | 1.28 | |
| Other streams' p99 while it is offline, ms (ratio) | 3.41 (0.58) | 1.85 (0.64) | 1.74 (1.36) | 1.25: **missed** in run 3 |
| The same while it catches up | 1.74 (0.30) | 2.05 (0.71) | 1.48 (1.15) | 1.25: met in run 3 |
| Catch-up under load, MB/s (its stream writes 14) | 54 | 55 | 59 | |
| Time for the rest, s | 22 | 22 | 21 | |
| Bytes written per byte of log | 1.053 | 1.052 | 1.054 | 1.2: met |
| Witness memory, MB | 524 | 522 | 523 | 2 GiB: met |
| Steal time: undisturbed, lagging, % | 3.8, 0.9 | 1.3, 0.2 | 0.1, 0.0 | |

Only run 3 has a valid ratio, because steal time inflated the undisturbed p99 of the others. Its miss is probably from
compaction's reads and writes. **This case [has made all streams queue for 1.1 s](baseline.md#figures-before-the-forwarder-threads)**
on an earlier commit. That did not recur in these runs, but its cause is unconfirmed.

### Restart and memory on the simulated disk

**These figures use the simulated disk**, and closed segments that are generated when they are read.
The production witness restarts after a kill, with its longest manifest and a head segment that is
97% full, until each of its 40 streams has acknowledged a new record. The time is real CPU time plus
a disk model of 0.2 ms per operation and 2 GB/s, with no overlap, plus 1 ms of simulated waits. It
leaves out the start of the process and assumes a cached directory. A sweep then reads 4,000 ranges
of 256 KiB across the retained log, and compares every byte.

```sh
scripts/measure-performance.py restart
```

| Simulated disk | 430 GB, 40 streams | 430 GB, one compacted stream | 17 TB, 40 streams | Target |
|---|---|---|---|---|
| Restart, ms | 148 / 148 / 147 | 147 / 145 / 145 | 541 / 536 / 550 | 1 s: met |
| Of that, CPU, ms | 50 / 50 / 49 | 49 / 48 / 47 | 278 / 274 / 287 | |
| Of that, disk model, ms | 98 | 97 | 262 | |
| Reads | 42, of 152 MiB in all | 42, 152 MiB | 120, 431 MiB | |
| Writes and syncs | 44, of 0.9 MiB in all | 40, 0.9 MiB | 54, 1.4 MiB | |
| Peak memory of the restart, MiB | 24 | 26 | 127 | 2 GiB: met |
| Peak memory of the sweep, MiB | 397 | 378 | 540 | 2 GiB: met |

Memory is the highest of the three runs, above the 201 or 588 MiB that the process holds beforehand
for the simulated disk. There was no steal time.

## Replica catch-up

A paused replica resumes 926 MB behind, and reads from its log host over one connection. The primary,
the log host and the replica each have a virtual machine with 8 vCPUs, and there is no TLS. The runs
alternate between the two limits. `scripts/measure-catch-up.sh` applies the method
on one machine. The link's rate is from `iperf3 -t 5 -O 2`, which leaves out TCP's slow start; the
replica's includes it. Rates are in MB/s.

| Round trip | TCP buffer limits | Replica | `iperf3`, 1 connection | `iperf3`, 8 connections | Highest steal time (%) |
|---|---|---|---|---|---|
| 30 ms | The kernel's | 89 / 90 / 69 | 100 / 103 / 70 | 232 / 282 / 196 | 2.2 / 1.4 / 25.4 |
| 30 ms | [The package's](../docs/installation.md#build-the-package) | 163 / 164 / 135 | 210 / 176 / 144 | 262 / 266 / 246 | 1.6 / 1.3 / 14.4 |
| 100 ms | The kernel's | 27 / 27 / 29 | 31 / 31 / 31 | 217 / 224 / 234 | 0.4 / 1.8 / 0.4 |
| 100 ms | The package's | 119 / 122 / 159 | 144 / 128 / 170 | 210 / 216 / 228 | 3.2 / 1.1 / 1.8 |

**The target that one connection fills the link is missed:** with the package's limits, the replica reaches
55 to 70% of the rate of eight connections, and at least 77% of one. The link is a tunnel, whose rate
[differs by almost 2x](separate-machines.md#repeated-with-alternating-runs) between sets of machines.

**The target of three times the primary's peak is missed** in four of those six runs. The replica caught up at
77,000 to 106,000 commits/s, 2.2 to 3.6 times the primary's 30,000 to 37,000. That ratio flatters the replica, because
primaries on [other machines of this size](separate-machines.md#repeated-with-alternating-runs) were over three times as fast.

## Fleet

400 `walkv` primaries, 800 replicas and 12 log hosts, with 1,500 B commits and 30 ms between sites.
Every history passed the checker.

They run on 91 virtual machines in three sites, with all data on disk and [one client per log
host](../docs/benchmarking.md#separate-machines). Their network has a round trip of at least 2 ms and their
speeds differ by up to 4x, so only the ratios and pauses carry over to real hardware.
`scripts/measure-performance.py fleet` runs the same fleet on one machine.

| Log hosts | Peak commits/s, closed loop | Ratio to the same hosts, each alone (target 0.9: met) | Highest steal time on a client (%) |
|---|---|---|---|
| 1, the slowest host | 39,697 / 55,313 / 55,246 | | 16 / 17 / 13, of all 12 hosts' runs |
| 1, the fastest host | 166,569 / 148,443 / 153,224 | | The same |
| 2 | 152,546 / 161,920 / 174,135 | 1.02 / 0.98 / 1.05 | 15 / 8 / 11 |
| 4 | 362,456 / 349,893 / 347,016 | 1.00 / 0.91 / 1.00 | 10 / 12 / 21 |
| 8 | 727,784 / 721,509 / 745,054 | 0.99 / 0.95 / 1.02 | 18 / 14 / 20 |
| 12 | 1,119,586 / 1,142,483 / 1,149,631 | 0.97 / 0.99 / 1.01 | 15 / 13 / 13 |

Each run lasts 5 s after 2 s of warm-up, with 128 outstanding commits per stream. The peak is not sustainable: a host
must send twice the 60 to 250 MB/s that it receives, and replicas lagged by up to 4.3 s at p99.

| Event | Target (ms) | At 360,000 commits/s, three faults (ms) |
|---|---|---|
| Log host lost: longest pause | 2,500 | 2,267 / 2,399 / 1,784 |
| 40 primaries lost: median pause | | 1,526 / 1,553 / 1,621 |
| 40 primaries lost: longest pause | 2,500 | 2,133 / **14,519** / **15,097**: **missed** |
| 40 primaries lost: claim to first commit, about 70 ms less than from the decision | 500 | 767 / 13,178 / 13,743: **missed** |

The six faults alternate in one run, and lost log hosts do not return. Steal time on the clients was 1 to 10%.

- **Four of the 120 promotions paused commits for 4.9 to 15.1 s.** All four streams were on the slowest log host, whose replicas
  lagged by 24 s at p99, and they waited for the [copy of that lag](#failover). The other 116 paused for at most 2,133 ms,
  and took at most 767 / 638 / 428 ms from claim to first commit.
- The other streams' p99, as the median over the 12 clients, was 73 ms before the faults, 87 ms during the first, and 66 to 71 ms
  during the next four. **It missed the target during the first and the last, which had 156 ms.** 118 of the 120 promotions chose the
  same site, which has only two log hosts of 4 vCPUs.

## Sizing

Let W be the sum of the peak log rates of a host's streams, after compression. The example is 40
primaries at 60 MB/s, so W is 2.4 GB/s. These rules are derived from the figures above.

| Resource | Rule | Example |
|---|---|---|
| Write bandwidth | Three times W in durable sequential writes: the p99 held 2 ms up to 22 to 44% of the disk's bandwidth. Add devices with more `--data-directory` flags; a stream stays on one device | 7.2 GB/s |
| Write latency | A commit waits for up to two writes. Choose devices with power-loss protection, and check them with `walwitness-bench probe` | |
| Read bandwidth | 1.25 W beside the writes, for the catch-up after a region outage | 3 GB/s |
| Capacity | The backlog to retain, divided by 0.8 | 540 GB per stream that may lag 2 hours; 22 TB for all |
| Endurance | 1.05 bytes written per byte of log, at the mean rate | 218 TB a day at a constant peak: 7 drive writes a day on four 7.68 TB devices |
| Network | W in, and W out per replica; more during a catch-up | 19 Gbit/s in and 38 Gbit/s out: a 100 Gbit/s link |
| CPU | One core per `--threads`, per `--forward-threads` and per device, plus two. The defaults of 8 and 4 threads use 10 cores at 1.2 GB/s, and 12 with TLS | 16 cores per 1.2 GB/s |
| Memory | 2 GiB | |
| Spare hosts | The other hosts of a zone must absorb one host's streams. Each replica zone needs hosts for the streams that may be promoted there | 400 primaries: 10 hosts and 1 spare, or 2 to drain one safely |

On a host like the test machine, plan for 560,000 commits/s (14 such primaries), with or without TLS.
Nine of the ten headline searches exceeded that.
