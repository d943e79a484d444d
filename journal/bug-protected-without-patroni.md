# A standby without a running Patroni counted as protection

**Found by** an independent model-run test of Patroni.

**Symptom.** Patroni died on the only standby, which kept streaming. The stream showed as protected, and after the
leader's crash nothing failed over.

**Cause.** The readiness check asked only PostgreSQL.

**Fix.** A standby is promotable only if Patroni has a session on it, and its member key exists, says `running`, and has
no tag that excludes it. The key alone would outlast Patroni by `ttl`. The holder of the leader key is exempt, since its
hook runs the same check.

**Tests.** `test_standby_counts_only_if_patroni_would_elect_it` and `PatroniKeysTest.NamesWhatKeepsAMemberOutOfAnElection`.

**Cost.** One etcd read and one query in each check. With access control, an upgraded stream is unprotected until `attach`
has run again, and `status` says so.
