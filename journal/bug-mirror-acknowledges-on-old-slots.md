# A mirror that could not reach the owner let commits continue without a replica

**Found by** an independent model-run test of the core.

**How it showed.** With the link between two witnesses broken and the only replica resyncing, `SET` was acknowledged, while `status` said
that commits wait.

**Cause.** The mirror keeps its last copy of the slots, and the primary obeyed the higher of the two caps.

**Fix.** A native primary accepts no write while its session with the owner is open and the owner reports no active slot. An expiry of the mirror's
copy was rejected, because the mirror must keep committing while the owner is down.

PostgreSQL takes the first acknowledgement of either witness, and knows no cap. A controller therefore removes a mirror that has had an
active slot for 2 s while the owner had none. For those seconds, or while no controller acts, such commits continue as they do with a
disconnected standby: up to the cap, with two copies. The mirror cannot do better by itself, since it cannot tell this from the owner's
failure. Making the owner wait for the mirror before it changes a slot would change only the slot's name: the standby's data is gone either way.

**Tests.** `MirroredWriterTest.ObeysAnOwnerThatHasNoActiveSlot`, `WitnessMonitorTest.FindsAMirrorThatKeepsAnActiveSlotThatTheOwnerLacks` and
`test_mirror_slots.py`, whose PostgreSQL case waits for the removal instead of 5 s. `WitnessChangeTest.RemovesAMirrorWithOutdatedSlotsWithinThreeSeconds`
bounds that in simulated time, and the time before the removal is an expected failure. `IgnoresCapOfDisconnectedWitness` used a cap of 0 for
one that is reached, and now uses the end of a record.

**Cost.** None beyond the wait that was promised.
