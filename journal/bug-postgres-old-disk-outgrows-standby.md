# A PostgreSQL primary's old disk outgrew its standby and started a term

**Found by** an independent model-run review of [the fix for an old disk beside an empty witness](bug-old-disk-beside-empty-witness.md).

**Symptom.** The primary returned from a disk snapshot and its log host returned empty. After one `pg_switch_wal()`, a
controller started a term with the old disk, and the standby's later commits were gone.

**Cause.** Without a witness's log, the seal compared only lengths. PostgreSQL writes WAL without a term, so an old disk
soon has the longer log.

**Fix.** Unless every witness has its configured incarnation, the seal of a restarted primary compares the last 8 KiB of
each standby's committed log with the primary's. If they differ, the primary counts as having lost its log, also with
`--trust-disk`. A standby that does not answer, or has not found the end of its log, counts as silent, so the seal waits.

A first version only rejected the log. No probe showed that, so the controller claimed 80 terms in 90 s, and the operator's
`promote --allow-data-loss` lost every race. The seal now marks the node, and `status` names it.

With `--allow-data-loss`, a rejected candidate ended the log at position 0, to which the witness was then synchronized. Such an
attempt now fails at the seal.

An independent model-run test then found that the comparison skipped a primary which had restarted again as a standby. It no
longer does.

With old disks of both members, the witness's log contradicted the primary's first, and that path set no mark. Nothing was lost, but the
controller again claimed over 70 terms, and `status` did not name the disk. Every contradiction now marks the node. A standby that is shutting down or
lacks a tablespace was skipped as unusable, although its log is valid; it now counts as silent. That was found by reading, and has no test.

Requiring `--trust-disk` was rejected: every power loss of both members would have needed an operator.

**Tests.** `test_postgres_old_disk_without_witness.py` and `RestartedPrimaryWaitsForAReplicaThatWasNotCompared`.

**Cost.** Such a seal makes three queries on each standby, and waits until a restarted one has replayed its local WAL.
`SealResponse` has one more optional field. Commits that no standby had received cannot be detected.
