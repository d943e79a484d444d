# A switchover's candidate sent unverified log to its consumers

An independent model-run test of the PostgreSQL module found it. `pg_recvlogical` on a candidate received a waiting commit during an
interrupted switchover, and the standby that was finally promoted lacked it.

The module held no WAL sender in recovery, on the assumption that a standby has only confirmed log. A handover, a base backup and a
`restore_command` all break it. A standby's senders, logical and physical, now wait under the same condition as its reads.

The same test found that with `session_preload_libraries`, any user's connection option reset `walwitness_standby.unverified_log`.
The server stores the option before the module loads, refuses it afterwards, and continues with the default instead of the configured
value. The module now requests a reload in that case, which precedes the first statement.

Tests: `test_standby_in_a_handover_sends_no_log_until_it_is_verified` and
`test_connection_option_of_a_user_does_not_reset_unverified_log`. A restarted standby's consumers now wait until it has caught up.

**Cost.** A standby's consumers get no log whenever it refuses reads: during a handover, and after a restart until it has caught up. A
session with such a connection option reloads the configuration once. Neither delay was measured.
