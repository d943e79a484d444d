# Where the time goes

The main job is one log host with 40 PostgreSQL primaries over TLS, two standbys each, and 1,600,000 commits/s of 1,500 B (2.4 GB/s), at a
worst-stream p99 of 2 ms. The primaries and standbys are synthetic, have no disks, and share the machine.

These are model-run measurements on idle virtual machines with 32 vCPUs (AMD EPYC), one virtual disk and loopback. Unless stated, a cell has
three runs of 3 to 8 s, which is too short to publish, times are in ms, and p99 is the worst stream's.

## The limit

| Resource | At 2.4 GB/s | How it was counted |
|---|---|---|
| Disk | 1.8 to 2.6 GB/s in durable 1 MiB writes, by machine. One write takes 0.16 ms at 4 KiB, 0.3 ms at 512 KiB and 0.9 ms at 2 MiB | fio with `O_DIRECT` and `O_DSYNC`, overwriting |
| Latency | A commit waits for half a write and then for its own, and a write must last long enough to carry what arrived meanwhile. Near the disk's bandwidth that grows without bound | From the row above |
| CPU | 9 cores without compression, 14 with LZ4 before the write | `walwitness-bench probe`, or its forerunner: receive, decrypt, checksum, write, acknowledge, and encrypt for two replicas |

## Release 0.4.0

[Performance](../docs/performance.md#postgresql-over-tls) has dfa0d31b in three runs of 20 s. The peak has a p99 of 3.2 ms (2.6 to 3.9) on 12 cores, and the probe between those runs 3.5 (3.2 to 3.6) on 9.1.
The peak in one traced run of 5 s on that machine, with 0.05% steal time:

| | Waiting on the primary | Socket | Lane | Wait for the group | Write | Wake-up of the lane | Acknowledgement | Total |
|---|---|---|---|---|---|---|---|---|
| Median | 0.09 | 0.10 | 0.11 | 0.17 | 0.41 | 0.06 | 0.07 | 1.1 |
| p99 | 0.31 | 0.53 | 0.43 | 0.85 | 1.4 | 0.64 | 0.24 | 2.6 |
| Mean over the slowest 1% of commits | 0.16 | 0.43 | 0.19 | **0.67** | **1.2** | 0.30 | 0.13 | 3.1 |

| Threads | Work | In the run queue | Cores in a profile of 4469226c | Of that: kernel | Cipher | Deltas and zero suppression | WAL's checksums |
|---|---|---|---|---|---|---|---|
| 10 lanes | 84% | 1% | 7.4 | 2.8 | 1.0 | 0.7 | 0.5 |
| 8 forwarders | 40% | 4% | 3.6 | 1.2 | 0.7 | 0.7 | |
| The writer | 27% | 8% | | | | | |
| The benchmark's 8 threads of primaries, which poll | 99% | 0% | 7.8 | 4.2 | 1.0 | | |
| Its 8 threads of standbys | 48% | 1% | 4.2 | 1.1 | 0.7 | 1.3 | |

The slowest commits meet a slow write, which with the wait for it is 61% of their time. What stands in the way of each missed target:

| Case | Result | What stands in the way |
|---|---|---|
| 1,600,000 at 2 ms | 3.2 | The write's p99 of 1.4 ms, and threads that wait for a vCPU. [Separate vCPUs](thread-placement.md#cpu-affinity) for host and benchmark gave 2.2 to 2.3 in short runs. The cipher is not the limit |
| Direct standbys | 7.0 | 4.8 GB/s are encrypted, copied twice and decrypted on the one machine, and [the write is slower then](#commit-58ba3a78) |
| The ledger's WAL | 12 to 250 | [The disk saturates](thread-placement.md#the-ledgers-wal) at about 1.5 GB/s. 58ba3a78 had 15 to 90 on another machine. A second device, or groups above 2 MiB, would be the next experiments |
| Native ledger records | 59 to 121 | The benchmark takes 18.5 vCPUs, and its own delay has a p99 of 4 to 5 ms. 58ba3a78 had 2.1 with records of the compressed size, which was not repeated |
| 400 streams | 4.3 | Each commit is a message and an acknowledgement of its own. The lanes take 9.3 cores, half of them in the kernel, and no function of ours has 3%. Separate vCPUs changed nothing |
| 100,000 on 2 cores | 4.8 cores | [Sends, receives and the writer alone take 1.9](fair-lanes.md#a-light-load) at this latency. One lane needs 1.5 cores at a p99 of 4.6 ms instead of 1.1, and we keep the latency |
| Quiet streams in an overload | 7.1, against 1.7 | They wait for [two long writes](fair-lanes.md#quiet-streams-pinned-the-segments) |
| A frozen witness | Gaps of 22, 23 and 29 | In earlier traces, [its catch-up](fair-lanes.md#two-witnesses) on the same disk and vCPUs. Kills had 21, 23 and 25.0, which leaves no margin |

60 primaries were not measured again, and the probe ran only without compression. The runs used a build of eef14489, which has the same sources of the programs.

## Commit 58ba3a78

**This commit had a cipher that [was removed](tls-records.md#why-our-own-cipher-was-removed).** Its runs lasted 20 s, on a machine on which the probe was a third faster than on the one above.

|Commits/s|p50|p99|Worst window|Cores|Memory (MB)|Steal (%)|Target|
|---|---|---|---|---|---|---|---|
|100,000|0.45 (0.43–0.53)|1.16 (1.15–1.29)|1.75 (1.52–2.08)|4.6 (4.14–4.64)|182 (181–203)|0|2 cores: **missed**|
|800,000|0.75 (0.7–0.78)|1.39 (1.26–1.48)|1.77 (1.52–2.39)|9.45 (9.41–9.64)|326 (289–362)|0||
|1,200,000|0.8 (0.75–0.83)|1.44 (1.44–1.79)|3.02 (2.65–3.08)|10.6 (10.6–10.7)|325 (322–408)|0||
|**1,600,000**|0.86 (0.83–0.88)|1.9 (1.77–2)|4.59 (3.47–7.28)|11.5 (11.4–11.6)|393 (353–419)|0|2 ms: met; 1.5x the probe's cores: met|
|1,600,000, WAL of a ledger with UUID keys|1.82 (1.77–1.84)|16.2 (15.1–90.2)|72.3 (44–185)|12.9 (12.8–13)|466 (437–472)|0|1.3x the probe: **missed**|
|**800,000, direct**|0.75 (0.69–0.76)|1.56 (1.26–1.57)|3.18 (1.54–3.57)|10.2 (10.1–10.3)|278 (255–279)|0||
|1,200,000, direct|0.85 (0.8–1)|2.26 (1.52–2.46)|4.85 (3.21–5.05)|11.7 (11.6–11.9)|283 (276–343)|0 (0–0.1)||
|1,600,000, direct|1.43 (1.31–1.46)|4.65 (4–4.72)|9.31 (8.91–11.1)|13 (12.8–13)|423 (393–489)|0 (0–0.1)|1.3x the probe: **missed**; 1.5x its cores: met|
|1,600,000, probe; its replicas had not quite caught up at the end|1.09 (1.07–1.12)|2.3 (2.24–4.58)||9 (9–9.2)||0||
|200,000, direct, release 0.3.0|0.7 (0.65–0.94)|4.98 (3.28–5.77)|6.95 (4.59–8.78)|4.57 (4.43–4.67)|120 (119–125)|0||
|800,000, Zipf 1.0|0.82 (0.8–0.83)|1.69 (1.62–1.7)|2.72 (2.49–2.92)|9.29 (9.28–9.34)|262 (258–271)|0|2 ms: met|
|800,000, Zipf 1.0, probe|0.69 (0.65–0.81)|1.29 (1.18–1.38)||6.9 (6.6–6.9)||0||
|400,000 over 400 streams|0.99 (0.97–1.03)|3.83 (3.57–4.79)|10.2 (9.04–12.7)|11.1|858 (845–897)|0|2 ms: **missed**|
|1,600,000 native ledger records|1.44 (1.38–1.51)|44.6 (37.2–64.5)|129 (75.5–166)|8.25 (8.22–8.29)|260 (238–270)|0 (0–0.1)|1.3x the probe: **missed**|
|1,600,000 native records of their compressed size|0.89|2.13 (2–2.16)|2.82 (2.49–3.87)|9.06 (8.99–9.15)|285 (274–303)|0||

On another machine, with ten quiet streams, and then with two witnesses at 600,000 commits/s:

|Commits/s|p50|p99|Worst window|Quiet|Cores|Steal (%)|Target|
|---|---|---|---|---|---|---|---|
|400,000|0.84 (0.81–0.87)|1.95 (1.72–2.08)|7.7 (2.4–8.5)|1.9 (1.62–2.08)|8.4 (8.2–8.5)|0–0.1||
|400,000 beside two bulk loads of 750 (726–884) MB/s in all|1 (0.89–1.03)|2.92 (2.2–3.47)|5.3 (5.1–7.2)|2.92 (2.06–3.34)|9.5 (8.6–9.5)|0–0.6|1.5x: **missed**, at 1.54x|
|800,000|0.92 (0.9–0.99)|2.39 (2.36–3.18)|6.4 (4.5–9.3)|2.29 (2.26–3.02)|9.7 (9.4–9.9)|0–0.6||
|800,000 in bursts|1.01 (0.97–1.1)|16.5 (12.2–18.1)|22 (18–31)|2.56 (2.36–2.69)|5.7 (5.6–5.7)|0–0.1|1.5x: met|
|1,600,000|2.46 (2.23–3.15)|6.82 (6.23–29.9)|13 (12–46)|5.44 (5.05–6.88)|11.4 (11.3–11.5)|0.1–2.9||
|3,200,000 offered; 1,949,000 (1,774,000–2,018,000) acknowledged|∞|∞|∞|6.36 (6.23–8.06)|12.8 (11.3–12.9)|0–5.6|90% of 1,600,000: met; 1.5x: **missed**|

|The owner is|Gap|p50|p99|Worst window|Cores of both|Steal (%)|Target|
|---|---|---|---|---|---|---|---|
|Killed and restarted|31 (27–46)|1.67 (1.54–2.29)|21.5 (9.44–23.1)|36 (22–86)|12.6 (11.6–12.7)|0.1–7.4|Always 25: **missed**|
|Frozen|21 (19–25.6)|1.49 (1.43–1.72)|13.2 (13.2–13.9)|33 (28–34)|12.8 (12.4–12.8)|0–2.5|Always 25: **missed** in one run|

The earlier column of the next table is from a machine on which the probe had 3.6 to 5.5 ms.

| Case | p99 on 3ff25c7f | Cores | p99 on 58ba3a78 | Cores | The probe |
|---|---|---|---|---|---|
| 1,600,000 | 11 to 16 | 15 | **1.8 to 2.0** | 11.5 | 2.2 to 4.6 on 9.0 cores |
| 1,600,000, direct standbys | 203 to 1,560 | 14 | 4.0 to 4.7 | 13.0 | The same |
| 800,000, Zipf 1.0 | 3.3 to 38 | 10.4 | **1.6 to 1.7** | 9.3 | 1.2 to 1.4 on 6.9 |
| 400,000 over 400 streams | 7 to 10 | 12.6 | 3.6 to 4.8 | 11.1 | |
| 100,000 (earlier: 067d25bb) | 2.2 to 2.4 | 5.5 | 1.2 to 1.3 | 4.6 | 1.1 on 3.5, in one run of 4 s |

The changes are [record deltas](record-deltas.md), [the cipher](tls-records.md#the-cipher), [the pool's tail](loop-pool.md#the-tail-at-medium-loads) and cheaper changes of segment. **Two are in the
benchmark**: its primaries now poll, as the probe's do, and its standbys wake once per millisecond. On loopback a sender pays about 10 µs for waking its receiver, which a log host does not
pay for a peer on another machine. Their gain was not isolated, since the only pair of runs had 14 and 6% steal time.

The peak in one traced run of 6 s, as the median, the p99, and the mean over the slowest 1% of commits:

| Waiting on the primary | Socket | Lane | Wait for the group | Write | Wake-up of the lane | Acknowledgement | Total |
|---|---|---|---|---|---|---|---|
| 0.09 / 0.21 / 0.14 | 0.08 / 0.27 / 0.21 | 0.11 / 0.39 / 0.18 | 0.13 / 0.48 / **0.53** | 0.31 / 0.76 / **0.84** | 0.05 / 0.20 / 0.12 | 0.06 / 0.17 / 0.11 | 0.89 / 1.7 / 2.1 |

Ten lanes worked for 84% of the time, ten forwarders for 28% and the writer for 31%, and none spent over 2% in the run queue. The slowest commits meet a slow write, which with the wait for it is 65% of their time.

The host's cores at the peak, from profiles of 2 s with 14% steal time. They have the new cipher and the first deltas for standbys, but not the journal's:

| Standbys | Threads | Cipher | The kernel's copies | Waking others | The rest of the kernel | WAL's checksums | Deltas and zero suppression | Our copies | Other | All |
|---|---|---|---|---|---|---|---|---|---|---|
| Either | Lanes | 0.6 | 0.4 | 0.3 | 1.6 | 0.6 | 0.5 | 0.4 | 1.7 | 6.1 |
| Compressed | Forwarders | 0.5 | 0.3 | 0.5 | 0.9 | | 1.0 | 0.7 | 0.7 | 4.6 |
| Direct | Forwarders | 1.5 | 1.0 | 0.8 | 1.9 | | | | 0.5 | 5.7 |

What stands in the way:

- **Direct standbys.** 4.8 GB/s are encrypted, copied twice and decrypted on the one machine, and the median write then takes 0.53 ms instead of 0.34 (traced runs of 3 s). Standbys on
  other machines would show how much of that is the host's own.
- **WAL that compresses less.** The ledger's needs 1.5 GB/s of the disk instead of 0.9, and LZ4 for its standbys. Its p99 of 15 to 90 was not traced. pgbench's WAL had 8 to 125 ms at that write rate, with 6 to 14% steal time.
- **400 streams.** Each commit is a message and an acknowledgement of its own, at 23 µs of a lane, and the lanes are 93% busy. About half of that is the kernel, and no function of ours has 2%. With 14 lanes the tail stayed.
- **100,000 commits/s on 2 cores.** One lane needs 1.5 cores in all, at a p99 of 4.6 ms, and two need 2.8. The probe takes 3.5. We keep the latency.
- **Native ledger records.** The benchmark spends 7.2 cores on LZ4 and is late itself. The host alone has 2.0 to 2.2 ms with as many bytes.
- **60 primaries.** 2,170,000 of 2,400,000 commits/s were carried, with 28 of the 32 vCPUs busy. In a traced run the lanes were 80% busy and a write took 1.2 ms, so the machine and its disk are the next limit.

## Commit 3ff25c7f against release 0.3.0

These runs lasted 20 s, and alternated with the stand-alone probe.

|Commits/s|p50|p99|Worst window|Cores|Memory (MB)|Steal (%)|Target|
|---|---|---|---|---|---|---|---|
|400,000|0.88/0.78/0.84|2.0/1.8/2.0|2.4/2.3/3.0|8.1/7.6/7.5|371|0.1/0/0||
|800,000|1.06/0.94/1.05|2.9/2.4/2.8|3.7/3.6/4.0|11/10.8/11|720|0.1/0/0||
|1,200,000|1.31/1.34/1.33|4.0/4.0/3.9|6.3/6.2/4.9|13.3/13.2/13.3|848|0.1/0/0||
|1,600,000|2.5/2.0/1.3|16/11/12|23/29/28|15.1/14.8/14.9|748|0.9/0.2/0.1|4 ms: **missed**|
|1,600,000, direct|2.9/2.2/9.8|654/203/1,560|663/247/1,577|14.1/14.0/12.7|1,108|0.4/0.1/8.2|4 ms, 13.8 cores: **missed**; 2 GiB: met|
|1,600,000, direct, WAL of a ledger with UUID keys|6.4/2.1/1.2|562/7.0/17|562/18/47|13.8/13.7/14.0|673|0.9/0.1/0.1|4 ms: **missed**|
|1,600,000 native ledger records|2.3/1.6/1.5|75/61/105|127/138/176|8.6/8.4/8.8|342|0.9/0/0|4 ms: **missed**|
|1,600,000, probe; its replicas had not quite caught up at the end|1.4/1.3/1.1|5.5/4.1/3.6||9.2/9.3/9.1||0.3/0.1/0||
|800,000, Zipf 1.0|1.1/1.0/1.0|38/3.3/21|47/7.2/28|10.9/10.4/10.4|609|0.2/0/0|2 ms: **missed**|
|800,000, Zipf 1.0, probe|0.81/0.73/0.72|1.9/1.3/1.3||7.2/6.8/6.8||0.3/0/0||
|400,000 over 400 streams; the first and third runs are **invalid**, with a replica lag of 266 and 357|1.9/1.8/1.7|10/8.4/7.0|21/33/15|12.8/12.6/12.6|1,607|0.2/0/0|2 ms: **missed**|

The host carries 1,600,000 commits/s at a p99 of
11 to 16 ms, three times the probe's, on 1.6 times its cores, which do not compress for standbys. 0.3.0 saturated near 400,000 [with its own benchmark](#release-030-one-log-host), and was not run in these rounds.
The changes are in [TLS records](tls-records.md), [Threads that follow the load](loop-pool.md) and [The journal omits zero bytes](zero-suppression.md).

Before the last of these, ba72ed0 had direct standbys, runs of 20 s and at most 0.2% steal time:

| Commits/s | p99 on ba72ed0 | Cores | p99 on 3ff25c7f, with compression towards standbys | Cores |
|---|---|---|---|---|
| 800,000 | 3.3/3.2/2.8 | 9.4 to 9.7 | 2.9/2.4/2.8 | 10.8 to 11 |
| 1,200,000 | 5.2/5.2/5.8 | 11.8 to 11.9 | 4.0/4.0/3.9 | 13.2 to 13.3 |
| 1,600,000 | Saturated at 1,400,000 | 12.3 to 12.7 | 16/11/12 | 14.8 to 15.1 |
| 800,000, Zipf 1.0 | 3.3, in one run | 9.2 | **38/3.3/21** | 10.4 to 10.9 |

What stands in the way:

- **The lanes.** They are 80% busy at the peak and 87% with 400 streams, and a stream cannot leave its lane. With Zipf 1.0 the busiest lane gets about 330 MB/s (computed), against 240 at
  the peak. That is the probable cause of its tail, and zero suppression adds to a lane's work, so **this row may be a regression**. It was not traced.
- **The machine is full.** With its benchmark the host uses 27 of the 32 vCPUs, and [its writes are then slower than the probe's](write-at-the-peak.md#what-makes-a-write-slow).
  Primaries and standbys on other machines would show how much of the tail is the host's own.
- **Direct standbys did worse than compressed ones at the peak**, with a p99 of 654/203/1,560, although traced runs of 6 s had 12 to 21. Each of these runs came right after the probe's, which writes 48 GB.
  Whether that or the doubled bytes to encrypt and send caused it was not isolated.

## The phases of a commit

`scripts/measure-performance.py --flag phases CASE` follows sampled commits through a trace of the log host; see
[Benchmarking](../docs/benchmarking.md#the-phases-of-a-commit). Histograms inside the host were the alternative. They cannot see the socket, and
cannot say which phase made a slow commit slow, because their quantiles belong to different commits.

In the tables of phases, a cell has the median, the p99, and the mean over the slowest 1% of all commits. Standbys get uncompressed WAL.

### With zero suppression

Commit ff6f3b4f, in the best of three traced runs, with 1.0 and 0.7% steal time. The totals' p99 in all rounds were 10/13/7.5 and 16/9.6/12.

| Phase | 1,600,000 | 400,000 over 400 streams |
|---|---|---|
| Waiting on the primary | 0.12 / 0.99 / 0.55 | 0.15 / 1.6 / 0.99 |
| Socket | 0.14 / 2.0 / 1.6 | 0.38 / 4.2 / **4.4** |
| Lane | 0.14 / 1.8 / **2.7** | 0.28 / 2.4 / 1.7 |
| Wait for the group | 0.43 / 2.3 / **1.8** | 0.14 / 2.3 / 1.2 |
| Write | 0.99 / 2.7 / **1.9** | 0.44 / 2.8 / 1.0 |
| Wake-up of the lane | 0.08 / 1.3 / 0.84 | 0.10 / 2.3 / 1.6 |
| Acknowledgement | 0.12 / 0.80 / 0.47 | 0.41 / 1.6 / 1.3 |
| Total | 2.3 / 7.5 / 9.8 | 2.4 / 9.6 / 12 |
| 10 lanes: work / polling / run queue | 80 / 0 / 4% | 88 / 0 / 6% |
| 10 forwarders | 50 / 0 / 17% | 31 / 0 / 16% |
| Writer | 20 / 0 / 11% | 32 / 0 / 12% |

At the peak, the median commit spends 1.4 of its 2.3 ms in a write or waiting for one. The slowest 1% spend 38% there, and 44% in their socket and lane.

### With the loop pool

Commit ba72ed0, with default settings but a capacity of 4 GiB, in three alternating rounds of 8 s. The first round had 3 to 16% steal time, and the
others at most 0.4%.

| Case | Thousand commits/s | p50 | p99 | Cores | The benchmark's cores |
|---|---|---|---|---|---|
| The probe, 1,600,000 offered | 1,481/1,570/1,600 | 101/43/1.5 | 1,460/508/3.3 | 8.1/8.0/8.4 | 5.8/6.4/7.5 |
| The witness, 1,600,000 offered, traced | 1,140/1,430/1,483 | 2,215/436/503 | **4,832/1,594/1,795** | 10.0/12.2/12.3 | 8.2/11.7/11.9 |
| 800,000, traced | 800 | 3.7/1.1/1.0 | 15/2.9/3.1 | 8.8/9.2/9.6 | 9.2/9.1/9.2 |
| 800,000 of a ledger with UUID keys, on which nothing was tuned | 800 | 3.1/1.0/1.0 | 12/3.4/4.5 | 9.0/9.2/9.3 | 9.3/9.1/9.1 |

In the probe's second run its replicas fell behind. The ledger's worst 2 s had a p99 of 16/4.1/22. The phases of the third round:

| Phase | 800,000 | 1,600,000 offered |
|---|---|---|
| Waiting on the primary | 0.10 / 0.26 / 0.14 | 2.9 / 1,126 / **1,150** |
| Socket | 0.11 / 0.48 / 0.32 | 388 / 787 / **521** |
| Lane | 0.15 / 0.66 / 0.32 | 61 / 117 / 52 |
| Wait for the group | 0.08 / 0.71 / **1.1** | 1.4 / 4.4 / 1.2 |
| Write | 0.29 / 1.1 / **1.6** | 2.2 / 5.0 / 2.1 |
| Wake-up of the lane | 0.05 / 0.30 / 0.30 | 0.38 / 6.0 / 1.3 |
| Acknowledgement | 0.08 / 0.21 / 0.13 | 0.50 / 14 / 2.9 |
| Total | 0.96 / 2.6 / 3.9 | 503 / 1,683 / 1,731 |
| 10 lanes: work / polling / run queue | 66 / 0 / 1% | 63 / 0 / 10% |
| 10 forwarders | 25 / 0 / 2% | 54 / 0 / 17% |
| Writer | 31 / 0 / 4% | 11 / 0 / 7% |
| The benchmark's 8 load threads | 87 / 0 / 0% | 80 / 0 / 5% |

- **At 800,000 the slowest commits meet a slow write.** Their own write and the one that they wait for are 69% of their latency. The median commit
  spends 0.4 ms on the disk and 0.5 ms in five steps of 0.05 to 0.15 ms.
- **At 1,600,000 the host saturates while its lanes are idle for a quarter of the time.** It commits 2.1 to 2.2 GB/s in writes of 2.2 ms, and the
  rest queues before the lanes. The probe also saturated in two of three runs, so this disk has no margin at 2.4 GB/s. But in the round in which the probe
  kept up, the witness did not. Fewer bytes on the disk, or a second device, would be the next experiment.
- **The benchmark is close to a limit too.** Its own delay has a p99 of 0.1 ms at 800,000, but of 3 ms while the host is saturated and each primary holds a backlog. With the host it
  takes 24 of the 32 vCPUs, and threads of both wait in the run queue.

### Before the loop pool

With the [WAL client](wal-client.md) and our own TLS records, but the threads and the write path of 0.3.0. Steal time was at most 0.6%.

| Phase | 1,600,000, the best of three runs | 1,600,000, the middle run | 100,000 over 400 streams, the middle run |
|---|---|---|---|
| Waiting on the primary | 0.12 / 1.0 / 0.25 | 0.25 / 1,129 / 592 | 0.04 / 1.3 / 0.27 |
| Socket | 0.09 / 26 / **45** | 164 / 1,134 / **1,036** | 3.0 / 11 / **12** |
| Lane | 0.15 / 36 / **36** | 34 / 299 / 116 | 1.3 / 3.7 / 3.4 |
| Wait for the group | 2.0 / 10 / 6.2 | 7.9 / 17 / 5.4 | 0.06 / 3.1 / 0.47 |
| Write | 4.2 / 12 / 8.3 | 10 / 19 / 7.4 | 0.41 / 2.0 / 0.72 |
| Wake-up of the lane | 0.13 / 1.7 / 1.2 | 0.80 / 13 / 2.2 | 1.2 / 4.0 / 3.4 |
| Acknowledgement | 0.17 / 0.82 / 0.52 | 0.46 / 5.6 / 0.97 | 1.0 / 2.6 / 2.1 |
| Total | 7.1 / 75 / 98 | 247 / 1,685 / 1,759 | 7.7 / 20 / 22 |
| Thousand commits/s | 1,621 | 1,319; the worst run had 1,112, and broke a slot | 100 |
| Lanes: work / polling / run queue | 10: 58 / 38 / 2% | 10: 51 / 22 / 3% | 3: 100 / 0 / 0% |
| Forwarders | 6: 81 / 0 / 6% | 6: 75 / 0 / 4% | 3: 78 / 0 / 0% |
| Writer | 8 / 0 / 8% | 5 / 0 / 7% | 12 / 0 / 12% |

- **At the peak the lanes wait for the disk.** Groups grow until a write takes 4 to 10 ms, then batches are full, and log queues in the lanes and
  the sockets. The slowest commits are those that flow control held in their socket.
- **With 400 streams the lanes compute.** Each commit is a message and an acknowledgement of its own, at 30 µs of a lane. The write is 5% of the latency.

## The tail that TLS added

200,000 commits/s on three lanes, with at most 0.05% steal time. Each row adds to the previous one.

| Change | p50 | p99 | The generator's own delay, p99 |
|---|---|---|---|
| Release 0.3.0 and its benchmark | 1.1/1.1/1.2 | 8.8/10.6/10.1 | 0.66/0.84/0.43 |
| The benchmark's TLS handshakes leave its load threads, and its generator is faster | 1.3/1.4/1.2 | 7.0/5.9/5.6 | 0.10 |
| Our own WAL client and TLS records replace libpq's and OpenSSL's | 0.9/1.0/1.0 | 3.3/3.6/3.9 | 0.10 |
| No periodic login at all, as an experiment | 0.8/1.1/0.9 | 2.8/4.4/2.6 | 0.10 |

**The guess that logins block the lanes was wrong.** The log host already ran each step of a handshake on a worker thread. The benchmark did
not: its 40 servers were each probed every 2 s, at the same moment, on the threads that generate load. The rest was the data path.

So SQL monitoring stays on the lanes. A profile of the lanes with 200 idle streams, on a busy machine, gave 1.2 ms per stream and second, of which
about a third is SQL and logins. The longest step is `PQfinish`, at 0.13 ms. With four streams on a lane that is 0.2% of its time, and moving it would
have needed a second thread inside each stream's state. Logins cost CPU elsewhere: 1.1 cores of workers at 400 streams and one login per stream in 2 s.
Without them, that case's p50 fell from 7.0/8.9/7.8 to 3.8/7.2/5.2 and its p99 from 23/27/23 to 23/21/20, but only the runs with logins were traced.
[The probe now logs in less often](slow-is-not-failed.md).

## The benchmark's own cost

0.3.0's benchmark used 10 cores at 400,000 commits/s. At 1,600,000 it used 13.7 after the first three changes below, with its load threads 93% busy.

| Change | Effect |
|---|---|
| The generator copies runs of records and patches their headers, and a primary wakes once per send instead of once per commit | 8.2 to 7.3 cores at 200,000, together with the moved handshakes |
| The standbys use our own client and TLS records instead of libpq | 7.3 to 7.1 cores at 200,000 |
| Standbys compare a CRC-32C with the primary's instead of generating the WAL again, and the generator prefetches its sample | 7.3 to 5.5 µs of CPU per commit; one run each, on a busy machine and tmpfs |

What remains is mostly the kernel's loopback TCP (41%) and the cipher (32%). At low rates the figure is high because its 16 threads sleep and wake for each message.

## Release 0.3.0: one log host

Commit 9f9dde7. **Its published figures use the native protocol without TLS. Users run PostgreSQL with TLS, and that missed every target.**
The limit here is a stand-alone forerunner of today's probe. It paid for decryption, record checksums, LZ4, one durable write per group, and
encryption of the compressed log per replica.

| Protocol, commits/s | p50 | p99 | Inside the host: mean | Write: mean | Probe: p50 | Probe: p99 | Probe: cores |
|---|---|---|---|---|---|---|---|
| PostgreSQL, 200,000 | 0.9/0.8/0.7 | 2.6/1.9/2.1 | 0.7/0.6/0.6 | 0.24/0.24/0.21 | | | |
| With TLS, 200,000 | 1.4/1.4/1.3 | **9.2/8.3/8.2** | 1.1/1.1/0.9 | 0.25/0.25/0.25 | 0.6/0.4/0.5 | 2.8/0.9/2.0 | 3.5 |
| With TLS, 400,000 | 101/31/2.6 | **730/998/203** | 5.4/4.0/2.3 | 0.96/0.52/0.44 | | | |
| With TLS, 800,000; 8 lanes, 6 forwarders | 2.2/1.2/1.1 | 1,049/17/13 | 1.4/1.0/1.2 | 0.51/0.39/0.44 | 0.7/0.6/0.6 | 2.2/1.4/1.3 | 7.1 |
| With TLS, 1,600,000; the same threads | Saturated | Commits fail | | | 0.9/0.8/0.8 | 5.5/1.9/2.5 | 11.6 |
| Native, 800,000, incompressible | 1.1/1.1/1.0 | 2.5/2.8/2.4 | 0.8/0.8/0.8 | 0.40/0.38/0.37 | | | |
| Native, 1,600,000, ledger records | 1.3/1.0/1.7 | 4.7/2.0/4.8 | 0.8/0.6/1.6 | 0.32/0.28/0.83 | | | |

The first round had up to 2.5% steal time, and 8 to 9% in the probe variants of the next sentence; the other rounds at most 1.3%.
At 1,600,000, the probe without LZ4 had a p99 of 11/2.1/1.9 on 8.8 cores, and with LZ4 but uncompressed forwarding 26/3.7/55 on 13.9. With 8 lanes instead of 10 it saturated.
At 2,400,000 it had 21/7.5/4.7 on 16 cores.

- **The lanes compute, and the disk waits.** At 400,000 the writer also spends 27 to 39% of its time in the run queue, probably behind a polling lane. At 800,000 the busiest forwarder is
  89 to 95% busy. The default of three lanes came from a goal of three cores, which no longer applies.
- AMD family 26 saturates near 700,000 instead. One profile there: lanes 56% of the host's CPU, of which the kernel 21, our code 14 and the cipher 10; forwarders 39%; the writer 2%.
  Each byte is copied 12 times: three times on its way through the kernel, OpenSSL and libpq, once into a batch, and four times for each of two replicas.
- **TLS adds a tail at any load.** The p99 was 1.1 with one stream at 40,000, 9 to 13 with 40 streams at 20,000 (about 2 without TLS; a busy
  machine), and 34 to 47 with 400 streams at 100,000. The host's own p99 at 200,000 is between 3 and 5. [Its causes](#the-tail-that-tls-added) were found later.

Traffic that it handles badly, without TLS:

| Case | p99 |
|---|---|
| Native, 800,000 in bursts of five times the mean | 9/25/15 |
| PostgreSQL, 200,000 beside two bulk loads | 9.4/7.0/6.4 |
| Quiet native streams beside an overload of 3,000,000 | 11/10/15 |
| PostgreSQL, 400,000, one region offline for 6 s and then catching up at 720 to 800 MB/s | Worst 2 s: 3.9/4.3/2.9 |
| The same outage at 1,600,000 ledger records | **Over 1,000 from its fourth second on. Millions of commits failed in two runs, and one broke 16 slots** |

That last stall begins before the replicas return, after about 5 GB of never-written blocks at 1.15 GB/s. The disk is slow on such blocks, but no control
separated it from the journal.

## Release 0.3.0: one PostgreSQL primary

PostgreSQL 15 and pgbench on 26 vCPUs, inserts of 1,400 B, both ends on the one disk, no TLS and no standbys. "Stock" is PostgreSQL's own
synchronous replication to a minimal receiver. The last column adds a prototype that sends WAL during the primary's own flush, and was not safe.

| Case | No standby | Stock | walwitness | With the parallel flush |
|---|---|---|---|---|
| 1 client: p50 | 0.29/0.30/0.29 | 0.68/0.59/0.60 | 0.63/0.62/0.63 | 0.54/0.48/0.51 |
| 16 clients: thousand commits/s | 19.7/21.5/21.1 | 12.0/12.2/12.8 | 11.1/11.3/11.9 | 16.8/17.2/17.4 |
| 64 clients: thousand commits/s | 46.8/52.7/50.1 | 30.9/31.5/33.7 | **20.9/21.2/22.9** | 38.6/39.4/39.4 |
| 20,000 offered: p50 | 1.0/0.9/0.9 | 1.7/1.7/1.6 | 5.7/2.7/2.2 | 1.3/1.1/1.2 |
| 20,000 offered: p99 | 2.8/2.3/2.3 | 3.5/4.8/4.3 | 48/12/8.5 | 4.0/5.6/6.8 |
| 40,000 offered: p50 | 1.2/1.1/1.1 | Saturated | Saturated | 3.7/1.5/1.4 |
| 40,000 offered: p99 | 4.3/3.7/4.0 | | | 25/31/13 |

- **The backends wait for a lock.** With 64 clients, 53 to 60% of their samples were `LWLock:SyncRep`, against 28 to 33% with stock (a busy machine). `confirm_reads = off`
  changed nothing. From the source: the module sends each commit through the server's cancel path, which takes that lock a second time, while the WAL sender holds it to wake the others.
- With modelled separate disks (200 µs per flush), the prototype reached only 32,000 to 35,000 with 64 clients, and did not sustain 40,000. So it needs the lock removed too.
- PostgreSQL alone misses a p99 of 2 ms here at 20,000 commits/s. Judge the product against that column.

## Release 0.3.0: single observations

These come from a shared machine, mostly in `walwitness-lab` with PostgreSQL 15. Its `--tls` then gave the PostgreSQL servers no certificates, so connections to them were plain.

| Observation | Method |
|---|---|
| The benchmark uses 9 cores at 400,000 commits/s, and 10 from 600,000 | `bench_cpu_cores`, which includes polling |
| An idle node gets 30 to 36 new connections a minute | `log_connections` for 30 s, with agents |
| A standby is sent 1.00 to 1.13 bytes per byte of WAL | The sockets' counters, and the links' with headers |
| A delayed link raises a stream's p50 from 2.6 to 13.4 ms, while its log host reports 0.5 ms | 12 clusters on machines made from namespaces |
| At 45 to 80 MB/s of WAL, a failover pauses commits for 1.4 to 2.2 s, or 3.6 and 9.9 s if every standby lags by 20 s | Random faults under load, on tmpfs: 41 faults, 18.4 million commits, no violation |
| 60 primaries that fail at once all commit again within 2.5 s, also with one CPU per controller | The lab on tmpfs, without agents; so it does not show the fleet's congestion |
| At 60 MB/s, a switchover spends 0.4 s in `synchronize` with two witnesses, and 0.02 s with one | The controller's log, three runs |
