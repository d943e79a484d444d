# A primary's old disk started a term beside an empty witness

**Found by** an independent model-run test of the core.

**Symptom.** The primary returned from a disk snapshot and its log host returned empty, while the replicas did not
answer. A controller started a term at the snapshot's end. The replicas then resynced, and so discarded the last copies
of later commits.

**Cause.** `check_completeness` accepted a restarted member if the other one had answered, even with no log. Only the
replicas could show that the disk was old, and silent ones were skipped.

**Fix.** If one member has lost its log and the other has restarted, the seal needs an answer from every replica, or
`--trust-disk`.

**Test.** `test_old_disk_without_witness.py`.

**Cost.** That double failure waits for an unreachable replica. Commits that no replica had are still lost if the
remaining disk is old.

**PostgreSQL** also needs a [comparison of the logs](bug-postgres-old-disk-outgrows-standby.md).
