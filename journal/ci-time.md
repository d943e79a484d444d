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

## More workers, on a machine without steal time

The same type of machine, with under 0.3% steal time, built the release in under 3 minutes. A sample of 39 integration tests used 0.26 cores per
worker there: the lab's Python commands 36%, etcd 20%, PostgreSQL 18% and pytest 11%. So on that machine the tests do mostly wait.

| Run of the integration tests | Workers | Other work | Time | Failures |
|---|---|---|---|---|
| 03ad721, in CI | 12 | CI's own | 25 minutes | One: [an idle WAL sender counted as a client](bug-starting-sender-counts-as-client.md#an-idle-sender-counted-too) |
| f339ecb | 28 | Builds, at a load of up to 180 | 17 minutes | One race in a test: it disabled a login before the witness had verified the other standby |
| cee75ec | 24 | Builds and labs, at a load of up to 200 | 18 minutes | One race in a test: the witness ended a timeline before the client's status arrived |
| 067d25b, in CI | 24 | CI's own, with an empty cache for the sanitizers | 13 minutes | None |

All of `.ci/run -n 24` took 32 minutes on 067d25b, with the release build cached. The stages that start labs take 29 of them, in turn. `clang-tidy` ended after 23.

Two checks depend on chance, because any change of the product changes what a simulated run does:

- No seed up to 20,000 detected `fence_at_reconnect` on 067d25b. Seed 23,325 did, and one seed below 1,300 each with `--two-witnesses` and `--reuse-hosts`. It needs a scenario of its own.
- `BackfillLoadTest.ReplicasCatchUpBeforeTheCapAfterAnOutageOfTheOwner` measured 2,924 ms against its limit of 2,800 on c511ebc, and has passed since cee75ec without a change that aimed at it. [Its cause](bug-paced-copy-stalls-replicas.md#the-floor-did-not-apply-to-backfilled-log) was found later.

The first now has [a fault of its own](../tests/simulation/fault_catalog.cc), and about one seed in 200 detects it. The second was a pacing bug; its worst of 200 seeds now takes 1,939 ms.

## CPU time by stage

`clang-tidy` 22 skips the system headers. Three files took 4.5, 7.5 and 10.7 s, against 12, 18 and 24 s with version 19. The tests on PostgreSQL 18 and MinIO now run beside the sanitizers.

All of CI passed in 30 minutes on 375523a1, with 24 workers, a warm compiler cache, and other work on the machine throughout. The CPU time omits the labs' daemons.

| Stage | Minutes | CPU-minutes |
|---|---|---|
| Unit and integration tests | 13.7 | 97 |
| Fault campaigns | 4.8 | 29 |
| AddressSanitizer, then ThreadSanitizer | 8.8 and 2.1 | 48 and 4 |
| Beside those: lint, mutants, PostgreSQL 18 | 11.9, 1.4 and 2.5 | 67, 10 and 9 |

The first three rows run in turn, and an empty cache adds about 200 CPU-minutes of builds. 20 minutes would need about 48 workers, and the fault campaigns beside other labs.
With 22 and 24 workers, the two previous runs had failed: on a wrong message of `attach`, on a test that ignored Patroni's election, and on a file that appeared while a test removed a server's directory.

## A second try with 24 workers

| Commit | Run | Workers | Other work | Time | Result |
|---|---|---|---|---|---|
| 4469226c | All of CI | 12 | None | 32 minutes | One failure, from [a bug that shows on a fast, idle machine](bug-mirror-acknowledges-on-old-slots.md#the-reverse-an-idle-mirror-learned-of-the-first-active-slot-a-second-late) |
| 3520fe86 | Integration tests | 20 | A load of about 150 | 20 minutes | Passed |
| A later commit | Integration tests | 24 | A load of about 150 | 22 minutes | Passed |
| eef14489 | All of CI | 24 | A load of 130 to 275, and outdated seeds for the mutants | 53 minutes | Passed |
| 132b4d92 | CI, ended early | 24 | The simulator, and other labs at first | Its tests, 12 minutes | One failure: [a demotion was not repeated](bug-controller-races-with-a-demotion.md#a-demotion-that-timed-out-was-not-repeated) |
| 6ccd7381 | All of CI | 24 | Two more labs | Its tests, 12 minutes | One failure: a killed server's socket had a lock file whose PID another process had. The lab now removes it |

With 24 workers, the 32,768 PIDs are reused every 30 s or less. All of CI has not passed three times in a row with them, so **the default is 12**.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

The linters, the mutants and the sanitizers' builds run under `SCHED_IDLE` beside the stages that start labs. The fault
campaigns are the only labs while they run, and the fuzzers run last.

A lab needs about half a core while idle and prewrites 450 MB of journal, so CI keeps the labs' journals and etcd on `/dev/shm`.
PostgreSQL's data, and everything in the fault campaigns, stays on disk. The scripts pass their arguments to pytest, so
`scripts/test.sh --basetemp /dev/shm/tests` does the same.
