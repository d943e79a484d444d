# Forwarding: gather log before sending it

## Problem

The first witness forwarded whenever a stream's `commit_lsn` rose: up to 80 sends of a few KiB per
batch, on the threads that also acknowledge commits. In a profile at 600,000 commits/s, `sendmsg`
was 47% of the witness's CPU, and waking the receivers was the largest single symbol (13%).

## Options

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
forwarding threads. `MSG_ZEROCOPY` was not tried: loopback copies such sends anyway.
