# A rejoin discarded the local commits of a primary without the module

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `attach --no-module`, a cut-off primary committed with `synchronous_commit = local`. After the failover, `rejoin`
rewound it without `--discard-lost-commits`.

**Cause.** The check read only `walwitness.enforce` and `synchronous_standby_names`.

**Fix.** It also refuses `synchronous_commit = off` or `local`, unless a preload setting names the module.

A value that was reverted, or set for a role, a database or a session, leaves no trace in those files, and neither does a canceled wait.
A commit record does not tell whether its client got a reply. So on a stream without the module, a rejoin now reads the former primary's WAL
past the fork, and refuses if that has a commit or a prepared transaction, or is gone. The commits of probes and seals do not count. Keeping
the discarded WAL instead was rejected: it is of no use without the data that the rewind changes.

**Test.** `test_postgres_rejoin_without_module.py`.

**Cost.** Without the module, most failovers under load leave such a commit, and so can an automatic `ANALYZE`. The former primary then
needs `--discard-lost-commits`, and with two nodes commits wait for that. Streams with the module are not affected.
