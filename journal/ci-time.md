# The time of CI

## Problem

`.ci/run` took 44 minutes on 32 vCPUs, and the goal is 20. Its stages ran in turn, the integration tests had 12 workers, and
each mutant searched from seed 1. All figures here are single model-run observations on a shared, busy virtual machine.

## Where the time goes

| Work | Cost |
|---|---|
| Release build, empty cache | 93 CPU-minutes |
| ThreadSanitizer build of the needed targets | 57 CPU-minutes |
| Unit tests, simulator and models | 16 CPU-minutes, 2 to 3 minutes |
| 1,343 integration tests | 17,000 s of test time, 28 minutes with 12 workers at a load of 110 to 310 |
| A lab's start | 3.7 s with `walkv`. 8.5 s with PostgreSQL, of which `attach` waited 4.5 s and `initdb` took 0.7 s |
| An idle lab | 0.7 to 0.8 cores and 5,000 to 6,000 wake-ups a second; 800 MB of files, of which 450 MB are written |

**The wrong guess was that the tests mostly wait.** With 32 workers the machine had no idle time, and labs failed to start. The proxies
used 9.7 cores, etcd 8.3 and the product 4.6.

## Changes

| Change | Gain |
|---|---|
| The proxy finds an etcd member's socket by `sock_diag`, not in `/proc/net/tcp`, whose cost grows with every lab on the machine | An idle proxy: 0.15 to 0.08 cores |
| One Go scheduler thread for each etcd member | Three idle members: 0.40 to 0.28 cores |
| Journals and etcd of the integration tests on tmpfs | No 450 MB of disk writes per lab |
| `attach` without its waits ([control-plane.md](control-plane.md)) | Not measured here |
| Linters, mutants and builds under `SCHED_IDLE` | Not measured alone. They get only 2 to 6 cores beside 20 labs |
| Each mutant first tries the seed that last detected it | No search while the product is unchanged |
| The files with the longest tests start first | Four upgrade tests of 3 to 4 minutes had been the last to start |

The faster lookup exposed a race: the lab listed an etcd member's PID after its start, and a joining member dials only once.

## Tried and not kept

- **20 workers.** With 15 to 35% steal time, they finished no more tests per minute than 12 had without steal time, and a lab's
  start timed out once while a fault campaign ran too. The default stays 12 until three runs in a row pass with more.
- **Fault campaigns beside the sanitized tests.** They use about 19 cores by themselves.
- **A cached `initdb`.** It would save under a minute in all, and every cluster would have the same system identifier.
- **Lower optimization or a precompiled header.** A typical file takes 12.7 s at `-O2`, 10.6 s at `-O0` and 7.2 s to parse. The standard
  headers are 1.7 s of that; most is the instantiation of templates.

## What stands in the way

The work is about 1,100 CPU-minutes with an empty compiler cache (an estimate from the rates above), and 20 minutes have 640.
The largest parts that can go are the three etcd members and the proxy of each lab, four builds of the same source, and
`clang-tidy`, which has no cache.
