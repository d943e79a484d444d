# Two old disks started a term, and the replicas discarded newer commits

**Found by** an independent model-run test of the core.

**Symptom.** The primary and its log host both returned from disk snapshots while the replicas were paused. Commits resumed
from the snapshots. The replicas then resynced, and so discarded the last copies of later commits.

**Cause.** `check_completeness` trusted two restarted members if both had a log. Only the replicas could show that both
disks were old, and silent ones were awaited only if a member had lost its log.

**Fix.** If no member has its incarnation, the seal needs an answer from every replica, or `--trust-disk`. That removes the
special case, and applies to PostgreSQL too. `status` now prints why the members' logs permit no new term.

| Other option | Why not |
|---|---|
| A replica refuses to discard committed log unless an override made the history | The new term would still serve reads without those commits, and acknowledge others at their positions |
| Wait for one replica | The one that answers can lag behind the snapshots |
| Skip replicas whose slot is broken | The slot table is on the same old disks |

**Tests.** `test_old_disks_of_both_members.py` and `SealRulesTest.TwoRestartedMembersNeedEveryReplicaOrTrustDisk`.

**Cost.** After a power loss of both members, commits also wait for every replica, including a former primary that has not
rejoined. A clean restart or a process crash of the log host keeps its incarnation, and needs no replica.

**Limit.** Commits that no replica had received leave no trace outside the two disks. That is the documented loss of both disks.
