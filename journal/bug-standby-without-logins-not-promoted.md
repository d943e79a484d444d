# A standby that admitted no login could not replace a lost primary

**Found by** independent model-run tests of failovers.

**Symptom.** The primary was lost while it had locked `pg_authid`, or during a transaction with over 64 subtransactions in which the
standby had restarted. No standby was ever promoted. A standby with such a lock also never found a new witness.

**Cause.** Every step of a promotion is SQL. Each login reads `pg_authid` (`check_hba` calls `get_role_oid`), and the postmaster
admits none until the standby's snapshot is complete (`ProcArrayApplyRecoveryInfo`). Only WAL from the primary or the end of
recovery changes either, and a module in `session_preload_libraries` loads after the login.

**Fix.** The agent recognizes the state from process titles. It waits until no witness has a primary, no usable node answers, and the
node's WAL reaches the owner's end. It copies what only a mirror has. It then ends recovery in single-user mode, which aborts those transactions on a new timeline,
and starts the node as a standby with `unverified_log`. The rest is an ordinary failover. That already accepts a candidate on a later
timeline only if the fork is at or after the sealed end, so a wrong decision of the agent costs a rewind and no commit. If another node
becomes the primary, the agent rejoins its own. It also rejoins a locked standby that does not stream, which gives it the witness's address.

| Alternative | Why it was not built |
|---|---|
| The module releases the locks, or opens the standby early | It needs a restart with `shared_preload_libraries`. A snapshot without the subtransactions would set wrong hint bits |
| The witness appends a record that ends the transactions | The old primary has other bytes at that position of the same timeline, so `pg_rewind` would miss them |
| The witness withholds the lock's record | A promotion must replay it, and needs SQL afterwards |
| The agent promotes the node | Only a controller may claim a term |

**Tests.** The tests with an agent in `test_postgres_catalog_locks.py` and `test_postgres_starting_standby.py`.

**Cost.** Such a failover takes 8 s per replica up to the chosen one, up to 4 s per node that does not answer, and two starts that each
replay from the last restartpoint. It uses one more timeline ID. If the primary returns after the fork, the standby needs a rewind.

**Open.** Without an agent, and under Patroni, nothing can reach the server; expected failures in both files show that. The agent also
does nothing without automatic failover.
