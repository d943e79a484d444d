#include "postgres_control/node/control_lock.h"

namespace walwitness::postgres {
namespace {

// Any role can take any advisory lock, so no single key can be the lock. A control session owns it
// once it holds some key with the high half of first_key, and sees no other control session that
// holds one, in any database. first_key is preferred, and other sessions that hold or await it
// are ended. A random key remains for a holder that cannot be
// ended, such as a prepared transaction.
//
// The server ends the session of an owner that is paused or cut off, so the lock is free again
// within a request's timeout.
constexpr std::string_view kLockStatements = R"(SET idle_session_timeout = '2s'; DO $$
DECLARE
  first_key CONSTANT bigint := 8602275989016047219;
  attempt_count int := 0;
  has_key bool;
  has_other_holder bool;
BEGIN LOOP
  has_key := pg_try_advisory_lock(first_key);
  IF NOT has_key AND attempt_count >= 20 THEN
    has_key := pg_try_advisory_lock((first_key >> 32 << 32) + (random() * 1e9)::int);
  END IF;
  WITH holders AS MATERIALIZED (SELECT pid, objid, granted,
        database = (SELECT oid FROM pg_database WHERE datname = current_database()) AS is_local
      FROM pg_locks
      WHERE locktype = 'advisory' AND classid::bigint = first_key >> 32 AND pid <> pg_backend_pid()),
    sessions AS MATERIALIZED (SELECT holders.*, rolsuper
        AND application_name = current_setting('application_name') AS is_control
      FROM holders, pg_stat_get_activity(holders.pid) AS activity
        JOIN pg_roles ON pg_roles.oid = activity.usesysid)
  SELECT bool_or(CASE WHEN is_control THEN granted
      WHEN objid::bigint = first_key & 4294967295 AND is_local AND NOT has_key
        THEN pg_terminate_backend(pid) IS NULL END)
    INTO has_other_holder FROM sessions;
  EXIT WHEN has_key AND has_other_holder IS NOT TRUE;
  IF has_other_holder IS NOT TRUE THEN attempt_count := attempt_count + 1; END IF;
  PERFORM pg_advisory_unlock_all(), pg_stat_clear_snapshot(), pg_sleep(0.001 + random() * 0.004);
END LOOP; PERFORM pg_stat_clear_snapshot(); END $$; )";

}  // namespace

std::string_view get_lock_statements() {
  return kLockStatements;
}

std::string_view get_unlock_statements() {
  return "SELECT pg_advisory_unlock_all(); SET idle_session_timeout = 0";
}

}  // namespace walwitness::postgres
