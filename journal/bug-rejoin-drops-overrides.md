# A rejoin dropped the overrides that `attach` had asked for

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `postgresql.conf` had a `restore_command`, which the operator had overridden with `ALTER SYSTEM`. After a rejoin, the standby refused every read.

**Cause.** The rejoin removed each line of that setting and three others from `postgresql.auto.conf`, whatever its value.

**Fix.** It keeps a line that has the required value. Writing those lines on every node would override a `restore_command` that somebody later puts into
the `postgresql.conf` of a backup.

**Test.** `test_postgres_rejoin_settings.py`.

**Cost.** None. An override that a later `ALTER SYSTEM` has replaced, such as a deposed primary's `default_transaction_read_only`, does not return.
