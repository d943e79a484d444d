# A failover lost a logical slot with `failover = true`

**Found by** an independent model-run test of unattended PostgreSQL.

**Symptom.** The primary failed while the standby with the slot did not answer, and another one was promoted. With an idle
consumer, no standby ever had a usable copy of a new slot, so one failure sufficed.

**Causes.** A missing slot only ordered the candidates, and only the leading controller's memory had the list of slots.
PostgreSQL discards a copy at a promotion until the consumer has passed the position at which the copy was made.

**Fix.**

- The readiness check stores the primary's list on each standby, in `walwitness_node.failover_slots`. Each probe then reports
  what the standby would lose, to any controller or command.
- Such a standby ranks last. While another replica is silent, it needs `--allow-data-loss`, unless that replica has priority 0
  or a broken slot, or is on the primary's machine.
- `rejoin` copies missing slots to any standby. An agent does that by itself if no standby is promotable and the consumer has
  not advanced for 15 s.

The findings that the witness relays were no substitute for the stored list: it drops them when the leader changes. A trailing
slot on each standby would make new copies usable without a restart, but would hold back vacuum on every cluster.

**Tests.** `test_failover_waits_for_a_standby_that_has_the_slot`, `test_agent_copies_a_new_slot_whose_consumer_is_idle` and
`ReplicaThatWouldLoseASlotWaitsOnlyForASilentOne`.

**Cost.** Two failures can stop commits until the standby returns. A new slot with an idle consumer restarts one standby once.
`DatabaseStatus` has one more optional field.

**Remaining.** If every standby answers and none has a usable copy, the failover proceeds, because one machine's failure must
not stop the database. That takes a wrong setting, a slot that is under a minute old, or an idle one that lags by over 1 GiB or
has no agent. `status` shows the stream as unprotected meanwhile.
`test_slot_that_no_standby_has_copied_follows_a_failover` is expected to fail.
