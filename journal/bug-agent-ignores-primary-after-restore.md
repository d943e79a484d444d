# After a restore of etcd, the agent did not start the crashed primary

**Found by** an independent model-run test, as a suspicion.

**Symptom.** The restored record listed the primary as a replica. After a crash, its agent waited to rejoin it, while `registry recover`
waited for its answer.

**Cause.** The agent took the node's role from the record alone.

**Fix.** A node with the slot of a later term than the record's counts as the primary. A start is safe, since a restarted primary
commits nothing without a new term.

**Test.** `test_agent_starts_a_primary_that_the_restored_registry_does_not_know`.

**Cost.** None.
