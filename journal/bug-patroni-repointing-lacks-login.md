# Under Patroni, walwitness repointed a standby with a login that the recipe does not set up

**Found by** an independent model-run test of Patroni with passwords and two witnesses.

**Symptom.** The leader crashed while the mirror had more log than the owner. Each candidate logged `no password supplied`, each
hook timed out, and the stream stayed down although `status` had called it protected. `rejoin` had the same defect: the standby that it
started never streamed.

**Cause.** Both logged in with the stream's name and `~/.pgpass`. The recipe gives the log hosts only Patroni's replication user,
whose password file matches only the server that Patroni chose. The tests used either passwords or a repointing, never both.

**Fix.** Every repointing to a witness takes the user from the `primary_conninfo` that Patroni wrote, and a copy of its password
file that matches any server (`patroni_login.cc`). It reads Patroni's file and not the current setting, which a handover replaces.
Existing clusters need no new login. Patroni restores its own settings when it next follows a member.

**Not chosen.**

- A second login in the recipe, checked by readiness: every existing cluster would be unprotected until it was added.
- `password=` in `primary_conninfo`: the password would pass through the controller and the statement log.
- Patroni's login for a handover: the module sends unconfirmed log only to the witness's role, so a handover keeps the documented
  login between nodes.

An independent model-run test of this fix found that `pg_rewind` copied the file to a former leader, with that cluster's group access. It skips the prefix
`pgsql_tmp` only in subdirectories, so the file is now in `global/`.

**Cost.** A copy of the replication password stays in the data directory, with mode 0600. Under Patroni, each request to
synchronize a candidate that lacks log runs one more query. A node whose files have no Patroni login still uses the stream's
name. Readiness still does not try Patroni's login on each log host.

**Tests.** `test_postgres_patroni_login.py`.

**Open.** An independent model-run test of this fix found that Patroni 3.0.2 keeps a rotated password's old value in `pgpass` after a reload,
so walwitness copies that: `rejoin` fails, and a failover to the mirror's log took 35 s instead of 3 s.
`test_rejoin_uses_the_rotated_password` is expected to fail; in one run, `patronictl restart` of the standby rewrote the file and `rejoin` succeeded.
