# A copy that was recovered to a point before the last promotion could not be attached

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a point-in-time recovery with the default `recovery_target_timeline`, `attach` failed with `protocol_error` for the history file
that PostgreSQL had written. Each later timeline copied those lines.

**Cause.** PostgreSQL lists its recovery target as the parent even if the recovery ends before that timeline begins, so the positions in the file
fall. The parser refused that.

**Fix.** The parser reads the file as PostgreSQL does: each ancestor ends at the later forks at the latest, so one that was never reached is empty.

An independent model-run test of that fix found that such a cluster could not fail over below the abandoned fork. A promotion's `recovery_end_command` ended
the history at the first line that reached the new fork, which was the abandoned one. It now searches from the end.

**Tests.** `test_postgres_replacement.py::test_copy_from_before_the_last_promotion_is_attached_and_fails_over` and
`ClusterMetadataTest.AncestorsThatARecoveryDidNotReachAreEmpty`, which replaces the case that expected the refusal.

**Cost.** Release 0.2.0 cannot serve such a cluster, so it cannot be downgraded.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

It deletes the stream, and then reports an error for each node that is
   down. If you skip this, `status` shows a copy at the primary's address as an asynchronous primary, and `attach`
   accepts it only if it has all of the witness's log.
