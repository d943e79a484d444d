# A primary whose log the seal had rejected stayed the primary

**Found by** seed 1751 of `--postgres --parallel-flush` on dfa0d31b, in the release's long run. The tests run 100 seeds of that mode.

**How it showed.** The primary and both witnesses lost power. The primary had sent WAL that it had not flushed, restarted without it, and wrote other WAL
past the witnesses' end. The seal found that, but the next term kept the primary. Its witness refused it, and the controller moved the stream twice.
The third host had no log to compare, and released a commit that the standbys' history lacks.

**Cause.** The attempt failed on such a seal only under `--allow-data-loss`. Otherwise it relied on two checks of the synchronization:

- The marker of an old disk takes effect with a reload, which came later here.
- The second comparison ends at commit_lsn, and the logs forked above it.

An old disk can reach the same code without the parallel flush. No seed showed that.

**Fix.** An attempt fails whenever the seal rejects the log of its PostgreSQL primary, and the next one promotes a standby.

**Test.** `ParallelFlushFaultTest.PrimaryWhoseSealFindsMissingLogIsPromisedNoTerm` fails for all 8 topologies without the fix. It asserts that the
synchronization never begins, because three directed versions did not reproduce the loss itself: the synchronization failed there.

**Not changed.** A witness that has no stored log skips its own comparison, so that defense ends with a move. It is not known to be needed.
