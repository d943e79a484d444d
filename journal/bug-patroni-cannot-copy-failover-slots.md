# Under Patroni, no standby could get a copy of a failover slot

**Found by** an independent model-run test of the PostgreSQL clients and connectors.

**Symptom.** With the documented recipe on PostgreSQL 17, every failover lost each slot with `failover = true`. `status` advised a
change to `primary_conninfo`, which Patroni undid.

**Cause.** The recipe needs `use_slots = false`, and Patroni then removes `primary_slot_name`. Version 3.0.2 also removes `dbname`.
PostgreSQL synchronizes no slot without both.

**Fix.**

- Under Patroni, `rejoin` copies the slots without the mark `synced`, and clears that mark on the node's existing copies. `status`
  advises the rejoin.
- The readiness check advances each copy to the primary's position. It drops one that is invalidated or that the primary no longer
  has. That also covers the failover slots of a former leader that was not rewound.
- Patroni's election knows nothing of slots. So the controller refuses the hook of a standby without a copy while another one
  answers, has the copy, and has no readiness problem. If every standby answers and none has a copy, the failover proceeds.

`use_slots = true` was rejected by reading Patroni's source: 3.0.2 would still lack `dbname`, and a slot for the witness's member
would retain WAL. The manual copy of PostgreSQL 15 and 16 was rejected too, because `status` would count a copy that nobody advances.

**Tests.** `test_postgres_patroni_slots.py` and `ClusterManagerCannotElectAReplicaThatLosesASlotWhichAnotherKeeps`.

**Cost.** A new slot, and a node that Patroni has rewound, need an operator's rejoin. A copy lags by up to one check. Each check of a
standby with `wal_level = logical` runs two more statements. If Patroni elects the standby without a copy, the failover takes
the hook's `--retry-timeout` longer. As without Patroni, a standby without a copy waits for a silent one.

**Finds of an independent model-run test of this fix.** `stream delete` left the copies, which then stopped the primary's vacuum; it now drops them
(`test_deletion_of_the_stream_drops_the_copies`), but only if the primary answers: a further test found that the first version dropped the last copy. A switchover to a standby without a copy stopped commits for 34 s, because Patroni stops the leader before
the hook runs; that is open, with an expected failure. If the only standby with a copy has a broken hook, a failover waits, because any other would lose the slot.
