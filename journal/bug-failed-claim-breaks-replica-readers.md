# After a failed promotion, the candidate refused its readers for good

**Found by** an independent model-run test of the core, as a lead.

**Symptom.** Every connection that was open on a replica during a claim that another node won answered each later read without
`READONLY` with `this node is no longer the primary`, although the node had never been one.

**Cause.** A session treated the role `kSealed` as having seen a primary, so that it would not
[answer a client of the primary from a replica's state](bug-stale-reads-on-new-primary.md).

**Fix.** On a connection that has seen the node as a replica, only the reads that arrive during the claim wait and fail. The
refusal stays permanent if the node served as the primary, if the connection was opened during the claim, or if `INFO` or `HELLO`
named the node as the primary on it.

**Test.** `test_replica_readers_continue_after_a_failed_claim`.

**Cost.** None. A later read on such a connection gets what a new connection would.
