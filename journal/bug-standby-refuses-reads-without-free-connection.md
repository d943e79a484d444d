# A restarted standby refused reads while the primary had no free connection

**Found by** an independent model-run test of standby reads.

**Symptom.** The witness had lost its SQL session on the primary, and clients had taken all of `max_connections`. A standby that restarted then gave 57P03
until two connections were free.

**Cause.** The witness confirms its term for a new standby session by a query on the primary, and ran that only in its monitoring session.

**Fix.** If that session fails while a standby waits, the witness asks over a connection with `replication=database`, as it already does for the primary's
incarnation. That runs SQL, but takes one of `max_wal_senders`.

| Alternative | Why it was not built |
|---|---|
| Take a keepalive on the WAL connection as the proof | It echoes nothing, so it can be older than the standby's connection |
| Monitor only over a replication connection | That does not load `session_preload_libraries`, so it cannot check the module |

**Test.** `test_restarted_standby_answers_while_the_primary_has_no_free_connection`.

**Cost.** One WAL sender for one query. The standby waits up to 1 s longer than with a session, and until a WAL sender is free if clients have taken those too.
