# Documented PostgreSQL limits that were examined again

An independent model-run review listed these as possible defects. Each was checked against the code and PostgreSQL's source.

| Case | Result |
|---|---|
| A gap in the archive once its backlog exceeds the cap | [Fixed for a switchover, and without a fix for a failover](bug-switchover-discards-unarchived-wal.md) |
| A history file is offered with two contents, after two quick promotions | Resolved if the archive can be read. Otherwise [no fix is possible](bug-manual-archive-command-stalls-position.md): a refusal looks like any failure. It is reported, and blocks no later file |
| A restored copy writes to the stream's archive, and a recovery to `latest` follows it | No fix is possible. That server is no node, and uses the operator's own `archive_command`. It takes the first free ID, and a recovery the last (`findNewestTimeLine` in `timeline.c`), as without walwitness. The archiver loads no session library. Promotions skip its ID, and `archive_problem` reports it if the archive can be read |
| Patroni cancels a promotion after the hook, and the node stays unusable | [Fixed](bug-patroni-leader-promoted-again.md) by the same rule as a restarted leader, which is the case that was tested |
| Patroni promotes a node without the hook | Refuted as a loss: no witness follows that node, so it acknowledges nothing |
| Patroni rewinds the old primary after `--allow-data-loss`, and stops commits when it loses etcd | No fix is possible outside Patroni, which owns the server and calls no hook before either |
| Under Patroni, a `broken` standby needs a manual rejoin | Open, and documented. The agent repairs no server that Patroni would start at the same time |
| A standby shows a commit just before the primary does | Refuted as a broken promise. The commit has both copies, so it is no longer unconfirmed, and it is not yet acknowledged. No hook precedes a statement's snapshot (`exec_simple_query`) |
| A login on a deposed primary accepts a revoked password | [Fixed](bug-revoked-login-reads-deposed-primary.md) for every statement that reads data. The login itself precedes a session library (`InitPostgres`) |
| Sessions from before `attach`, and WAL senders without `shared_preload_libraries`, lack the module | No fix is possible: nothing loads a library into a running process. The stream is reported as unprotected |
| A restarted standby refuses reads while the witness or the primary is away | No fix is possible. Its disk can be an old copy, and only a confirmed end of the log bounds what it has shown |
| The same while clients use all of the primary's connections | Refuted while the witness keeps its session. Open once that is lost too, until a connection is free. `test_restarted_standby_answers_while_the_primary_has_no_free_connection` has both cases |
