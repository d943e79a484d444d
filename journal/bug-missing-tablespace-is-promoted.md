# A standby without a tablespace's volume was promoted, and a rejoin then deleted the only copy

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A standby restarted with an empty tablespace directory. It streamed and was promotable. After a failover, `rejoin`
rewound the former primary from it, which removed the tablespace there too.

**Cause.** PostgreSQL starts without a tablespace, and only a rejoin looked at the node's own links.

**Fix.** The node's state names a link in `pg_tblspc` that has no directory of the server's version. Such a standby is unusable, so
it is never promoted; an unready one would be, as the last candidate. A rejoin replaces nothing while the primary lacks one.

If the standby replays a change of that tablespace first, PostgreSQL creates the directories again (`TablespaceCreateDbspace`). So each
tablespace has a marker with a unique name, which a record in `pg_replslot` repeats. Files without the marker make the
standby unusable. The readiness check then invalidates the record, because the volume lacks those changes when it is mounted again.

| Rejected | Fault |
|---|---|
| A check before the start | systemd starts the server without walwitness |
| The directory's inode or birth time | A tablespace that the operator has copied to a new volume would count as lost |
| A comparison with `pg_class` | It needs a session in every database, and replay creates a changed table's file too |
| A marker file | `DROP TABLESPACE` fails on it, but removes an empty directory. A failed one does so too, so a probe gives the term's primary a new marker |

A rejoin also removed the control file of a standby without its volume before it began the base backup. If the primary was lost during
that copy, mounting the volume no longer helped. The data now stays valid until the copy is complete.

An independent model-run test of the first version found two faults. Primaries had no marker, so one that had run crash recovery without the volume
was rewound and later promoted with 29 of 5,001 rows. Such a primary now gets no new term, and its rejoin takes a base backup. And a standby keeps the link
of a dropped tablespace that has an orphaned file, but not the marker, which stopped every failover. Only tablespaces that exist count now.

**Still open.** A tablespace has no marker until the first probe or readiness check after its creation. And if the volume is mounted before one of
those or a rejoin has seen the wrong directory, nothing records the changes that went there. A mount one second after the start lost updates in three of
three runs. PostgreSQL replays them again only after a restart, and only if no restartpoint has passed them. Only code that runs at the server's start could
close this, and neither the agent nor `shared_preload_libraries` is required. `test_tablespace_that_is_mounted_again_unobserved_has_every_table` is expected to fail.

**Test.** `test_postgres_missing_tablespace.py`.

**Cost.** A failover waits for the volume, or for an empty directory from the operator, even if the tablespace held only temporary
files: a standby cannot tell that without reading every database. Each query of a node's state lists its tablespaces' top directories.

**Also open.** An independent model-run test of the primary's markers found that a backend's crash keeps the incarnation. If the volume has disappeared
under the running primary, the directory that its recovery creates gets a new marker, and the primary answers without those rows. No fix was tried.
`test_primary_whose_backend_crashes_without_its_volume_has_every_row` is expected to fail.
