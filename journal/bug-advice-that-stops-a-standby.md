# `status` advised a call that shut a standby down

**Found by** an independent model-run test of failovers.

**Symptom.** After the primary restarted with a higher `max_connections`, `status` advised `pg_wal_replay_resume()` for
the standbys. That call ended the server, which could not start again. A failover made the same call.

**Cause.** PostgreSQL pauses replay when one of five settings is below the primary's, and no SQL function tells that pause
from an operator's.

**Fix.** The readiness check reads the primary's values from the standby's control file, and names each setting with the
value that it needs. A promotion does not resume such a pause.

**Test.** `test_status_names_the_settings_that_stop_a_standby`, which also checks the file's layout on each version.

**Cost.** One read of 4 bytes per setting and check.
