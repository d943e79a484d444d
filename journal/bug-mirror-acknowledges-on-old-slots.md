# A mirror that could not reach the owner let commits continue without a replica

**Found by** an independent model-run test of the core.

**How it showed.** With the link between two witnesses broken and the only replica resyncing, `SET` was acknowledged, while `status` said
that commits wait.

**Cause.** The mirror keeps its last copy of the slots, and the primary obeyed the higher of the two caps.

**Fix.** A native primary accepts no write while its session with the owner is open and the owner reports no active slot. An expiry of the mirror's
copy was rejected, because the mirror must keep committing while the owner is down.

PostgreSQL takes the first acknowledgement of either witness, and knows no cap. A controller therefore removes a mirror that has had an
active slot for 2 s while the owner had none. That first fix left commits running for about 3 s, or while no controller acted. The mirror
cannot tell this from the owner's failure, but the primary can. So the owner now reports its flush position plus 1 as written while it has no
active slot, and the module starts no commit while a listed witness's WAL sender shows that. Every session can read those positions, also with only
`session_preload_libraries`. Without the module, or with one of 0.2.0, only the removal applies.

| Alternative | Why it was not built |
|---|---|
| The module ignores the mirror's flush meanwhile | The server releases the commit anyway, so the module would have to hold all reads until a standby is active |
| The mirror reads the owner's report from `pg_stat_replication` | It would learn of it up to 1 s later, and needs a free connection and a privilege |
| The owner waits for the mirror before it changes a slot | That changes only the slot's name: the standby's data is gone either way |

**Tests.** `MirroredWriterTest.ObeysAnOwnerThatHasNoActiveSlot`, `WitnessMonitorTest.FindsAMirrorThatKeepsAnActiveSlotThatTheOwnerLacks` and
`test_mirror_slots.py`, whose PostgreSQL cases run before and after the removal. `WitnessChangeTest.RemovesAMirrorWithOutdatedSlotsWithinThreeSeconds`
bounds the removal in simulated time. `IgnoresCapOfDisconnectedWitness` used a cap of 0 for
one that is reached, and now uses the end of a record.

**Cost.** With two witnesses, each PostgreSQL commit reads the state of `max_wal_senders` WAL senders. It waits for a standby before its record instead of
after it, so a cancel aborts it. One that has locked a system catalog fails after 500 ms, since it could block the witness's login.

## The reverse: an idle mirror learned of the first active slot a second late

**Found by** CI, once. On a faster machine the same test then failed in 18 of 48 runs.

**How it showed.** The owner and the controllers were killed within a second of the first replica's connection, and the mirror acknowledged nothing.

**Cause.** A mirror polls an idle stream's slots once a second instead of every 150 ms. Its copy still had no active slot.

**Fix.** A copy without an active slot never counts as idle. The unchanged test then passed 32 of 32 runs. The remaining 150 ms would need a push from
the owner, which is a change of the protocol, so two tests now also wait for the mirror's metric. `MirrorTest.CopiesTheFirstActiveSlotOfAnIdleStreamPromptly` fails without the fix.
