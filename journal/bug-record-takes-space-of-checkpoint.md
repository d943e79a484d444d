# One large record took the space of the checkpoint that would release it

**Found by** an independent model-run test of storage.

**Symptom.** With data of 36% of a 400 MiB file system, an acknowledged `MSET` of 96 MiB made every later checkpoint fail with
`ENOSPC` on every node. The stream never committed again, and no file could be deleted.

**Cause.** The record limit followed the log's capacity, and ignored the [space for checkpoints](bug-log-takes-space-of-checkpoint.md).
An incomplete record was even given that space. Once complete, only a checkpoint could release it.

**Fix.** The limit that a node applies and reports is 7/16 of the space that its log can use now. Other files cannot lower that below
the capacity less two checkpoints, so a file system that something else fills still delays writes instead of refusing them. Only
the part of a record above half of the usable space takes reserved space, which happens if the primary did not know the limit.

A replica's threshold for a resync still follows its capacity. Using half of its current usable space was tried and undone. It kept the
space of an unreached replica's checkpoint, but an independent model-run test of that change lost commits: two large records within the
primary's limit made a connected replica resync, the witness released their log, and the primary then failed. A replica that only
cannot write a checkpoint still has every commit, and can take over.

The witness now [keeps that log during a resync](bug-resync-releases-second-copy.md).

**Tests.** `NodeSpaceTest.RecordLeavesSpaceForTheCheckpointOfThePrimary` and `...OfAReplica`.

**Cost.** On a tight file system the limit is lower (25 MiB in the case above), and falls further between a large write and its
checkpoint. A replica that its primary has never reached can still receive a record that leaves no space for its checkpoint.
`NodeSpaceTest.RecordLeavesSpaceForTheCheckpointOfAnUnreachedReplica` is expected to fail.
