# `stream delete` stopped the synchronization of failover slots

**Found by** reading, in an independent model-run test of the PostgreSQL clients and connectors.

**Symptom.** After the deletion, a standby's copies no longer advanced. They retained its WAL and held back the primary's vacuum.

**Cause.** The standbys were repointed without `primary_slot_name`, which PostgreSQL's slot synchronization requires.

**Fix.** A standby with `sync_replication_slots = on` gets a physical slot of its name on the primary.

**Test.** `test_copy_advances_after_the_stream_is_deleted`.

**Cost.** The primary keeps WAL for such a standby while it is down, as in any cluster with failover slots.
