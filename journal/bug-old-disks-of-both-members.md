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

**Cost.** After a power loss of both members, commits also wait for every replica, or for [its agent](bug-power-loss-waits-for-standby.md). A clean restart or a process crash of the log host keeps its incarnation, and needs no replica.

**The wait cannot be avoided.** Take a snapshot of both disks, commit once more, let only replica R receive that, and return both disks to the snapshot. While R is
silent, every other node is in the state that a power loss at the moment of the snapshot leaves. A record of each commit outside the two disks would tell the runs
apart, but that is a third synchronous copy. A position that is saved to etcd periodically would only shorten the loss to one period.

The native simulator's operator passes `--trust-disk` for a replica only in that state: a replica is gone, and both the primary and a witness have reported another incarnation than the
configured one. At first it did so after any restart of the two processes, which includes the crash of a log host that keeps its incarnation. The PostgreSQL
simulator no longer passes it for a standby.

**Limit.** Commits that no replica had received leave no trace outside the two disks. That is the documented loss of both disks.
