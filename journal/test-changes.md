# Changes to existing tests

A changed test can hide a regression. Each change below was model-reviewed by a model that had not written it. The first
column gives the commit that was reviewed, or the pass of the [design review](design-review.md#what-was-read).

The reviews of f396e49 and e54291c cover every change to an existing test, check or fault from 0.1.0 to there, with
those for the journal's lanes. They read the diffs and ran nothing. Added assertions and renames are not listed, and
`tools/checker` did not change. The review of e345f0e read every change to `tests/` since 676e3fe.
That of e72df29 read the changed unit tests, integration tests and native oracles since e54291c, and ran nothing.

## The simulator

| Review | Change | Judgement |
|---|---|---|
| 853c8e0 | No new damage while a deletion is pending | Correct. Seed 783424 had rolled back both copies |
| 853c8e0 | At most 500 triggered faults | As strict in practice: 3 of 3,000 seeds reach it |
| 853c8e0 | The oracle's handling of tombstones | Stricter |
| 853c8e0 | A running creation is killed before a deletion | Needed, but it hid that a retried creation undid a deletion |
| 853c8e0 | The operator alternates its two `promote` commands | As strict |
| 853c8e0 | Clients back off for up to 20 s | No safety check changed. The doubling acted in 17 of 3,000 seeds and cost 0.5% of the commits; without it, 2 seeds failed. **Weaker for liveness:** a stall that ends only when the clients pause now passes. Requiring `commit_lsn` to advance under load would close that |
| a7b0e3e | The simulator's clients never back off | Stricter: a write must also commit under the full load |
| Pass 4 | The simulator's progress check | Stricter. The same acknowledgement is due within the same 120 s. The load, which clients could drop at any time, now stops only after a new write has committed under it |
| Pass 4 | The slot oracle keeps its slots across edits | Stricter |
| Pass 6 | The simulator cancels drains again after the longest registry delay | As strict. Since b72e7c5, no oracle or deadline of the simulator changed |
| 676e3fe | 0dd2ac7, `FaultInjector::heal` | As strict, by reading. It repeats the deletion of drain keys, writes nothing if there is none, and moves no deadline |
| f396e49 | The simulator's rollback of etcd, a new fault | **Weakened.** After one failing seed it was skipped until every stream had committed in its term, which excludes more than the documented manual repair. A condition that matches [the guarantees](../docs/guarantees.md) was being written. A rollback during a pending term stays outside the simulator |
| f396e49 | The simulator's `capacity_exceeded` | Allows 8 KiB more. Looser by the two mark files, which are documented as outside the capacity |
| f396e49 | `check_mutations.py` | The same seeds. A crash of the simulator is now an error, and CI runs it |
| e72df29 | 1a4a25a, the oracles with two witnesses | As strict with one witness. With two, durability and acknowledgement need any listed witness, as promised, and a drop, an uncounted witness and a mirror's reader have new checks |
| e72df29 | 577ed9d, the progress check | Stricter: a write must be acknowledged under the full load, which no longer stops after 30 s |
| e72df29 | Damage and rollbacks with two witnesses | **Narrower,** as the guarantees are. The next damage waits until the damaged witness is dropped or acknowledges again, and a rollback waits for a majority's mark of the last add or removal |
| 7c0ee50 | 4734b91, a rolled-back record that lacks a witness | As strict. The exception needs a rollback, the join's own claim and a witness that never began to leave, so it covers no real drop |
| 7c0ee50 | 4734b91, no drain while a stream is rolled back | **Narrower,** and the runbook prescribed that order. The guarantees now name the limit, and the runbook drains a running host after the recovery |
| 49a336d | 4734b91, the oracle, again | The oracle was wrong. The check of a witness that a restored record lacks is only postponed to the recovery, whose higher `claimed_term` ends the exception. An edit of an earlier term gets no check of its drop, but the later term's activation has already been checked for lost commits |
| 49a336d | 4734b91 and 713437e, no drain and no cancellation during a rollback | The simulator was wrong: in seed 1119909 every node that knew the lost terms was down, and the operator moved the votes. No poll can tell that from the documented drain of a lost host. But the exclusion was **wider than the guarantee's.** Since 49a336d every change is made once a host has reported the rollback, and before that if the hosts with the lost marks keep a majority under every subset of the changes so far. Seeds 1 to 1,500 made 167 such changes and omitted 4 |

## The promise check

[promise-check.md](promise-check.md#runs-that-failed) has the first versions of three faults that were weakened, and
then made strict again.

| Review | Change | Judgement |
|---|---|---|
| 175d4e4 | A primary with a full disk | **Weaker**: it no longer required a failover. That matched the runbook |
| 676e3fe | 8064ee0, a primary with a full disk | Stricter. Recovery by freeing space moved to `fill_database_disks` |
| 175d4e4 | The lag past the cap | **Weaker.** A cap that is lowered within a term is no longer checked, and nothing asserts that a new term adds at most `max_uncommitted_bytes` |
| 676e3fe | 8064ee0, the lag past the cap | Stricter: no exception for a new term, and the cap is lowered within a term |
| 175d4e4 | Commits while the replicas are away | **Weaker.** A complete stall above 3/4 of the cap passes, although commits should only slow down there |
| Pass 6 | Commits while the replicas are away: 20 commits, or an active replica with less headroom than one record | As strict as the promises, which let commits wait at the cap. The first version required more than they do. With no substitute every slot is protected, so any replica's cap counts. A stall on the primary's full log, which the promises permit, fails the check. It trusts the reported headroom, and does not check the rate below 3/4 of the cap |
| 676e3fe | 8064ee0, commits while the replicas are away | Stricter. At a cap of 2 MiB the slack exceeds a quarter of the cap, so only the 16 MiB case detects a stall at 3/4 |
| 175d4e4 | The first fault is repaired first | As strict. It adds a wait for commits, and removes only an accidental double failure |
| e345f0e | 16574ca, five new faults | Stricter. The full-disk faults moved unchanged, and only a new fault suspends the writers |
| f396e49 | `test_promises.py` | The default run draws the same six faults from the same seed. CI now also injects every fault once, divided among labs |
| e72df29 | a34d7bd, `test_workload_checker.py` was deleted with its checker | As strict. Each of its seven cases is a kind of violation in `promise_history.py`, which `test_promises.py` makes fail. The workload gains the checks of commit order and unknown rows. Neither version counts rows in a read |
| e72df29 | 773b9b9, a commit without any listed witness | The same condition for one witness, except for a commit that spans an edit of the record. **It could not fire with two,** because no fault stopped both. 7919262 adds such a fault, which also changes the faults that the default seed draws |

### The timeout of `stall_at_cap`

| Review | Change | Judgement |
|---|---|---|
| e345f0e | 8482455, a timeout for each MiB | **Weaker.** The assertions stayed, but a stream had 90 s for each MiB instead of 90 s for the whole cap, so a much slower throttle could pass |

`wait_for_stall` has its single timeout again, and writes records of up to 1 MB until 2 MiB of the cap remain.
The case with a cap of 2 MiB is thus the original one, and the case with 16 MiB needs no more from the
recording clients than that one. Seed 21202 passed both cases in one run, on a lightly loaded machine. A build whose
throttle grants 32 KiB/s failed with `stall_below_cap`, after 34 s. It also failed with 8482455, after 87 s,
presumably when a client drew a rare large record, so that build does not separate the two versions.

`wait_for_stall` of bb0a1b9 is **as strict** as before 8482455, by reading: the same three assertions, and the same 90 s
for the whole cap. The case with 2 MiB writes no added record. With 16 MiB, the throttle's range from 12 to 14 MiB now
gets mostly large records, so small records alone exercise only the last 2 MiB. Both cases passed with TLS, at a load
average of up to 115.

## Journal and retention

| Review | Change | Judgement |
|---|---|---|
| 676e3fe | 9c316fd, `PreparedRemovalLastsUntilTheNextConfiguration` | Keeps every assertion, and adds the refusal. **Narrower:** it had been the test of a removal without a substitute, and no witness or controller unit test failed when a broken slot needed one too. `BrokenSlotIsRemovedWithoutASubstitute` now does |
| f396e49 | The benchmark accepts the broken slot of an offline replica | **Weakened.** The catch-up test passed with a wrongly broken slot, and a failed catch-up had an end time. Repaired: every test asserts `broken_slots` |
| f396e49 | `HostCapBreaksTheLargestStreamAndKeepsSpaceFree` | **Weakened.** One burst became ten steps with pauses. The test is restored. The product now reacts to growth at once |
| f396e49 | `TornWriteTest` | **Weakened.** It cuts only version 1 batches at every sector. Version 2 has the random power losses of the model test. `LaneTest` cuts two lanes' writes at every sector |
| f396e49 | `PerformsNoWriteWhileIdle` | 8 MiB of disk instead of 6. Looser by the segments that a journal now allocates at its start. It still allows no write |
| f396e49 | `IoBudgetTest` | Rewritten for the latency objective. The minimum ratio is now asserted only for a stream without a current replica |
| f396e49 | The lagging log cache, per-stream flushes, several writes in flight | Deleted with their features. The new test of retained log is stricter: it allows no compaction |
| f396e49 | The report of a stalled write | Polled each second, with a 1 s timeout instead of none. As strict, and it now has a second lane that progresses |
| f396e49 | `CompactionKeepsDamagedBytesUnreadable` | Writes more, only to start a compaction |
| e54291c | `ConcurrentResyncsLeaveOneReplicaActive` | Both replicas may answer `LOADING`, if the first has its snapshot and an active slot. Looser for reads, which are not promised. The first version did not assert the slot, and `90f6222` does |
| e72df29 | 78e9ffc, `AcknowledgesWithoutWaitingForAnotherLane` | Deleted with its feature. Its successors assert the opposite order, and that no acknowledged batch is lost in 20 power losses |
| e72df29 | 78e9ffc, `KeepsBatchesBehindTheHoleOfAnotherLane` | **Weakened** in the draft: recovery kept that case for version 2 with no test. `KeepsABatchOfVersion2BehindATornOne` now covers it. Damage to a version 2 batch that only its lane's successor proved durable now counts as a torn write |
| e72df29 | 78e9ffc, a group cut at every sector | As strict: the same cuts, exact positions, and a write after each recovery. It expects a prefix, as the new order requires |
| e72df29 | 78e9ffc, the report of a stalled write | The same assertions. The second log appends without waiting, because it can no longer pass the first. `fairness_test.cc` did not change |
| e72df29 | 78e9ffc, `DelaysForwardingOnlyUntilIntervalOrSizeIsReached` | As strict: its 400,000 bytes doubled with `forward_bytes` |
| e72df29 | 4b134b6, the export of a lost end | As strict. Both outcomes are failures, and the new one must name the exact end |
| e72df29 | 718d34e, `SkipsAndAcknowledgesOnceGapIsBackfilled` | Follows the new behavior. The old expectation remains for a mirror that is the only witness |
| e72df29 | ad9b7ce, a crash after a skip | 200 moments instead of 40, with a concurrent edit. They count from the request instead of its answer, so the last ones are one round trip earlier |
| e72df29 | 7c475db, `EmptyReplicaResyncsFromOtherReplicaUnderLoad` | Allows 2,000 bytes from the primary instead of none. That is less than one record, so a snapshot from it still fails the test |
| e72df29 | 8067b48, the io_uring cases | Deleted with their back end. Every epoll case remains, and none can be skipped for its back end |

## Controller and registry

| Review | Change | Judgement |
|---|---|---|
| 853c8e0 | Failover bound of 5.5 s instead of 3.5 s, for a primary that reaches no log host | A relaxed limit, equal to a deliberate 2 s increase of the product's timeout. The missed target is documented |
| a7b0e3e | The rollback test copies all etcd members at one moment | The same assertions. Copies from different moments are now untested, and the runbook warns of them |
| Pass 4 | The rollback test copies all etcd members at one moment | As strict for the promise, with the same assertions. Copies from different moments are no longer tested, and the runbook warns of them |
| f396e49 | `record_verifier_test.cc` was deleted | **Weakened.** Its class remains, and a request during a read was untested. Restored, in `registry_verifier_test.cc` |
| f396e49 | `test_registry_recovery.py` | **Weakened.** Nodes now register again without a restart, so nothing asserted the message "has no node record". `RecoveryNamesAMemberThatHasNoNodeRecord` now does. The checks of the recovered state are unchanged |
| f396e49 | `test_registry_rollback.py`, and the tests of the rollback guard | Marks replace the evidence inside etcd. Stricter for copied files. Four labs instead of six, and none in which only a controller keeps running |
| f396e49 | `HoldsTenThousandStreams` | Allows one readiness check per replica. Any other request still fails it |
| e54291c | `test_abandoned_attempt_promotes_nothing` | `--trust-disk` skips the readiness check. The assertions are unchanged |
| e54291c | `test_upgrade_revives_a_stream_at_the_previous_releases_limit` | The limit may be reported by a controller instead of the command. Looser only in the set-up on 0.1.0, which must still report the limit |
| e72df29 | 7295ed7, tests that needed a move's new term | As strict. They pass `--new-term`, or assert the new host and an unchanged term |
| e72df29 | b433e4d, `FindsAGapAboveTheMostAdvancedSlot` | Follows the new behavior: one gap is tolerated, and a second skip is still found within 2 s |
| e72df29 | 2955dcd, `TermContinuesIfStalledDiskRecoversBeforeItsReplacement` | Waits 10 s instead of 4 s for the disk. Correct: the old set-up still had a blocked write, which now moves the stream. The assertion is unchanged |
| 7c0ee50 | 65c6dda, `WaitsLongerForAPrimaryThatReachesAnotherZone` is split | The same limits, but **narrower:** neither test has a lasting partition after a short one |
| 49a336d | 65c6dda, again | The test was wrong: it required a promotion, but a move to a host of another zone is a valid repair, and faster. With first partitions of 1.0 to 3.8 s, 27 of 29 cases moved, and the longest pause was 5.16 s. `RepeatedPartitionTest` restores the sequence, and applies the same 5.5 s to the pause of the commits |
| 49a336d | a7b35d2, `DelayedEditKeepsTheOnlyReplicaOfARolledBackRecord` | **It passed without the fix,** because the witness refused the removal before the substitute was usable. It now waits for that, and fails without the fix |

## Limits, TLS and status

| Review | Change | Judgement |
|---|---|---|
| 676e3fe | fae405e, the two cases of `tls_test.cc` | As strict, by reading. Only the set-up changed, because the loader now refuses those files. The peer must still reject the handshake for the same reason |
| f396e49 | `test_bad_input.py` | The limit is 8 connections instead of 32. As strict: an exact value, with the same flood |
| f396e49 | `test_monitoring.py`, `test_postgres_attach.py` | A stream without replicas, or with sessions that lack the module, is unprotected. The old expectations were wrong |

## PostgreSQL

| Review | Change | Judgement |
|---|---|---|
| a7b0e3e | The writers of the campaign and of `PostgresWorkload` include sessions with `confirm_reads = off` | **Weaker.** Their commits satisfied every wait for progress. Since `4c46e8b` only default sessions count |
| a7b0e3e | The campaign's repair check was unchanged | **Too weak** for the new refusals: it used administrative sessions and exempt statements. Since `4c46e8b` every node must answer a default session |
| a7b0e3e | `test_postgres_module.py` turns `confirm_reads` off | As strict: the commit's protection is tested without a second guard before it |
| Pass 4 | PostgreSQL workloads and module tests turn `confirm_reads` off | As strict. Those sessions behave as before, and the workloads have further ones with it on |
| a7b0e3e | `test_campaign_fails_when_commits_do_not_wait` overrides the module after the partition | Stricter: the same five violations, and `stale_read` |
| Pass 4 | The campaign's self-check overrides the module after the partition | As strict. It requires the same violations, and `stale_read` |
| a7b0e3e | The clean restart's test starts a new term | Stricter: it first expects the refusal |
| Pass 4 | Tests that restart a primary start a new term; a standby without a witness is refused | As strict. The old expectations were the defects |
| a7b0e3e | The cut record's test starts a new term | **Narrower.** A backend's crash still overwrites a cut record within one term. `crash_backend_in_record` now covers that |
| 676e3fe | Since f910f1f, the session of `cut_record` turns `confirm_reads` off | As strict: the session only produces the record, its commit still waits, and the fault still requires that only the record's start was sent |
| a7b0e3e | The idle standby's test keeps its primary running | Follows the new behavior: a restarted standby needs a primary. `restart_standbys_while_primary_is_down` covers the removed case |
| Pass 4 | The idle standby at a segment boundary keeps its primary | **Weaker**: the primary's periodic record could move the end off the boundary within the timeout. The test now suspends the background writer |
| 175d4e4 | `test_idle_standby_at_a_segment_boundary_answers` | As strict in practice. It pauses the background writer where it first killed the primary, but does not assert that the log stays at the boundary. That assertion, added temporarily, held in 3 of 3 runs |
| e345f0e | 8866562, deferrable writes | Stricter. It adds two clients and three checks, and the old writers draw the same random numbers |
| e345f0e | 13b6359, e00f632 and e345f0e | Each adds a test to `test_postgres_attach.py`, and changes none |
| f396e49 | `test_postgres_asynchronous_primary.py`, `test_fixtures.py` | `--trust-disk`, and more log hosts. They pass a new precondition. The assertions are unchanged |
| f396e49 | The archive's skipped timeline | Loses the log host instead of refusing its login, and needs `--allow-data-loss`. The same assertion, but no longer after an automatic failover |
| f396e49 | `postgres_stream.py` | Replicas have real addresses, which the check of a slot's owner needs. No assertion changed |
| f396e49 | A standby that was promoted by hand | The old case remains as `frozen` |
| f396e49 | Patroni | Two tests now use TLS |
| e54291c | `test_promotion_stays_refused_until_the_witness_has_caught_up` | The reason also names the stopped standby. As strict: the pattern admits no other reason before the refusal |
| e54291c | `test_detach_refuses_promotions_before_it_changes_the_primary` | The lock's holder uses a controller's `application_name`. The assertions are unchanged |
| e72df29 | 9684afc, the archive's refused files | Stricter. A refused file must never count as archived, where the old tests required that it be skipped. `wait_until_complete` writes one segment instead of up to 20 |
| e72df29 | 9684afc, `test_promotion_skips_the_timeline_that_only_the_archive_knows` | **Narrower:** it now sets `walwitness.restore_command`. The case without it, after the loss of the primary and the witness, has no test |
| e72df29 | 6e081e5, the retention slot | Stricter. The slot must first stop at the checkpoint's redo position, and every old assertion follows |
| e72df29 | 61e8e4a, the status queries | Stricter: lists of roles, databases and tablespaces moved from the exempt queries to the held ones |
| e72df29 | 5e8046a, `test_copied_slot_follows_a_failover` | Also copies `pg_logical/snapshots`, as the documented recipe now does. The assertions are unchanged |
| e72df29 | 773b9b9, the campaign waits for a new log host instead of a new term | As strict: the old host must be replaced, and commits and reads must resume |

## Release 0.4.0

| Review | Change | Judgement |
|---|---|---|
| 79d3dd94 | 7386958f, the Patroni evacuation | **Weaker.** It accepts either standby, because Patroni's election can replace the command's choice |
| 79d3dd94 | 4d720fed, `FloorWaitsForAMirror` | It asserts more of the floor, but stops its load earlier and no longer checks the replica's records |
| 79d3dd94 | 253d43aa, the compression option | It accepts either codec |
| 79d3dd94 | e9c9efa7, the loss of a domain | It has an exemption for its new layouts |

The review of dfa0d31b read every change to an existing test since 79d3dd94, and ran none of them. The four changes above have been replaced by the first four below.

| Commit | Change | Judgement |
|---|---|---|
| f41ed9fd | The Patroni evacuation | Stricter than before 7386958f: the printed node must be the primary and the leader when the command returns. A new test forces the election of the other standby |
| 2313b3c6 | `FloorWaitsForAMirror` | Stricter than before 4d720fed. It runs under load and checks the replica's records again, and keeps the added assertions. The mirror has a larger journal, so that it stays listed |
| 2313b3c6 | The compression option | Stricter than before 253d43aa: each of the two codecs must come first for its own WAL |
| fb05f4b6 | The loss of a domain | The exemption now also needs the owner's report that a lost replica is past 3/4 of its cap, which is the documented wait. Layouts that were tested before e9c9efa7 have none |
| 3520fe86 | Two tests wait until the mirror is unthrottled before they kill a witness | The same assertions. **Narrower:** they no longer meet a mirror that is counted but has no active slot yet. A new unit test covers how soon it copies one |
| 27d8080f | `test_crash_recovery_stops_until_the_volume_is_mounted` | **Slightly narrower.** It requires the refusal, and the exit at a second start. It no longer requires the first exit, which PostgreSQL 17.10 and 18.6 do not make, also on 15 and 16 |
| 50ecaed2 | Two overrides without the store pass `--allow-store-loss` | An intended change, with the same assertions. New tests require the refusal without that flag |
| 78fa32c7 | `ReadPacerTest` expects 132 instead of 126 MB/s | An intended change, with the same tolerance |
| d733a03c | The fleet test counts logins instead of comparing their rate | As strict: the same 80 logins, in a period that is at most one poll longer |
| e4bcd541, 7e9fede3 | The modelled PostgreSQL clears its WAL buffers at a crash, and writes only whole messages | Both follow the real server. No oracle changed |
| 249d0488 | The fixtures of 0.4.0 are written again | Stricter: a third one has more formats. Those of the releases are unchanged |
| dfa0d31b | The mutants' seeds are recorded again | The same mutants |
| e85fa233, reviewed later | `DirectedFaultTest` takes a parameter for the parallel flush | As strict: the existing tests keep their settings |
| 375523a1 | `aes_gcm_avx2_test.cc` is deleted | Its cipher is gone |
