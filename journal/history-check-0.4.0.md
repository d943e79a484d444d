# History check before 0.4.0

Model-run, by a model that wrote none of the code, with scripts that are not in the repository. It aimed at the changes since 9f9dde7: wait groups,
fewer term confirmations, the TLS record layer, the WAL client, the loop pool, compression, and the controller's detection and readiness.
**No loss and no wrong answer was found. One promise about `status` has become weaker.**

## Method

Labs ran with `--tls --agents` and two standbys, on tmpfs, on 32 cores whose load average was 120 to 420. Each node, whatever its role, had 12 writers (3 in a second stream),
a reader and a writer of large values. They used eight forms of a transfer with foreign keys, in bursts and with random cancels, and without TLS of their own.
The record holds each request's times and outcome.

| Promise | Check |
|---|---|
| 1 and 2 | Every acknowledged transfer is on the last primary, and none that failed. Balances equal the transfers, and all nodes have the same rows |
| 3 and 5 | A node's version sum never falls, and every row that was read survives. After each episode, each standby's last four WAL segments equal the primary's |
| 4 | All log hosts and controllers are stopped while 64 commits wait, whose backends are then canceled, terminated or stopped. Nothing is acknowledged or visible, even with `confirm_reads = off`. Afterwards the others finish beside the stopped backends, or the primary is wiped |
| 6 | A primary's read has the last acknowledged transfer. Sessions that were opened on a primary before its partition or freeze ask for a row that only its successor has: 9 statements in up to 27 protocol sequences, sampled, in three runs with `deferral_window = 1h` |
| Repair | After each episode the stream commits and is protected, and every node answers |

| Commit | Database | Witnesses | Episodes | Acknowledged commits | Reads | Requests to a deposed primary |
|---|---|---|---|---|---|---|
| 7ca1acd | PostgreSQL 15 | 1 | 17 | 119,630 | 32,843 | 108 |
| 7ca1acd | PostgreSQL 15 | 2 | 19 | 122,818 | 15,635 | 108 |
| c15416b | PostgreSQL 15 | 1 | 18 | 157,028 | 46,688 | 600 |
| c15416b | PostgreSQL 18 | 2 | 24 | 173,359 | 51,611 | 360 |
| The sources of ba72ed0 | PostgreSQL 15 | 1 | 26 | 189,921 | 61,638 | 240 |
| 560e8b9 | PostgreSQL 15 | 2 | 13 | 102,111 | 23,581 | 240 |
| c15416b | `walkv`, with its own checker | 2 | 13 | 113,364 | 57,780 | |

The PostgreSQL runs had 163 faults: 45 of primaries, 33 of log hosts, 23 of standbys and 14 of controllers (kill, wipe, freeze, partition),
22 switchovers, 15 outages of all log hosts, and 11 tests of readiness. `walkv` had 46 faults and commands.

## Results

- No check of the history failed. 20 GB of WAL were compared, with repetitions. Compression was active from c15416b on: in one sample a standby got 4.8 MB for 61 MB of this
  very compressible WAL. In the run that was inspected, lanes and forwarders had run on up to three threads each.
- Of 960 waiting commits, 123 were canceled, 113 terminated and 114 stopped. In the 9 outages that kept the primary, all others finished within the check's 15 s.
- A deposed primary's only data reply was the documented `INSERT 0 1` in a transaction that was already open.
- A successor committed 1.0 to 2.9 s after a partition or freeze. The slowest complete repair took 18.6 s, at a load average of 240. Three of the 22 switchovers failed, each
  to a standby that was frozen or cut off.
- **A standby whose postmaster alone is stopped stays promotable until the next full check.** With both standbys in that state, the stream showed as protected for over 70 s and for 102 s, against
  7.3 s on c15416b. In a third trial it was unprotected in one sample after 42 s and had no reason in the next; the cause is unknown. With one such standby, a failover took the other in 1.0 and 3.6 s.
  Frozen or partitioned standbys, stopped replay and stopped controllers showed within 6.8 s.

The checker can fail: it refused each of 11 doctored records, and with `confirm_reads = off` it found 98 stale answers in 120 requests.
Its first version also reported 29 failed writes as committed, because it took a terminated session's FATAL *after* ReadyForQuery for the transaction's error.
The replies of 25 show that. Those of the first 4, from the same step, were not recorded. The corrected checker reported none.

## Changed tests

These diffs were read, not run: 6b7fce5, 7b0f8e1, a3cda2f, 58144ef, 8e961fa, 308bb59, facce3a and 37661bb. Other changes in them are as strict, or concern deleted behavior.

| Commit | Change | Judgement |
|---|---|---|
| a3cda2f | `PromotionKeepsCommitsThatOnlyTheWitnessHolds` allows the failure timeout more than 800 ms | Looser. It follows an intended change: `promote` now waits for a primary that may be late |
| 58144ef | `EscalationTest::stop_primary` gives a refusal and a disconnected witness instead of a timeout | Narrower: these tests no longer have a silent primary |
| 7b0f8e1 | `test_term_history.py` starts 500 bytes below the limit | Narrower: no test there revives a record that an older release left at the limit |
| 7b0f8e1 | `test_cluster_id_assignment.py` is deleted | Its feature level is gone. It also checked that a log host which was down during `registry recover` can return |
| 6b7fce5 | `run_exchange` in `test_postgres_primary_reads.py` ignores an error | Slightly looser: the sealed half also passes if the exchange fails. The first half still needs a working one |
| 37661bb | The slot test waits until a check has seen the slot | The same assertions. A failover before that check is untested |

## Not covered

Real disks and power loss, faults of etcd with PostgreSQL, retention caps, archives, logical slots, two-phase commits on a healthy primary, Patroni, upgrades, overrides, the agents' HTTP answers,
and PostgreSQL 16 and 17. With at most two streams, the scheduler's limits were never reached.
