# The last complete copy could not be promoted while it awaited a resync

**Found by** an independent model-run test of reconfiguration.

**How it showed.** After a permitted `resync`, the primary and the other replica were lost before the snapshot arrived. The replica
had every commit, but `promote` refused it, even with `--allow-data-loss` and after a restart.

**Cause.** The node accepted a claimed `Synchronize` in that state, and its unit test talked to the node directly. But its status named
the resync as `unusable_reason`, so no controller or command ever chose it.

**Fix.** The status also has `has_complete_state`, which is true until the snapshot is installed. Such a node is a candidate and a
source of log like any other. It fails the readiness check, so a failover prefers every ready replica, and a switchover refuses it.

**Test.** `RepairTest.PromotesTheLastCopyAlthoughItAwaitsAResync`.

**Cost.** One more optional field in `DatabaseStatus`.
