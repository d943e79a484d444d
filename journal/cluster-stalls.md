# Stalls of a whole cluster

`workloads/mixed-traffic.toml` runs 100,000 commits/s for a minute, with 60 databases on tmpfs, the delay proxy and the generator on one
machine. Two runs, the first under `perf trace`; no commit failed.

| Run | Steal (%) | p50, p99, p99.9 (ms) | Longest gap of a stream with small records (ms) | With 4 MB records (ms) |
|---|---|---|---|---|
| Traced | 2.4 | 3.0, 14.3, 23.6 | 30 | 135 |
| After the fix below | 4.5 | 1.5, 9.4, 17.0 | 24 | 54 |

| Cause of a stall over 20 ms | Evidence | Action |
|---|---|---|
| The kernel doubles a process's descriptor table, and waits for an RCU grace period | 45 calls of `openat` took 12 to 35 ms, and each returned descriptor 64 or 128 | Fixed: the table is sized at start |
| A 4 MB commit, which its stream's later commits wait for | Only those streams have gaps over 30 ms. A profile shows about 12 ms of copies, checksums and page faults on the primary's loop, and over 20 ms between its append and its commit | None |
| Single slow writes | 13 calls of `pwritev` took 12 to 146 ms | Not isolated |

The remaining gaps of 21 to 24 ms were not attributed; the run had 4.5% steal time.
