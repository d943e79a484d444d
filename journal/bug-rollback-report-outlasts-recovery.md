# `status` reported lost writes after a successful `registry recover`

**Found by** CI, once, in `test_recovery_does_not_revive_the_deleted_stream`.

**Symptom.** The command succeeded, and the next `status` said that etcd had lost writes. Until the log host withdrew its report, half a second later,
no stream could be reconfigured.

**Cause.** A log host read the `recovery` key, then the stream's record, and then wrote its report. A recovery that began between the first and the
last step had already deleted the reports.

**Fix.** The report's write compares the revision of `recovery`. So a report either precedes the recovery, which deletes it, or is never written. It no
longer compares its own key, because etcd admits one comparison with `max-txn-ops=1`; a first attempt with both was refused. A log host of 0.2.0 can
still write such a report, so hosts still withdraw them.

**Test.** `RollbackTest.CheckThatOverlapsARecoveryWritesNoReport` pauses a host at each step. The integration test now reads the streams and
`registry_rollback` from the JSON status, because a stream's `unprotected_reason` is renewed only once a second.

**Cost.** None.
