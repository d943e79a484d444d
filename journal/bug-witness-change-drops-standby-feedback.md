# A change of the witness destroyed the standbys' copies of logical slots

**Found by** an independent model-run test of logical replication.

**Symptom.** After a `move` or a log host's crash during a vacuum of a catalog, a standby's lagging copy of a slot was
invalidated on 16. On 15 it failed only after the next promotion, with `could not map filenode`.

**Cause.** The standbys' `catalog_xmin` lived only in the witness's slot on the primary. A new witness's slot has none
until each standby has reconnected and sent feedback.

**Fix.** The owner also stores that value in the slot `walwitness_feedback`, which keeps its name across terms and
retains no WAL. It raises or drops the slot only once every active replica has sent it feedback. Keeping the former
witness's slot was rejected, because dropping it is part of the fence, and no SQL function copies a physical slot's
horizons.

**Tests.** `test_copied_slot_follows_a_switchover_after_a_witness_change` and
`test_feedback_slot_follows_the_standbys_slots`.

**Cost.** Only while a standby has a logical slot: one more slot on the primary, an SQL connection every 2 s, and a
replication connection for each new value. A standby that is down since before a change holds back catalog vacuum until
its slot breaks. The `xmin` of queries is not carried over, so a change can still cancel a standby's query.
