# A parallel apply worker skipped a refused transaction

An independent model-run test of the connectors subscribed a primary with `streaming = parallel` on PostgreSQL 18.0. If the module refused the worker's
commit, or the worker was terminated while it waited for a standby, all 5,000 rows of that transaction were skipped. 18.6 lost none.

**Cause.** The worker sets the origin's position before it commits, and since 16 an abort also advances the origin to it. The parallel worker of 18.0 does not
reset the position first. PostgreSQL alone rarely fails at that point, but the module does.

**Fix.** The position is cleared while the module checks a commit. For a refusal in a deferred trigger, which runs earlier, a worker also clears it when it exits.
The exit alone was not enough: an independent model-run test of it lost the same rows on 18.6 once a trigger had created a temporary table, whose
callback aborts the transaction first. `test_refused_commit_of_a_parallel_worker_is_applied_again` has such a trigger. It is skipped on 15.

**Limit.** With a temporary table, an error in a deferred trigger still skips the transaction, as it does in PostgreSQL 18.6 without the module. That case of the test
is expected to fail.

**Cost.** None.
