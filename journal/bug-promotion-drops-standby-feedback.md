# A promotion destroyed a stopped standby's copy of a failover slot

**Found by** an independent model-run test of logical replication clients.

**Symptom.** On PostgreSQL 17 and 18, a standby was down during a promotion. The consumer advanced, and a catalog was vacuumed.
The standby returned with a backlog and showed as promotable. The next failover chose it, and its final replay invalidated its
copy with `rows_removed`.

**Cause.** `walwitness_feedback` exists only on the primary. On a promoted node, the witness created it only from the feedback that
it had received, so nothing retained the catalog rows of a silent standby.

**Fix.** If the primary has a failover slot, `walwitness_feedback` has no value, and an active standby has not reported, the witness
stores the newest `datfrozenxid`. No vacuum has passed the former primary's value, so that is a lower bound. As before, the slot
advances or is dropped once every active standby has reported. Readiness and the choice of a primary are unchanged.

An independent model-run test of that fix revoked `SELECT` on `pg_database`, and every update failed. The lower bound now has a query of its own, whose
failure withholds no reported value (`test_feedback_slot_needs_no_right_to_read_pg_database`).

**Rejected.** Counting a copy as lost while the primary has not retained its rows: the returning standby's feedback lowers the
primary's slots again, so they do not show what was removed. Comparing the copy with the original slot instead would make every
lagging standby unpromotable, and a failover would then wait for any silent one.

**Test.** `test_promoted_node_retains_catalog_rows_until_every_standby_reports`.

**Cost.** Only with a failover slot. While an active standby, such as the former primary after a switchover, has been down since the
promotion, vacuum removes no catalog rows. A witness's restart does the same while no standby has a copy. That ends only when the standby returns, is
removed, or its slot breaks, and `status` does not show it. If the stored ID is older than
`autovacuum_freeze_max_age`, autovacuum meanwhile repeats on the catalogs.

**Remaining.** Between the end of recovery and the witness's first update, only the promoted node's own copy retains rows. If that
copy is newer than the stopped standby's, a vacuum or page pruning in that interval still invalidates the latter, and `status` shows
that only after the replay. `test_vacuum_at_the_promotion_keeps_catalog_rows` is expected to fail. Closing the interval needs a
replication connection to the candidate before each promotion, which was not built. Without the right to read `pg_database`, the interval lasts until a standby reports. Manual copies on 15 and 16 are not covered,
because the primary cannot tell that a slot has any.
