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

These attempts on PostgreSQL 17 found no way to keep such a slot:

| Attempt | Result |
|---|---|
| Find the slot in the witness's log | Its creation wrote one `RUNNING_XACTS` record, and no WAL file had its name. If the primary's disk is lost before a check has listed the slot, no machine knows of it |
| Create it again on the new primary, and move it back | `cannot advance replication slot to 0/3000028, minimum is 0/30177B8`. The consumer would skip changes without an error |
| Make the standby's temporary copy permanent | `cannot copy unfinished logical replication slot`. The copy has no confirmed position, and the promotion dropped it |
| Write the slot's file into the running standby | Ignored after a reload and a checkpoint. Only a start reads it, which is why the agent restarts a standby |
| Let the creation wait for a usable copy (not run) | The copy becomes usable once the consumer advances, which it cannot before the creation has returned |

Storing each new slot's file, snapshot and WAL on every standby, and restarting the candidate during the failover, would shorten the first
minute to the 10 s between checks. It cannot close that interval, and was not built. Refusing the failover saves the slot only if the primary's disk
returns. The consumer gets an error that names the missing slot, and can copy its tables again.
