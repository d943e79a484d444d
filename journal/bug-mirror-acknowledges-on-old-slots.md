# A mirror that could not reach the owner let commits continue without a replica

**Found by** an independent model-run test of the core.

**How it showed.** With the link between two witnesses broken and the only replica resyncing, `SET` was acknowledged, while `status` said
that commits wait.

**Cause.** The mirror keeps its last copy of the slots, and the primary obeyed the higher of the two caps.

**Fix.** A native primary accepts no write while its session with the owner is open and the owner reports no active slot. An expiry of the mirror's
copy was rejected, because the mirror must keep committing while the owner is down.

**Not fixed.** PostgreSQL takes the first acknowledgement of either witness, and knows no cap.

**Tests.** `MirroredWriterTest.ObeysAnOwnerThatHasNoActiveSlot` and `test_mirror_slots.py`. `IgnoresCapOfDisconnectedWitness` used a cap of 0 for
one that is reached, and now uses the end of a record.

**Cost.** None beyond the wait that was promised.
