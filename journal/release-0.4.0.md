# The checks of release 0.4.0

Most checks ran on dfa0d31b. e85fa233 then changed [one condition](bug-rejected-primary-is-kept.md). After all of these checks, `promote` was changed to
[repeat a demotion](bug-controller-races-with-a-demotion.md#a-demotion-that-timed-out-was-not-repeated). Every check was model-run, on one
machine with 32 vCPUs that also ran CI, at a load of 90 to 480. CI and the [history check](history-check-0.4.0.md) are not part of this entry.

## On e85fa233

143 of the 146 regression scripts passed; the others are the first three failures below. The README's commands from a fresh clone and the packaged upgrade passed too.

The simulator ran seeds 1 to 10,000 in each of seven modes, and a part of them with `--short-history`. 100,000 seeds in each of nine modes cost about 50 CPU-hours, which
the machine did not have beside the other checks. Three seeds ended with `no_progress`:

| Mode | Seeds that failed |
|---|---|
| The default, `--two-witnesses`, `--object-store`, `--postgres`, `--postgres --parallel-flush` | None |
| `--postgres --object-store` | 4219 and 7901: the override is refused because the store has more log than the running members. The simulated operator does not stop them, as the error asks |
| `--reuse-hosts` | 9382: both candidates need log that no node retains. Not traced |

## On dfa0d31b

| Check | Result |
|---|---|
| The 146 regression scripts of earlier releases' bugs, once | 140 passed; see the failures below. None lost a commit or gave a wrong answer |
| The seven scenarios of [slow work](slow-is-not-failed.md), three times | All passed three times. The distant regions needed a fourth run |
| The README from a fresh clone: both demos, and the failover by hand | Passed |
| The package, by `dpkg -i` on seven machines made from namespaces: the PostgreSQL guide, a switchover, a failover, `stream delete`, and a purge on one machine | Passed, with every acknowledged row |
| The same from the package of 0.3.0, upgraded under a light load with only the steps of `docs/upgrades.md` | Passed, and `status --check` with it |
| The S3 tests against SeaweedFS | 5 passed. The sixth needs MinIO |
| The PostgreSQL tests on 16.14, 17.10 and 18.6 | A part; see below |

### Failures

| Script | Cause | Afterwards |
|---|---|---|
| A tenant or a revoked certificate raises etcd's alarm (two scripts) | etcd checks no permission, as with 0.3.0 | Open; see `docs/security.md` |
| A nested transaction in etcd | The script expects a TLS alert for a refused certificate, but `curl` reported `ENOTCONN`. It did so in all three runs on 0.4.0, and in both with the package of 0.3.0 | A copy that accepts that error passed: 6 of 6 requests were refused |
| A failover during a large `access grant` | The precondition of 500 users in 60 s was missed, twice | A copy with 180 s passed: the users took 59 s, and the promotion 1.4 s. The script itself passed on 4469226c |
| Distant regions | `status` timed out on etcd during the set-up, at a load of 440 | Passed three times |
| A subscriber confirms an unconfirmed commit | The precondition was missed: no commit waited within 5 s, at a load of 200. The cause is not known | Passed three times |

The PostgreSQL demo's last step reached 85,000 of 160,000 commits/s at a load of over 300, and printed its infinite p99 as a number of 300 digits.

### Other versions of PostgreSQL

One version has 916 tests and takes about 14,000 s of one lab, so the three did not fit. The tests that had not run on 8e28d27a were divided among the versions.

| Version | On 8e28d27a | On dfa0d31b |
|---|---|---|
| 16.14 | 101 passed | 119 passed |
| 17.10 | 178 passed | 130 passed |
| 18.6 | 428 passed, 1 failed | 117 passed |

So 794 of the 916 passed on at least one of these versions, and none failed on dfa0d31b. The others are expected failures, were skipped for their version, or were not reached.

## What the first round found

The scripts had not run since 0.3.0. On 4469226c, 140 of 146 passed. Three failures are in the table above, and these are the others:

- **A log host aborted when its descriptor limit was lowered**, which 0.3.0 survived. `ppoll` refuses more descriptors than `RLIMIT_NOFILE`. The loop pool now lets
  each loop look for its input every millisecond. Test: `ConnectionDeliversBytesWhileTheDescriptorLimitIsZero`.
- **An overloaded primary was deposed** in 3 of 5 runs. [Its WAL sender](slow-is-not-failed.md#an-overloaded-postmaster) had waited for a CPU. Test:
  `test_overloaded_primary_keeps_its_term_while_its_wal_sender_waits`.
- The manual's section on renewal no longer said when etcd needs a restart.

The failure on PostgreSQL 18 was in the test. If the recovery after a backend's crash fails, the postmaster of 17.10 and 18.6 stays, also without the module. The test
now checks the exit status of a second start. That is slightly narrower on 15 and 16.

## Stored data and interfaces

The fixtures of 0.4.0 predated record deltas, and were written again. A third one has objects, the offload record, orphaned log, stored events and a stream record
with the parallel flush. Its test fails if one object is removed. The documented formats have not changed since.

Every flag of 0.3.0's `walwitness`, `walkv` and `walwitness-bench` still exists. So does every metric and every field of `status --json` that a healthy PostgreSQL lab shows.

## Not run

- On e85fa233, the tests on PostgreSQL 16 and 17, SeaweedFS, and the simulator with `--failure-domains`.
- Most pairs of a test and PostgreSQL 16, 17 or 18, as counted above.
- The three scripts for running beside 0.1.0, which is no longer supported, and the scripts' controls and random campaigns.
- The units under systemd: a substitute for `systemctl` ran their commands. Nor did `apt-get` resolve the package's dependencies, which were installed already.
- The demos on a machine without the build's packages, and anything on Arm or against Amazon S3.
