# Changes to existing tests since 0.1.0

A changed test can hide a regression. Each change to an existing test, check or fault up to commit
f396e49, and those that come with the journal's lanes, was model-reviewed by reading its diff. The model
had written none of them, and ran nothing. Added assertions and renames are not listed.
`tools/checker` did not change.

## Weakened

| Subject | Loss | State at the review |
|---|---|---|
| The benchmark accepts the broken slot of an offline replica | The catch-up test passed with a wrongly broken slot, and a failed catch-up had an end time | Repaired: every test asserts `broken_slots` |
| The simulator's rollback of etcd, a new fault | After one failing seed it was skipped until every stream had committed in its term, which excludes more than the documented manual repair | A condition that matches [the guarantees](../docs/guarantees.md) was being written. A rollback during a pending term stays outside the simulator |
| `record_verifier_test.cc` was deleted | Its class remains, and a request during a read was untested | Being restored |
| `test_registry_recovery.py` | Nodes now register again without a restart, so nothing asserts the message "has no node record" | Open. The checks of the recovered state are unchanged |
| `HostCapBreaksTheLargestStreamAndKeepsSpaceFree` | One burst became ten steps with pauses | The test is restored. The product now reacts to growth at once |
| `TornWriteTest` | It cuts only version 1 batches at every sector. Version 2 has the random power losses of the model test | `LaneTest` cuts two lanes' writes at every sector |

## Changed with the product's behavior

| Subject | Change | Verdict |
|---|---|---|
| The simulator's `capacity_exceeded` | Allows 8 KiB more | Looser by the two mark files, which are documented as outside the capacity |
| `PerformsNoWriteWhileIdle` | 8 MiB of disk instead of 6 | Looser by the segments that a journal now allocates at its start. It still allows no write |
| `HoldsTenThousandStreams` | Allows one readiness check per replica | Any other request still fails it |
| `test_registry_rollback.py`, and the tests of the rollback guard | Marks replace the evidence inside etcd | Stricter for copied files. Four labs instead of six, and none in which only a controller keeps running |
| `test_bad_input.py` | The limit is 8 connections instead of 32 | As strict: an exact value, with the same flood |
| `test_monitoring.py`, `test_postgres_attach.py` | A stream without replicas, or with sessions that lack the module, is unprotected | The old expectations were wrong |
| `test_postgres_asynchronous_primary.py`, `test_fixtures.py` | `--trust-disk`, and more log hosts | They pass a new precondition. The assertions are unchanged |
| The archive's skipped timeline | Loses the log host instead of refusing its login, and needs `--allow-data-loss` | The same assertion, but no longer after an automatic failover |
| `IoBudgetTest` | Rewritten for the latency objective | The minimum ratio is now asserted only for a stream without a current replica |
| The lagging log cache, per-stream flushes, several writes in flight | Deleted with their features | The new test of retained log is stricter: it allows no compaction |
| The report of a stalled write | Polled each second, with a 1 s timeout instead of none | As strict, and it now has a second lane that progresses |

## As strict or stricter

| Subject | Reason |
|---|---|
| `test_promises.py` | The default run draws the same six faults from the same seed. CI now also injects every fault once, divided among labs |
| `postgres_stream.py` | Replicas have real addresses, which the check of a slot's owner needs. No assertion changed |
| `check_mutations.py` | The same seeds. A crash of the simulator is now an error, and CI runs it |
| A standby that was promoted by hand | The old case remains as `frozen` |
| Patroni | Two tests now use TLS |
| `CompactionKeepsDamagedBytesUnreadable` | Writes more, only to start a compaction |

## Later changes

Model-reviewed in the same way, up to `e54291c`.

| Subject | Change | Verdict |
|---|---|---|
| `ConcurrentResyncsLeaveOneReplicaActive` | Both replicas may answer `LOADING`, if the first has its snapshot and an active slot | Looser for reads, which are not promised. The first version did not assert the slot, and `90f6222` does |
| `test_abandoned_attempt_promotes_nothing` | `--trust-disk` skips the readiness check | The assertions are unchanged |
| `test_promotion_stays_refused_until_the_witness_has_caught_up` | The reason also names the stopped standby | As strict: the pattern admits no other reason before the refusal |
| `test_detach_refuses_promotions_before_it_changes_the_primary` | The lock's holder uses a controller's `application_name` | The assertions are unchanged |
| `test_upgrade_revives_a_stream_at_the_previous_releases_limit` | The limit may be reported by a controller instead of the command | Looser only in the set-up on 0.1.0, which must still report the limit |
