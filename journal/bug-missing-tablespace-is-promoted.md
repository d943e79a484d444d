# A standby without a tablespace's volume was promoted, and a rejoin then deleted the only copy

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A standby restarted with an empty tablespace directory. It streamed and was promotable. After a failover, `rejoin`
rewound the former primary from it, which removed the tablespace there too.

**Cause.** PostgreSQL starts without a tablespace, and only a rejoin looked at the node's own links.

**Fix.** The node's state names a link in `pg_tblspc` that has no directory of the server's version. Such a standby is unusable, so
it is never promoted; an unready one would be, as the last candidate. A rejoin replaces nothing while the primary lacks one.

**Still open.** If the standby replays a change of that tablespace first, PostgreSQL creates the directories again
(`TablespaceCreateDbspace`), and the other files are missing as on any server that lost data files. Only a check before the replay
could see it, and systemd starts the server without walwitness. Give the unit `RequiresMountsFor=`.

**Test.** `test_postgres_missing_tablespace.py`.

**Cost.** A failover waits for the volume, or for an empty directory from the operator, even if the tablespace held only temporary
files: a standby cannot tell that without reading every database. Each query of a standby's state lists its tablespaces' top directories.
