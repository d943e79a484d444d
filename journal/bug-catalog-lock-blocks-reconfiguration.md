# `VACUUM FULL` of a catalog and one fault stopped a stream for good

**Found by** independent model-run tests of failovers and of the module.

**Symptom.** If the log host failed during the rewrite of a system catalog, nothing committed again. If the primary failed,
no standby could be promoted.

**Cause.** The rewrite's exclusive lock blocks logins. On the primary its commit kept the lock while it waited for a
witness, which had to log in first. A standby keeps a replayed lock until its promotion, which needs SQL.

**Fix.**

- The module commits a `VACUUM`, `CLUSTER` or `REINDEX` of a catalog locally, if nothing else ran in its transaction. A
  failover that drops such a commit loses no row.
- Any other commit with such a lock, as of a transaction block, can have changed rows. After 500 ms it takes the path of a commit that
  gives up its wait, which holds all other sessions. It releases its locks, and then waits again before it replies. An error before
  the commit would have left the interval between that check and the confirmation.
- After a session has timed out without an answer, controllers and commands use `template1` for 10 s, whose catalogs are
  not locked. The control lock now excludes sessions of every database.

The witness cannot do without SQL, because no replication command returns the postmaster's start time. Sessions that stay
open would help only while their caches hold every catalog entry that a promotion needs.

**Tests.** `test_postgres_catalog_locks.py`.

**Cost.** `pg_hba.conf` must admit the administrative role to `template1`; without that, the standby case remains. A commit that
has locked a catalog loses its connection if the witness is away for `confirmation_timeout`, instead of waiting. Each commit that has
taken any `ACCESS EXCLUSIVE` lock reads the lock table once.

No login to a standby works while a *shared* catalog such as `pg_authid` is locked. That needs
[the agent](bug-standby-without-logins-not-promoted.md).
