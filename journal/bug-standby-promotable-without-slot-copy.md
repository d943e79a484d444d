# A standby showed as promotable while its copy of a logical slot was already lost

**Symptom.** What [bug-promotion-drops-standby-feedback.md](bug-promotion-drops-standby-feedback.md) left open. A standby was down during a promotion, and the new primary removed
catalog rows that its copy needed. On 17 the standby was promotable until it replayed the removal. On 15 and 16 no check looked at its copy at all.

**Fix** (`readiness/slot_copies.cc`). The original slot bounds every removal, so a copy is intact if it has reached the original's position. After a promotion, the readiness check
waits until `walwitness_feedback` covers the standby's copies, and then stores the originals' positions and the end of the log on the standby. From then on nothing that
they need is removed. A copy passes once:

- it has reached the stored position: its `catalog_xmin` since 16, and its `confirmed_flush_lsn` on 15; or
- since 16, the standby has replayed to the stored end of the log, and PostgreSQL has not invalidated the copy.

The result holds until the next promotion, and needs no primary. An invalidated copy is a problem on every version.

| Rejected | Fault |
|---|---|
| Compare with the original's present position in every check | A busy consumer would keep every lagging standby unpromotable |
| Compare `catalog_xmin` on 15 | One advance to the original's position can leave it lower, and with an idle consumer it would stay so |
| Give the candidate a feedback slot before its promotion | Not built. It would keep the rows, but only a replication connection can set that value, and each failover would wait for that login |

**Tests.** `test_postgres_slot_copies.py` on every version, `test_standby_is_not_promotable_before_it_has_replayed_a_vacuum` on 17, and `slot_copies_test.cc`.

**Cost.** Only for a standby with a logical slot: one more column in the check's query of the primary, and about two writes of `postgresql.auto.conf` per promotion.
The copy can still be lost, so `test_vacuum_at_the_promotion_keeps_catalog_rows` is still expected to fail.
