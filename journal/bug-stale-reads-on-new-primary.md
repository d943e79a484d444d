# A new walkv primary answered reads from its state as a replica

**Found by** independent model-run tests of the recorded history and of the clients.

**How it showed.** After `promote` had exited with 0, or `status` showed `serving`, `GET` without `READONLY` on the new
primary returned a value older than an acknowledged commit. That lasted 3 to 12 s if the node had a large transaction left to
apply. In an ordinary failover it lasted 6 to 22 ms, for a client that followed etcd.

**Cause.** The node kept the role `kReplica`, which answers reads without a confirmation, until it had seen its activation and
applied the log of earlier terms. The last acknowledged commits lie above the witness's `commit_lsn`, so a candidate stores them
without applying them. `status` and `promote` only checked that a writer existed. The checkers missed it, because they asked
each node for its own role.

**Fix.** A node has the role `kSealed`, which holds requests, from the claimed `Synchronize` until it is the primary or a
term with another primary is active. No activation can name a node before that request, and a node that restarts after it serves nothing
in the old term. A primary that still applies earlier terms reports `PrimaryStall::kReplay`, so `status` shows `reconfiguring`
and `promote` waits.

Starting the writer only after the replay was rejected: the controller would take the silence for a failure and depose the node.

**Tests.** `NodeRolesTest.CandidateHoldsRequestsUntilItsClaimIsDecided`, `test_new_primary_reads.py`, and the mutation
`candidate_holds_reads`. The simulator and the promise check now judge a read by the registry's primary.

**Cost.** While a claim is undecided, reads without `READONLY` on its candidate wait. If another node is promoted instead, those
reads fail ([and no later ones](bug-failed-claim-breaks-replica-readers.md)). The wire format has one new `stall` value and two optional
status fields, which older releases ignore.
