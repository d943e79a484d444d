# A starting WAL sender counted as an unnamed replication client

**Found by** one failure of `test_attach_and_detach_fail_no_transaction` on PostgreSQL 18.

**Symptom.** With `session_preload_libraries`, the stream was unprotected for one check, because "replication client '' can receive
commits that a failover loses". No such client existed, and `attach` failed if it read that status. Nothing was lost.

**Cause.** `pg_stat_replication` joins two sources. The sessions come from a snapshot, which the transaction takes at its first read of
any session. The WAL senders are read anew at each scan. PostgreSQL 18 lists a session before its authentication, without a `usesysid`
and with an empty `application_name`. If one of this system's own replication connections completed its login between the witness's
first and last read of the view, the last one had a row without a name. An exiting sender keeps its name in the snapshot.

**Fix.** The query omits rows without a `usesysid`. The result is that of a query at the time of the snapshot, when that session could
receive nothing. A real unnamed client has a `usesysid`, which every role can read. Omitting empty names would hide that client, and
`state` is hidden from the witness for other roles.

| Other query | Effect of a starting session |
|---|---|
| The state query's free WAL senders | Same mistake, and fixed. At the limit, a controller would have ended a client's sender without need |
| Senders that a demotion or an eviction ends | The view is read once, so the window is far shorter. Ending a login costs its client a retry |
| Sessions that block a replay | A login can be ended too, and is retried |
| The readiness check's free connections | It counts, and does occupy a connection. At the limit, one of this system's own can cause a warning until the next check |
| Senders with the witness's name | It counts once it has that name, as it does when it streams. An idle one is omitted from the next check on |
| All others | They select by a name, a state or a process type that it does not have |

Before 18, a session is listed after its login, and gets its name in the next function call. That window remains, and was never seen.

**Tests.** `test_postgres_starting_sender.py` takes each statement from the server's log, and completes a login between its snapshot and
its scan. Both tests fail without the fix on 18, and pass either way on earlier versions. With one client that reconnected continuously
under an internal name, a real witness logged 1 false report in 40 s without the fix, and none with it.

**Cost.** None.

## An idle sender counted too

**Found by** one failure of `test_member_follows_the_witness_while_no_standby_is_open` on PostgreSQL 15, where `attach` printed the same reason.
That run's server log is lost. The likely client is Patroni: a member that is to follow another node opens an unnamed replication connection to the leader, only
to read its timeline. The window before PostgreSQL 18 would look the same. Both senders are idle, and receive nothing.

**Fix.** The module lists the senders that are not idle in `walwitness.active_senders`, and only those count. A list of the idle ones would miss a sender that exits during the query.
A grace period for new senders would let `attach` print "protected" beside a real consumer.

**Test.** The unnamed client now must not be reported while it is idle, and must be once it streams.
