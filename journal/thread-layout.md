# Threads, polling and the kernel interface

The shards described here were replaced by [lanes](lanes.md), which keep the polling.

## Problem

At the [baseline](baseline.md) a commit took twice as long as through the probe, at every rate.
Waking a thread costs about 50 µs on the test machine ([event-loop.md](event-loop.md)), and a commit
woke five in the witness: shard, journal, file writer, journal, shard. A profile at 400,000
commits/s without replicas had 73% of the CPU in system calls: 33% in `recv`, of which half sends
the TCP acknowledgement, and 18% in `sendmsg`. Copying into the batch was 3%.

## Options

700,000 commits/s, 40 streams, 80 replicas. Each row changes one thing from the first, and has three
alternating runs of 2 s. Steal time was at most 0.3%. Latencies are in µs.

| Variant | p50 | Worst stream's p99 | Witness cores |
|---|---|---|---|
| 8 shards, epoll, blocking write, sleeping | 828, 885, 828 | 2,130, 2,360, 1,688 | 7.2-7.3 |
| The probe | 648, 639, 623 | 1,278, 1,311, 1,147 | |
| **Polling for 200 µs** | 672, 828, 689 | 1,426, 1,786, 1,475 | 8.4 |
| 4 shards | 934, 844, 902 | 2,393, 2,098, 2,098 | 4.3-4.4 |
| 12 shards | 1,016, 918, 877 | 3,212, 1,999, 1,967 | 8.8-8.9 |
| Asynchronous write, epoll | 967, 1,082, 1,041 | 2,098, 2,081, 2,130 | 7.2-7.3 |
| Asynchronous write, io_uring | 1,016, 877, 1,049 | 5,440, 1,803, 2,229 | 7.0-7.2 |
| Sockets read at most every 100 µs | 967, 967, 984 | 2,458, 2,163, 2,622 | 6.3-6.6 |
| 4 shards, sockets read at most every 150 µs | 1,131, 1,098, 975 | 2,687, 2,491, 2,294 | 4.1-4.2 |
| Input read before acknowledgements are sent | 902, 812, 885 | 2,556, 2,556, 1,885 | 7.1-7.4 |
| CUBIC instead of the machine's BBR | 918, 828, 836 | 2,098, 1,754, 2,327 | 7.0-7.1 |

## Decisions

- **Polling** is the only change that clearly lowers the p99, for 1.2 more cores. It is the default
  of `serve` on 16 or more cores. A loop polls only after 16 events in close succession, so
  keepalives do not start it, and it yields between polls, in case it shares a core. Those two
  rules were added after this table; the current figures include them. It later rose to 500 µs for
  serial clients (`postgresql-speed.md`), after those figures were measured.
- **epoll** stays the default. io_uring is no faster here, because the time is spent in TCP and not
  in entering the kernel, and containers often deny it.
- **8 shards** stay the default. A shard is busy for most of the time at any high rate, because
  with spare time it reads fewer messages per call: CPU use follows the thread count, not the load.
  4 shards carry 700,000 commits/s at a similar p99. 2 shards had a p99 of 5 to 20 ms at 400,000.
- **Coalescing reads** was a wrong guess. We expected half the CPU, but one stream's commits are 57
  µs apart, so few of them merge. With it, 3 shards carried 1,000,000 commits/s on 3.3 to 3.5 cores,
  but at a p99 of 166 to 369 ms. The code (`--receive-interval`) is in the commit "Shorten the commit
  path of the witness".
- **Acknowledging before reading** was kept. Its p99 is lower in all three rounds, but by less than
  the spread between rounds.
