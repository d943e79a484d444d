# A subscribing primary reported commits that the witness lacked

An independent model-run test of the PostgreSQL module found two ways in which a publisher was told of a commit that a failover then lost for good.

| Trigger | Cause | Fix |
|---|---|---|
| `two_phase = on`, and a partition at `COMMIT PREPARED` | The apply worker calls `FinishPreparedTransaction` directly, with `synchronous_commit = off`, and passes no hook | The module wraps the worker's receive function, and protects the commit when such a message arrives |
| A restart while the worker's commit waits | The next worker reads its origin from the local WAL and reports it, without running a statement | Each transaction of a worker waits until the witness has confirmed the log |

A check in the worker's next transaction callback would have been simpler, but follows the release of the prepared
transaction's locks.

## Other paths

In PostgreSQL 15 and 18, `SyncRepWaitForLSN` has four callers: commit, prepare, and the commit and rollback of a prepared
transaction. The first two pass the transaction callbacks in every process. `FinishPreparedTransaction` is called only by the
utility statement and by the apply worker. `pg_replication_origin_advance()` writes WAL without a transaction ID, and now waits too.

A table synchronization drops its slot on the publisher before it commits that it is done. If a failover loses that commit, the
source suggests that the next worker fails with an error about the slot, as after a crash of any subscriber. That was not run.

## Tests and cost

`tests/integration/test_postgres_subscriber.py`. A worker waits one round trip for each second phase. While no witness confirms a
restarted primary, a worker exits after `confirmation_timeout` and the server starts it again.
