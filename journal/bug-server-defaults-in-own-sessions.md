# Server defaults and login triggers broke the product's own sessions

**Found by** independent model-run tests of failovers and of the module.

**Symptom.** With `default_transaction_isolation = serializable`, a stream was never protected, switchovers were refused,
and the standbys' agents answered 503. With a login trigger on PostgreSQL 17, no new term ever committed, and controllers
stopped one node after another.

**Cause.** The controller, the witness and the agent each had their own list of session options, and two lists lacked the
isolation level. The witness's login fired the trigger, whose statements waited for that witness.

**Fix.** All of them use `make_session_options`. The module skips login triggers for a superuser or replication role whose
`application_name` starts with `walwitness_`. The option `event_triggers=off` would not do: it needs a superuser, and
PostgreSQL 15 and 16 refuse it. `session_replication_role` does not stop a trigger that is `ENABLE ALWAYS`. Without the
module, the login that precedes the witness's first acknowledgement commits locally.

**Tests.** `test_postgres_server_defaults.py`.

**Cost.** An audit trigger does not see those logins; `log_connections` does. Without the module, a trigger that writes
still blocks a controller's new connections while the witness is down.
