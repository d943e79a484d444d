# The read-only report reached the wrong clients

Independent model-run tests found two faults in how a primary without a confirmation reports itself.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a 3 s outage of the witness, PgBouncer refused `target_session_attrs=read-write` for good | It repeats the parameters of a pool's first server connection, and the module had falsified one | The module omits the parameter, so libpq asks with `SHOW transaction_read_only` | `test_postgres_pooler.py` |
| A logical consumer with several hosts chose a deposed primary | Only ordinary sessions were probed | Replication connections to a database are probed too. Their `SHOW` passes no hook, so they get the false parameter | `test_postgres_consumer_routing.py` |

An independent model-run test of this fix found that asyncpg never runs `SHOW`, and so always chose the deposed primary. The module now
also sends the false value directly after the first ReadyForQuery, in the same write. A driver parses it with the login, whereas
PgBouncer has already stored the parameters that it repeats. A pooler that tracks the parameter would apply it to a client, so the end
of the session's first statement restores the true value. `test_clients_skip_a_primary_until_it_confirms_its_term` asserts both values,
where it had asserted that none was sent.

**Cost.** Clients of a pool that opened during an outage run one more query when they connect. A driver that reads only the parameter
does not skip such a primary if it has `confirm_reads = off`. libpq, asyncpg 0.31 and Debian's PgBouncer were tested.
