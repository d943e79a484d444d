# After a silent log host was replaced, standbys never synchronized slots again

**Found by** an independent model-run test of logical replication.

**Symptom.** On 17 and 18, the copies of failover slots stopped advancing while the stream showed as protected. On 18.1,
every later promotion hung.

**Cause.** PostgreSQL's slot synchronization worker has no timeout, and reads a new `primary_conninfo` only between
queries. It kept waiting for the former witness.

**Fix.** The controller ends a worker that is waiting for its source after it has configured a standby, and while a
promotion runs. The postmaster starts a new one. TCP timeouts were rejected, because a paused process's kernel answers.

**Tests.** The two tests of a silent witness in `test_postgres_slot_witness_change.py`.

**Cost.** A healthy worker that is caught inside a query restarts too, and loses copies that are still temporary.
