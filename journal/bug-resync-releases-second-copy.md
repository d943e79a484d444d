# The resync of the last replica released the second copy of its lag

**Found by** an independent model-run test of storage.

**Symptom.** A record above the capacity of the last replica's log made that replica resync. The primary failed before the snapshot
was complete, and every commit from that record on was lost. `resync --force` of a lagging last replica lost its lag in the same way.

**Cause.** The replica kept its old state until it had a snapshot, but `BeginResync` moved its slot to `commit_lsn` at once. The witness
and the primary then released the log that the old state lacked.

**Fix.** `BeginResync` moves a native slot only if the slot could also be removed: it is broken, another replica is usable, or the
stream has `--no-require-replica`. Otherwise the slot keeps its position until the replica connects with its snapshot. The snapshot must
still be at or above `commit_lsn`. The rule is in the witness, so it covers every cause of a resync, each retry, and two replicas
that resync together: the second one has no substitute. A resyncing replica of 0.2.0 keeps its log too, but `promote` refuses it.

A replica whose log cannot hold the record cannot be promoted. `status` names the record and the capacity, and a promotion succeeds
after a restart with a larger `--log-capacity`.

**Rejected.**

- Refusing the resync without a substitute would stop the stream for good.
- Keeping the position in every resync would count the old lag against the resync's cap, and protects nothing beside a usable replica.
- A PostgreSQL slot advances only after its standby has opened, and `rejoin` moves it so that a witness at its cap accepts the end of
  the copy. A kept position would deadlock there, so those slots still move, but
  [not under the last standby's base backup](bug-rejoin-releases-second-copy.md).

**Tests.** `tests/integration/test_resync_of_last_replica.py` and
`NodeRecordSizeTest.SlotKeepsARecordAboveTheLimitUntilTheReplicaHasASnapshot`. The forced resync was also run once each with a restart of the
primary, a restart of the witness, a `move`, a lost witness and a lost owner of two witnesses before the loss of the primary.

**Cost.** The witness and the primary keep that lag for the duration of the resync, also if the old state is unusable. If another replica
becomes usable meanwhile and the lag exceeds the resync's cap, the slot breaks and the resync starts again.
