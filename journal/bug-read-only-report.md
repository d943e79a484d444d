# The read-only report reached the wrong clients

Independent model-run tests found two faults in how a primary without a confirmation reports itself.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a 3 s outage of the witness, PgBouncer refused `target_session_attrs=read-write` for good | It repeats the parameters of a pool's first server connection, and the module had falsified one | The module omits the parameter, so libpq asks with `SHOW transaction_read_only` | `test_postgres_pooler.py` |
| A logical consumer with several hosts chose a deposed primary | Only ordinary sessions were probed | Replication connections to a database are probed too. Their `SHOW` passes no hook, so they get the false parameter | `test_postgres_consumer_routing.py` |

Sending the false value after the first ReadyForQuery was not built: a pooler that tracks the parameter would apply it to a client.

A driver that reads only the parameter, and does not fall back to `SHOW`, no longer skips such a primary; its statements fail
with 57P03 there. Only libpq was tested. Clients of a pool that opened during an outage run one more query when they connect.
