# After a power loss, a new term and a standby waited for each other

**Found by** an independent model-run test of the core.

**Symptom.** A PostgreSQL primary and its log host lost power, and every machine returned with its disk. Commits never resumed if a former primary had not
rejoined, if a standby admitted no login because of a transaction with over 64 subtransactions, or if one had `recovery_min_apply_delay`. With the last,
the controller also claimed a term every second.

**Cause.** Since [the fix for two old disks](bug-old-disks-of-both-members.md), such a term needs an answer from every replica, and the only answer was SQL. A rejoin
needs a serving stream, the login needs the restarted primary's checkpoint, and a delayed standby knows the end of its WAL only after the delay. The probe
did not show that delay, so only the seal after each claim did.

**Fix.** The question is whether a replica has log that the members lack, and its files answer that. The agent asks the witnesses for their ends, finds no later record
in `pg_wal`, and writes that into its node record. The report names the witnesses' incarnations, so one from before a later commit never counts. A node without
complete data, or on a timeline before the last promotion, has no such log. The probe now shows a standby that has not found its end, so nothing is claimed and `status` names it.

| Other option | Why not |
|---|---|
| Skip a replica that refuses logins, at once or after a timeout | After a restore of a whole site, that is the standby with the only later commits |
| Compare with the primary's end | An old disk writes WAL of its own. A witness does not |
| Let the restarted witness feed the standbys | They need the primary's checkpoint, which no witness may take without a term |
| Record in etcd which nodes have not rejoined | It covers only that case, and each rejoin would have to wait for the edit |

**Tests.** `test_postgres_power_loss.py`, `SealRulesTest.CurrentLogReportAnswersForASilentReplica` and `PredictsTheWaitForAStandbyThatIsReplaying`. The PostgreSQL
simulator models the report, and its operator no longer helps a silent standby. It still passes `--trust-disk` for a restarted primary that has removed the end of
its restarted witness's log, as the refusal asks.

**Cost.** One optional field of the node record. While a replica does not stream, its agent asks the witnesses every 2 s.

**Open.** Without an agent, and under Patroni, nothing reads the files, so these cases need `promote --trust-disk`, as `status` says. So does a standby that cannot answer while
the witness has also lost its disk. The test without an agent is expected to fail.
