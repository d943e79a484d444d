# A commit that no witness held was acknowledged

**Found by** an independent model-run test of PostgreSQL under bulk writes. Two more such tests found that dropped slots
have the same effect, and that a new term acknowledged waiting commits while no replica was active.

**Symptom.** A bulk write outran the witness by more than `max_slot_wal_keep_size`, so the primary invalidated the
witness's slot and removed WAL that it had not sent. The next witness started above that gap, and a commit inside it was
acknowledged. After the loss of the primary, the row was gone.

**Cause.** The controller recreated the slot at the last checkpoint, and then took the slot's position as proof of a
commit. A witness also reported the start of its term as flushed, whatever the state of the replicas.

**Fix.**

- A primary's slot is copied from another one that a witness has advanced, or is created without a position. Its position
  is therefore a proof again, and the handover slot's counts too.
- A PostgreSQL witness reports nothing until it may acknowledge.
- If the primary's WAL starts above the last proven commit, an automatic repair prefers a replica, which has every
  acknowledged commit. Otherwise the next witness starts at the primary's end, and the setting `log_gap_end_lsn` makes
  it wait for an active replica even with `--no-require-replica`. A controller removes the setting once a replica has
  passed that position.

Refusing the setting would have missed dropped slots. Refusing the new term would have blocked the rejoin that ends the
wait, because that needs a primary which a witness accepts.

**Tests.** `test_postgres_unconfirmed_log.py`, `test_postgres_dropped_slot.py` and `SlotPlanTest`.

**Cost.** Such a gap deposes a running primary, or stops commits for a base backup. `Synchronize` has the optional field
`should_skip_log`. A log host of 0.2.0 ignores that field and the setting.
