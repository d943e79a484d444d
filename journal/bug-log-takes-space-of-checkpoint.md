# A node's log took the space of its own checkpoint

**Found by** an independent model-run test of storage.

**Symptom.** With data of a quarter of the file system and the default log capacity, a replica's outage stopped the
stream for good: every checkpoint failed with `ENOSPC`.

**Cause.** The log may grow to 80% of the file system and never returned a segment. Only a checkpoint releases log.

**Fix.** The node tells its journal how much the next checkpoint needs: the last one's size and the log since, less what
is already written. The journal lowers its usable space by that, and deletes free segments, down to about an eighth of
its capacity. Deleting segments only after `ENOSPC` would be too late, because by then they hold log above the
checkpoint.

**Tests.** `NodeRecoveryTest.LogLeavesSpaceForTheNextCheckpoint`.

**Cost.** On a tight file system the log retains less for lagging replicas, and fills sooner. The file system must still
hold two checkpoints.
