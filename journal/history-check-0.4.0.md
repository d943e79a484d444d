# History checks before 0.4.0

All four checks are model-run, by models that wrote none of the code, with scripts that are not in the repository.

## The check of dfa0d31b

It aimed first at what the earlier checks had left out: Patroni, failover slots, the upgrade and the downgrade under faults, many streams on one log host, mirrors that have just joined, and torn journal writes.
It then repeated all areas on the frozen commit. **On dfa0d31b, 21 runs with 239 faults and 3.35 million acknowledged commits had no violation.** One hang was found and fixed before it.
The simulator then found [a lost commit](bug-rejected-primary-is-kept.md) that these runs had missed. Its fix, e85fa233, had [a shorter check](#runs-on-e85fa233) without a violation.
The last product commit is 6ccd7381. Its author repeated four of the campaigns on it, with 43 faults and 1.0 million commits, also without a violation.

### Method

The clients and checkers are those of the [check of 067d25bb](#the-check-of-067d25bb), with these additions:

| Subject | Check |
|---|---|
| Many streams | Each stream has its own recorded writers and readers. A fault hits the log host with the most streams, or all of their primaries at once |
| Torn writes | A preloaded library stores a subset of one write's 512-byte sectors, or garbage in one, and blocks all later writes. It tears batches and manifest records, also just after a restart. The host is then killed or loses power. In two of the four faults the standbys are stopped before and the primaries are wiped, so only the torn journals have the last commits |
| New mirrors | An owner, a mirror or all primaries are destroyed just after `--witnesses 2` or during a drain. Each witness is killed just after the other's start |
| Upgrade and downgrade | Every step of `docs/upgrades.md` but the repeated `attach`, which the lab does not need, from 0.3.0 and back, with a random fault before about a third of the restarts |
| Patroni 3.0.2 | `ttl` is 8 s. Up to three faults overlap: kills, wipes and pauses of Patroni, PostgreSQL or both, switchovers, moves, and faults of witnesses, controllers and etcd |
| Failover slots | `pg_recvlogical` follows the primary, and is paused during some faults, while catalog rows are vacuumed. The slot must survive, and deliver exactly the rows that survive, in order apart from duplicates |

The checks can fail. With an old journal and an override they reported lost commits, and abandoned and backward reads. A doctored consumer's record gave skipped, vanished and reordered changes.

### Runs on dfa0d31b

Labs ran with `--tls` and two replicas per stream, on tmpfs or on ext4 over it, at a load average of 105 to 320.

| Campaign | Database | Witnesses | Store | Faults | Acknowledged commits | Recorded reads |
|---|---|---|---|---|---|---|
| `postgres_campaign.py` | PostgreSQL 15 | 1 | None | 20 | 90,919 | 39,320 |
| Power losses and switchovers, without agents | PostgreSQL 16 | 1 | None | 13 | 532,906 | 25,291 |
| The parallel flush, with an archive and a consumer | PostgreSQL 15 | 2 | None | 8 | 556,970 | 19,853 |
| The parallel flush | PostgreSQL 18 | 1 | None | 17 | 504,749 | 24,999 |
| 8 streams on one log host | PostgreSQL 15 | 1 | None | 9 | 376,737 | 29,563 |
| New mirrors, 6 streams | PostgreSQL 15 | 2 | None | 10 | 307,097 | 19,212 |
| Torn writes, 3 streams | PostgreSQL 15 | 1 | None | 22 | 153,661 | 9,835 |
| 6 streams on one log host | `walkv` | 2 | None | 12 | 50,051 | 37,771 |
| Upgrade and downgrade, 2 streams | PostgreSQL 15 | 2 | None | 15 | 322,282 | 20,815 |
| Upgrade and downgrade | `walkv` | 1 | None | 13 | 19,061 | 10,402 |
| Patroni | PostgreSQL 15 | 2 | None | 24 | 58,702 | 26,822 |
| Patroni with a failover slot | PostgreSQL 18 | 1 | None | 19 | 68,251 | 30,742 |
| A failover slot, with agents | PostgreSQL 17 | 1 | None | 12 | 76,393 | 35,406 |
| Offloading | PostgreSQL 15 | 2 | MinIO | 11 | 64,835 | 21,308 |
| Offloading | `walkv` | 1 | Directory | 11 | 27,377 | 26,025 |
| Two backlogs at once, with power losses and the parallel flush | PostgreSQL 18 | 1 | Directory | 8 | 59,340 | 12,153 |
| The store fails during an override | PostgreSQL 15 | 1 | MinIO | 1 | 6,067 | |
| An override with both members on old disks | PostgreSQL 15 | 1 | Directory | 1 | 8,555 | |
| Evacuations and domains | PostgreSQL 15 | 2 | Directory | 6 | 28,550 | |
| Lost sites | PostgreSQL 15 | 1 | MinIO | 3 | 16,802 | |
| Evacuations | `walkv` | 1 | MinIO | 4 | 22,909 | |

- 52 journal writes were torn, 8.2 GiB of WAL were compared, and the failover slots delivered 62,086 rows.
- Commits were lost only by `--allow-data-loss`, after both members' disks were destroyed or rolled back. The evacuations gave up 1,005, and the exports had all of them.
- Both overrides with a store refused at first. When they were repeated as their errors advise, they kept every commit in the store.

Before that, 41 runs on commits from 4469226c to 5e458801 had 575 faults and 5.5 million checked commits, with up to 14 streams on one log host. Of the 9 that failed, 2 were the doctored ones,
1 showed the fault below, 1 met the first limit below, and 5 had errors in the scripts.

### Runs on e85fa233

They concentrated on restarted primaries: power losses with and without the witnesses, old disks and `--trust-disk`. In a new fault the restarted primary writes other WAL past the witnesses' end before they return.
That fault did not run on dfa0d31b, so it is not known to detect the fixed loss.

| Campaign | Database | Witnesses | Faults | Acknowledged commits | Recorded reads |
|---|---|---|---|---|---|
| The parallel flush | PostgreSQL 15 | 1 | 14 | 384,548 | 27,637 |
| The parallel flush, without agents | PostgreSQL 18 | 2 | 12 | 553,933 | 27,023 |
| The new fault, with the parallel flush and without agents | PostgreSQL 15 | 2 | 6 | 317,574 | 14,433 |
| The same | PostgreSQL 17 | 1 | 8 | 256,077 | 13,910 |
| Without the parallel flush | PostgreSQL 17 | 1 | 10 | 208,146 | 15,862 |
| An override on a primary's old disk, with a directory store | PostgreSQL 15 | 1 | 1 | 5,043 | |
| Patroni | PostgreSQL 15 | 1 | 14 | 33,102 | 17,041 |
| Power losses | `walkv` | 2 | 7 | 7,159 | 11,556 |

**One standby of PostgreSQL 18 crashed** after a promotion whose timeline began 8 bytes before the end of a 1 MiB segment. It logged an invalid `contrecord` length, and then panicked because it could not open
that segment of the new timeline, whose stream it had started at the next segment. It was started again, and ended with the primary's rows. The cause was not traced.

### Fault and limits

Under Patroni with two witnesses, a `move` makes the newer witness the owner. If that one then failed, the mirror took over, but Patroni's member kept the old address.
**No standby reconnected until the next term.** Nothing was lost, and `status` showed the stream as unprotected. 0.3.0 has the same code. 2bc9c9a5 fixed it, and the run's seed then passed.

- If a power loss tears a log host's last write and the primary's disk is lost too, `--trust-disk` can refuse, as documented. `--allow-data-loss` then lost no commit.
- After an override, a former primary with a torn WAL write does not rejoin by itself. That is now a known issue.

[Changes to existing tests](test-changes.md#release-040) has the review of the tests.

### Not covered

Real disks, NFS, Amazon S3, Patroni 4, and more than 14 streams on one log host, so no saturated one. Patroni ran without an upgrade, a store, partitions or power losses, and the failover slots without power losses.
The upgrade ran without a store, and only on PostgreSQL 15. No run aimed at an overloaded primary's longer timeout, or at the race that 09b6a63e fixes. The evacuations and the two overrides recorded writes only.

## The check of 1617cd2b

It aimed at the changes since f5d33214: the commit path and the journal's rotation, record deltas, the objects' codec, the override that keeps the store's log, a sealed owner's copy of the mirror's tail,
deferred backfills, the switchover, `evacuate` and `attach`. **On 1617cd2b no check failed.** One fault was found and fixed before it.
[The parallel flush](parallel-flush-campaign.md) has its own campaign, which also describes the power losses, the closed-loop clients and the archive's check. The other checks are those of the next section.

### Runs on 1617cd2b

Labs ran with `--tls` and two replicas per stream, on tmpfs or on ext4 over it, at a load average of 110 to 235.

| Campaign | Database | Witnesses | Store | Faults | Acknowledged commits | Recorded reads |
|---|---|---|---|---|---|---|
| Crashes and power losses, with the parallel flush, an archive and a consumer | PostgreSQL 15 | 2 | None | 25 | 1,237,214 | 34,671 |
| The same without agents and without a consumer | PostgreSQL 18 | 1 | None | 17 | 680,593 | 25,393 |
| Power losses and switchovers, without the parallel flush | PostgreSQL 17 | 1 | None | 20 | 525,304 | 24,829 |
| Power losses | `walkv` | 2 | None | 14 | 16,726 | 22,176 |
| Two backlogs at once, with power losses and the parallel flush | PostgreSQL 16 | 2 | Directory | 8 | 40,638 | 7,374 |
| Three backlogs at once, with power losses | `walkv` | 1 | Directory | 8 | 26,471 | |
| The upgrade from 0.3.0, which adds a store, and then two backlogs | PostgreSQL 15 | 1 | MinIO | 4 | 59,030 | 10,831 |
| Evacuations and domains | PostgreSQL 15 | 2 | Directory | 7 | 37,312 | |
| Lost sites | PostgreSQL 15 | 1 | MinIO | 3 | 22,600 | |
| An override with a damaged object | PostgreSQL 15 | 1 | Directory | 1 | 7,340 | |

8.0 GiB of WAL were compared, and two archives recovered to the primary's rows.

Before that, 51 runs on commits from f5d33214 to 7386958f had 370 faults and 3.7 million commits, and `postgres_campaign.py` had 32 faults with two witnesses and the parallel flush on eb07d002.
These cases ran only there:

| Commit | Cases |
|---|---|
| e14db9eb | The random offloading faults with two witnesses; an interrupted override |
| d0be4d64 | Flipped bits and misplaced sectors in the journal |
| eb07d002 | A power loss of a log host under up to 200 MiB/s, while it had the only copy of commits |
| d8aceafd | The random offloading faults with one witness; a lagging archive; an etcd restore with a backlog; the upgrade of `walkv` with a store; the loss of a witness during a failover |
| 7386958f | Store faults during an override; a backlog across timelines; old disks with two witnesses; standbys that fail during `evacuate`; a witness that is lost or moved during `attach` |

Of the 8 runs that failed, one showed the fault below, three met the first two limits below, and four had errors in the scripts.

### Fault and limits

With one damaged object in a backlog, an override **dropped all stored log**, also the intact half before that object. d53ad590 fixed that, for PostgreSQL and `walkv`.

- If the store fails for 10 s during an override, the log ends at the best replica, as documented. That gave up 3,242 stored commits in one run. `evacuate` exits with 0, and does not mention the store.
- An offline `walkv` replica that last ran 0.3.0 keeps every stream from offloading, so its slot broke at the host cap. `status` gives the reason, but does not name the node.
- A candidate that was cut off just after `evacuate` had checked it paused its stream for 10.3 s. The previous members then served.

### Changed tests

The diffs from f5d33214 to 79d3dd94 were read, not run. No limit, timeout or workload became looser, and no test file was deleted.

| Commit | Change | Judgement |
|---|---|---|
| 7386958f | After an override under Patroni, the test accepts either standby as the leader | **Looser.** Patroni's election can replace the node that the command promoted. The test was new since f5d33214 |
| 253d43aa | The compression option may select `l` as well as `z` messages | Slightly looser: that test no longer shows which codec comes first |
| 4d720fed | `FloorWaitsForAMirror` stops its load before the partition | Narrower in its load, and stricter in its assertions. It no longer checks the replica's records |
| e9c9efa7 | After a domain's loss, a simulated stream may wait for its lost replica until the machines are replaced | An exemption for the layouts that this commit adds. Such streams must commit afterwards |
| 1d2cadf2 | Two tests of exports promote without the store | An intended change: otherwise the override keeps that log |

### Not covered

Real disks, NFS, Amazon S3, Patroni, failover slots, a downgrade, more than five streams, and so the scheduler's limits and a saturated loop pool. The backlog and evacuation campaigns of `walkv` recorded writes only.

## The check of 067d25bb

It aimed at the changes since 03ad721: offloading, the journal's encoding, the standbys' codecs, `evacuate`, failure domains, the automatic rejoin and `history`.
**It found eight faults, all fixed before 067d25bb. On that commit no check failed.** One rare sequence still costs a backlog, and no commit.

### Method

Labs ran with `--tls`, PostgreSQL also with `--agents`, and with two replicas per stream. They used tmpfs unless the table says otherwise, on 32 cores at a load average of 20 to 320.
With a store, the journal had 256 MiB and the primary kept 128 MiB for standbys, so that only the store had most of a backlog of up to 1.1 GiB. A further writer added 30 MiB/s, with any density of zero bytes.

| Promise | Check |
|---|---|
| The six of `docs/guarantees.md` | The recorded clients and checkers of `postgres_campaign.py` and `promise_history.py`, in the offloading and journal runs |
| A backlog survives faults, and needed objects stay | One or both replicas are offline during 2 to 4 faults of log hosts, primaries, controllers, etcd or the store, and most often one more during the catch-up. No slot may break unless an object was damaged. The objects are gone at the end |
| No gap and no wrong byte | Standbys replay the WAL, and end with the primary's rows. The WAL that both nodes still have is compared |
| The journal's encoding | An upgrade from 0.3.0 with a backlog, then kills, bursts, flipped bits, and zeroed or misplaced sectors |
| `evacuate` | Without the flag, or while a primary or a witness survives, nothing is lost and no override is used. Otherwise each lost commit is announced, also by `--dry-run`, was on no surviving replica, and is in an export. With PostgreSQL it lies above the printed LSN. Some runs are killed and repeated |
| Failure domains | After all nodes of a domain are wiped, every stream commits without a command or a loss |
| The automatic rejoin | A node with a dropped commit stays unchanged, and `dropped-transactions` lists it or fails. 16 variants, among them recycled or damaged WAL, a prepared transaction, and a commit after the override |
| `history` | It is ordered, keeps its events, and has the current configuration and each override that lost a commit. After an etcd restore, only events since the snapshot may be missing |

### Runs on 067d25bb

| Campaign | Database | Witnesses | Store | Faults | Acknowledged commits | Recorded reads |
|---|---|---|---|---|---|---|
| Offloading, on the real disk | PostgreSQL 15 | 1 | Directory | 15 | 68,223 | 31,051 |
| Offloading | PostgreSQL 18 | 2 | MinIO | 14 | 75,408 | 29,903 |
| Offloading | `walkv` | 1 | Directory | 15 | 38,767 | 41,500 |
| Journal and upgrade | PostgreSQL 15 | 2 | None | 12 | 63,050 | 20,776 |
| Evacuations and domains | PostgreSQL 15 | 2 | Directory | 7 | 48,809 | |
| Evacuations and domains | `walkv` | 1 | MinIO | 3 | 23,487 | |
| Rejoins | PostgreSQL 15 | 1 | None | 16 variants | | |
| The 8 reproductions of the faults below | PostgreSQL 15 | 1 | Directory, MinIO or none | | 81,247 | 7,144 |

- 5.9 GiB of WAL were compared. In the journal's run the standbys decoded all three message types, and began to use LZ4 47 times.
- The evacuation campaigns gave up 5,416 commits by overrides, and the exports had all of them.
- All 18 nodes with a dropped commit kept their data. Of 7 without one, 6 rejoined by themselves.
- A store that hung showed in `status` after 8.2 s.

Before that, 53 runs on commits from 19265b2d to cb480081 had 241 faults and 1.3 million commits. Five were on the real disk. They also covered a deleted and re-created stream across an etcd restore,
an archive that lags into the store, a replica's old disk, and a store outage that fills the journal. Of the 22 that failed, 13 showed the faults below or the remaining sequence,
4 met limits that are documented, and 5 had errors in the scripts.

### Faults

| Trigger | Effect | Fix |
|---|---|---|
| A PostgreSQL primary continues on an old disk, while its standbys lag into the store | **Wrong bytes.** Its recovery wrote other WAL below the new term's start, and the standbys got the abandoned branch from the old term's object. They stopped at a checksum error | 719f43c6 |
| The primary and its witness return on old disks | The stream resumed without an override, and **deleted the objects** with most of 3,546 lost commits, although etcd recorded them | 719f43c6 |
| A site is destroyed with a backlog, and evacuated | `status` advised `journal export` and then `discard-orphaned`. **The export succeeded without the orphaned objects** | 1c50d3b1 |
| A directory store that is a mount point is unmounted during a put | The put succeeded below the mount point, so the object was lost and the slot broke | 1c50d3b1 |
| An override below the offload floor | The new term offloaded nothing, and commits stopped at the host cap | 1c50d3b1 |
| `registry recover --ignore`, and later in that term the log host is destroyed | The successor ignored the recorded slots, so offline replicas had to resync | cb480081 |
| An override continues on a primary's old disk, and a standby with later commits reconnects | It overwrote those commits' WAL, and `dropped-transactions` called its list complete. The command now fails; the WAL is still overwritten | ef366eee |
| The store hangs while every replica reads from it | `status` showed the stream as protected for 23 s | 6cf921a1 |

The first fault was hidden behind a passing comparison of rows. Its only sign was a standby's message that its stored WAL differed from the witness's.

What remains:

- After `registry recover --ignore`, the log hosts of two successive terms were destroyed 3 s apart, and the offline replicas lost their backlog. That seed failed on cb480081, and was not repeated.
- A stream counts as protected until a lost object is read: 15.7 s in one run.
- `evacuate --dry-run` prints `loss=none` while the store that the replicas need is down. The real run fails, and loses nothing.
- A site's loss gives up the log that only the store has, 394 MiB in one run. It can be exported.

The checks can fail. Besides the faults above, they refused a raised LSN in a dry run's output, a deleted node with dropped commits, and an invented acknowledgement.
The repository's 18 tests with doctored histories pass.

### Changed tests

The diffs from 03ad721 to 067d25bb were read, not run. No limit or timeout of a test that existed at 03ad721 became looser. Four tests that the earlier check had named are strict again, by f339ecbf.

| Commit | Change | Judgement |
|---|---|---|
| dc89c0ba | `test_postgres_starting_sender.py` expects no report of an idle replication client | An intended change. A client that receives data must still be reported |
| 790ae745 | `LimitsTheCompressionInOneIteration` is deleted | Its limit is gone. A test of the change of codec replaces it |
| e17ed1de | `IgnoresPayloadsThatImitateBatches` appends 3,900 bytes instead of 1,000 | As strict: the imitation must stay uncompressed |
| 1c59d620 | Tests of `rejoin` first wait until the other standby is connected | Narrower: they no longer meet a rejoin before that by chance |
| 0931f6c2 | A test of a diverged primary commits 24,000 rows instead of 100 | The same assertions. A timeline that ends before the status arrives is no longer met |
| 2cbe1f03 | The campaign does not compare an old primary's last 1 MiB of WAL | Looser only with `--parallel-flush` |
| b3153713 | The simulator destroys a domain only if each of its streams has database nodes in three | Narrower, in a mode that is new since 03ad721 |
| d0e4d524 | The simulated store no longer damages a download of an intact object, and the mutant `offload_marker_before_loss` is deleted | Narrower, in a mode that is new since 03ad721 |

### Not covered

`--parallel-flush`, power loss, NFS, Amazon S3, backlogs of several streams at once, the limit of 64 runs, an emptied etcd with a backlog, the upgrade with a store, Patroni, logical slots,
PostgreSQL 16 and 17, and more than four streams. The evacuation campaigns recorded writes only, and their commands reach every running node, so no site was cut off from the operator alone.

## The earlier check

It aimed at the changes since 9f9dde7: wait groups,
fewer term confirmations, the TLS record layer, the WAL client, the loop pool, compression, and the controller's detection and readiness.
**No loss and no wrong answer was found. One promise about `status` has become weaker.**

### Method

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

### Results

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

### Changed tests

These diffs were read, not run: 6b7fce5, 7b0f8e1, a3cda2f, 58144ef, 8e961fa, 308bb59, facce3a and 37661bb. Other changes in them are as strict, or concern deleted behavior.

| Commit | Change | Judgement |
|---|---|---|
| a3cda2f | `PromotionKeepsCommitsThatOnlyTheWitnessHolds` allows the failure timeout more than 800 ms | Looser. It follows an intended change: `promote` now waits for a primary that may be late |
| 58144ef | `EscalationTest::stop_primary` gives a refusal and a disconnected witness instead of a timeout | Narrower: these tests no longer have a silent primary |
| 7b0f8e1 | `test_term_history.py` starts 500 bytes below the limit | Narrower: no test there revives a record that an older release left at the limit |
| 7b0f8e1 | `test_cluster_id_assignment.py` is deleted | Its feature level is gone. It also checked that a log host which was down during `registry recover` can return |
| 6b7fce5 | `run_exchange` in `test_postgres_primary_reads.py` ignores an error | Slightly looser: the sealed half also passes if the exchange fails. The first half still needs a working one |
| 37661bb | The slot test waits until a check has seen the slot | The same assertions. A failover before that check is untested |

### Not covered

Real disks and power loss, faults of etcd with PostgreSQL, retention caps, archives, logical slots, two-phase commits on a healthy primary, Patroni, upgrades, overrides, the agents' HTTP answers,
and PostgreSQL 16 and 17. With at most two streams, the scheduler's limits were never reached.
