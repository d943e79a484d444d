# `VACUUM FULL` of a catalog and one fault stopped a stream for good

**Found by** independent model-run tests of failovers and of the module.

**Symptom.** If the log host failed during the rewrite of a system catalog, nothing committed again. If the primary failed,
no standby could be promoted.

**Cause.** The rewrite's exclusive lock blocks logins. On the primary its commit kept the lock while it waited for a
witness, which had to log in first. A standby keeps a replayed lock until its promotion, which needs SQL.

**Fix.**

- The module commits a `VACUUM`, `CLUSTER` or `REINDEX` of a catalog locally, if nothing else ran in its transaction. A
  failover that drops such a commit loses no row.
- After a session has timed out without an answer, controllers and commands use `template1` for 10 s, whose catalogs are
  not locked. The control lock now excludes sessions of every database.

The witness cannot do without SQL, because no replication command returns the postmaster's start time. Sessions that stay
open would help only while their caches hold every catalog entry that a promotion needs.

**Tests.** `test_postgres_catalog_locks.py`.

**Cost.** `pg_hba.conf` must admit the administrative role to `template1`; without that, the standby case remains.

**Open.** If the primary fails while a *shared* catalog such as `pg_authid` is locked, no login to a standby works, and a
promotion without SQL does not exist. The log host's failure has the same effect if a transaction block has locked such a
catalog, because its commit waits. The tests mark both cases as expected failures.
