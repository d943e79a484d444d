# A failover slot that a rejoin copied at the cap could never decode

**Found by** an independent model-run test of PostgreSQL's consumers.

**Symptom.** After `rejoin --base-backup` of the last standby at the cap, its copy of a failover slot never advanced, and `status` showed it as promotable. After the next
failover, the consumer got "requested WAL segment has already been removed" for good.

**Cause.** The rejoin fetched the slot's WAL up to the witness's `commit_lsn`, and left the rest to streaming. Since a backup can be
[installed ahead of the witness](bug-rejoin-releases-second-copy.md), the segments from there to the backup's start were neither fetched nor streamed.

**Fix.** It fetches up to the node's checkpoint if that is higher.

**Cost.** That WAL counts against the limit of 1 GiB. Past it the slot is not copied, and `status` names it until the consumer has advanced.

**Test.** `test_slot_that_is_copied_at_the_cap_decodes_after_a_failover`, on PostgreSQL 17 and later.

**Not changed.** The readiness check does not notice a copy whose WAL is missing.
