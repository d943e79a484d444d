# A resync lacked the space that the node's own log held

**Found by** an independent model-run test of storage, as a lead.

**Symptom.** A replica whose data had grown while it was offline retried its resync with `no_space`, while its journal held free
segments and log that it retained for others. This showed in the simulated environment. The lead's script, with real processes on
tmpfs, resynced in 5 of 5 runs without the fix, with data of 36 to 41% of the file system.

**Cause.** The node reserved space for a checkpoint of its own, old state. A donor's snapshot can be much larger.

**Fix.** Once a download has failed with `ENOSPC`, the node reserves the whole file system until the resync ends. Its log then
releases what its checkpoint covers and shrinks to the minimum. Reserving the snapshot's size is impossible, because the donor
encodes it during the transfer. Shrinking at every resync would discard retained log on file systems that have space.

**Test.** `NodeSpaceTest.LogShrinksForASnapshotAboveTheOwnCheckpoint`.

**Cost.** The first attempts still fail. A node without a usable checkpoint gives up free segments only, since its log can be the
last copy.
