# After a failover, logical decoding waited for a slot that `attach` had dropped

**Found by** an independent model-run test of the PostgreSQL clients and connectors.

**Symptom.** The standby had `synchronized_standby_slots` too, as every base backup does. After its promotion, commits succeeded,
but every consumer of a failover slot waited forever, and `status` showed nothing.

**Cause.** `attach` replaced the standbys' former slots in that setting only on the primary. A standby can also list the slot that
the primary would use as a standby, which exists nowhere.

**Fix.** `attach` and `add-standby` replace a former slot on every node. On the nodes that they add, they also replace each name
that is a slot neither there nor on the primary. A slot that the primary has belongs to a client outside the stream, and stays
listed. If the primary has failover slots, the readiness check reports a standby that lists a slot which it lacks.

**Tests.** `test_attach_replaces_the_synchronized_slots_of_a_standby` and
`test_standby_that_lists_a_missing_synchronized_slot_is_reported`.

**Cost.** A name that was listed ahead of its slot's creation is replaced, which the command prints.

**Early releases.** An independent model-run test of this fix found that PostgreSQL 17.5 refuses to list a slot that does not exist, so `attach`
now failed for such a standby. It reports that instead (`test_synchronized_slots_of_a_standby_do_not_prevent_attach`, on 17.5). The primary's
setting could never be replaced there, because the witness creates `walwitness_confirmed` only once it is listed. That is open, and no fix was tried;
the two other tests are expected to fail on such a release.
