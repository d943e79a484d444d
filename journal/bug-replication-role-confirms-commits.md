# Any replication role could confirm commits

An independent model-run test of access control found it. With every log host frozen, a backup role ran `pg_receivewal --synchronous` under
the witness's `application_name`, and a commit was acknowledged. The server and the module identified the witness by that name alone.

`attach` and `rejoin` now record the stream's replication user in `walwitness_node.witness_role`. The module counts a flush position
only from that role or the bootstrap superuser, and accepts a term exchange only from that role or a superuser. With
`shared_preload_libraries` it also refuses to stream to other roles under a name that starts with `walwitness_`. The witness's slot
would be no proof, because any replication role can take it while it is free.

A commit cannot read the catalogs, so each process looks up the role beforehand: at its login, and after a change of the
setting or of any role. The first version ignored changes of roles, as an independent model-run review found. With
`session_preload_libraries`, a session that outlived a `DROP ROLE` and `CREATE ROLE` kept the old OID, so its commit waited for
`confirmation_timeout` although the witness had it. A second review found the same in a transaction that was open during the
change, so each commit now processes pending invalidations first (`test_postgres_recreated_role.py`). A commit that already waits
during the change cannot do that. So every transaction without an ID publishes the OID in shared memory, and the waiting commit accepts
that one too. The witness's own session commits every second.

A stream that an earlier release attached has no such setting until an operator adds it. A default of `walwitness` would stop the
commits of a stream with another user during the upgrade. A replication role can still drop slots, and with
`session_preload_libraries` it can make waiting commits time out.

Test: `tests/integration/test_postgres_module_roles.py`.

**Cost.** Each commit processes pending invalidations, and each session looks up the role at its login and after a change of any role.
Neither was measured. A witness that logs in as another role confirms nothing.
