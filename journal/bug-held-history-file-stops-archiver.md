# A queued history file of an earlier term stopped the archiver

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a switchover, a detach, an attach and two more switchovers, an `archive_command` that refuses existing files archived nothing more.
`archive_problem` was empty.

**Cause.** The primary still had the `.ready` file of a skipped ID from an earlier term. The plan held that ID back behind newer ones, and so neither
deferred nor reported it. The archiver takes the lowest history file first, and never reached the newer ones.

**Fix.** An ID that is held back loses its `.ready` file. The plan queues it again in its turn.

**Test.** `ArchivePlanTest.HeldTimelineLeavesTheQueueOfAnEarlierTerm`.

**Cost.** None.
