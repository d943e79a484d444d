# An old segment in `pg_wal` hid a gap

**Found by** an independent model-run review of the [fix for removed WAL](bug-commit-acknowledged-across-removed-wal.md), which
suspected a loss.

**Symptom.** The primary had removed WAL that no witness held, but kept an older segment, as it does with one that the archive
refuses. Nothing was acknowledged. But after the loss of the witness no term started, so no standby could resync either.

**Cause.** A node's log was taken to start at its oldest segment, so the seal saw no gap, and each new witness asked for removed WAL.

**Fix.** The log starts after the last missing segment. Only archiving still uses the oldest one.

**Test.** `test_commit_in_removed_wal_waits_for_a_resync[older_segment]`.

**Cost.** The state query sorts the names of the segments.
