# Protection relied on the primary's own machine, or on old findings

**Found by** independent model-run tests of reconfiguration and of the core.

| How it showed | Cause | Fix |
|---|---|---|
| A replica beside the primary let the only remote slot break. The loss of that machine lost 16 MiB of acknowledged commits | Only witnesses were compared by machine | Such a replica is never the substitute for another slot, a removal or a resync, and does not make the stream protected |
| After a drain, the stream was protected only through the log host or the vote of the primary's machine, and then did not fail over | The readiness check excluded the replica's machine alone | It excludes the primary's machine too, for the host and for the votes |
| A log host that restarted cleanly on its primary's machine kept the term | Machines were compared only when members were chosen | The stream shows as unprotected, and a controller moves the witness to any other machine |
| An unfinished claim blocked every failover, and the stream stayed protected | No check runs during a claim, but its old findings were renewed | A claim older than 5 s is a problem of the stream |
| etcd's quorum or the only controller ran on the primary's machine, and the stream showed as protected | The check knew neither location | The leader lists etcd's members, and each controller registers its machine's names under its lease. A member counts only if etcd's metrics show it connected to a peer. Matching URLs with `--etcd`, as at first, missed a dead member that was spelled differently |
| While the owner of two witnesses was down, dead replicas showed as connected | The mirror kept the owner's last list | That list expires after 3 s |

Refusing a replica on the primary's machine was rejected. It is a valid read replica, and a failover creates the same layout from
two replicas on one machine.

An independent model-run review found that, with every replica on the primary's machine, the first version stopped commits for a dead one
although another was current. Such replicas now substitute for each other if the stream has no other
(`BackfillTest.BreaksSlotAtItsCapIfEveryReplicaIsOnThePrimarysMachine`).

**Not fixed.** A machine that goes by two unrelated names counts as two. Between a witness's return on the primary's machine and
its move, commits have both copies on that machine.

**Tests.** `BackfillTest.ReplicaOnThePrimarysMachineLetsNoOtherSlotBreak`, the `ReadinessMonitorTest` cases that end in
`ThePrimarysMachine`, `MachineLossTest`, `ReadinessMonitorTest.NeedsEveryClaimToEnd`, `MirrorTest.ReportsNoConnectedReplicaWhileTheOwnerIsSilent` and
`test_changed_machine.py`.

**Cost.** A stream whose only current replica is on the primary's machine waits at the cap for the remote one. `ReplicaReadiness` has one
more optional field.
Each controller holds one more key. During an upgrade, a standby controller of 0.2.0 does not count.
