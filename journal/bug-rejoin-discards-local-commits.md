# A rejoin discarded the local commits of a primary without the module

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `attach --no-module`, a cut-off primary committed with `synchronous_commit = local`. After the failover, `rejoin`
rewound it without `--discard-lost-commits`.

**Cause.** The check read only `walwitness.enforce` and `synchronous_standby_names`.

**Fix.** It also refuses `synchronous_commit = off` or `local`, unless a preload setting names the module.

**Test.** `test_postgres_rejoin_without_module.py`.

**Cost.** None. Without the module, a value that was reverted, or set for a role, a database or a session, still leaves no trace in the files,
and no code of ours runs in such a server to record it. The test's reverted case is expected to fail.
