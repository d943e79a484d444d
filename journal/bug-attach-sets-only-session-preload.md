# The default attach left replay, autovacuum and WAL senders without the module

**Symptom.** With only `session_preload_libraries`, a standby could replay into a missing tablespace unnoticed
([bug-missing-tablespace-is-promoted.md](bug-missing-tablespace-is-promoted.md)), and autovacuum could take a transaction ID that a client had seen
([bug-transaction-id-assigned-again.md](bug-transaction-id-assigned-again.md)). The manual advised the other setting, and nothing reported its absence.

**Fix.** `attach` writes both lists. The witness reports the primary's missing restart, and the readiness check a standby's. That closes the common case
by itself, because a server loses its volume at a start, and that start loads the module.

We had rejected this earlier for two reasons, and now accept or limit both:

- `postgresql.auto.conf` hides later edits of the list in other files. The manual says so. No other interface changes a remote node.
- A missing file prevents the start. `attach` and the agent run `LOAD` first, and `stream delete` removes the entry. A missing file in the session list
  already refused every login.

| Decision | Alternative, and its fault |
|---|---|
| The new list extends the value in the files | The value in effect would undo an edit that is waiting for a restart |
| Agents take an advisory lock on the primary, and read the witness's status again under it | A fixed order waits forever for a standby without an agent. The status alone lets two agents each see the other as promotable. An agent may write only its own key in etcd |
| An agent restarts only if nothing else is pending | A lowered `max_connections` keeps a standby from starting, and after three starts the agent replaces its data |
| Only a standby with a tablespace is unpromotable until its restart | Counting the transaction ID would leave every attached stream unprotected, and that case loses no data |
| Such a standby stays a failover's last candidate | Refusing it would end the failovers of every cluster with a tablespace that 0.3.0 has attached |
| A pending restart is a note, and not a problem of `status --check` | Every check would fail from the attach until the primary's next restart |
| The set-up adds `walwitness.enforce = detached` to a node that is not attached | After a restart before the attach, the module would refuse every statement |

**Found by an independent test.**

- The agent stopped a healthy standby that could not start again. `LOAD` does not look for a loaded library whose entry is its exact path, and nothing checked
  `pg_hba.conf`, which a reload only skips. The agent now checks both, and the TLS files. The other standby kept running in every case.
- `attach --no-module` left the set-up's `walwitness.enforce = detached`, which makes `rejoin` take a former primary for an asynchronous one. It now removes that setting with the list's entry.

**Tests.** `test_postgres_shared_preload.py` and `restart_policy_test.cc`. The expected failure of the tablespace that is mounted again unobserved is now a test in that
file, on a standby that `attach` has configured.

**Cost.** One restart of each node. Clusters of 0.3.0 need a repeated `attach`.
