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

**Test.** `test_postgres_missing_tablespace.py`.

**Cost.** A failover waits for the volume, or for an empty directory from the operator, even if the tablespace held only temporary
files: a standby cannot tell that without reading every database. Each query of a node's state lists its tablespaces' top directories.

## Replay that no controller sees

**Found by** independent model-run tests of the markers.

**Symptom.** A volume that was mounted one second after the start lost updates in three of three runs. And if the volume had disappeared under a
running primary, the recovery after a backend's crash created the directory again. The primary kept its term and answered without those rows.

**Cause.** Only controllers and rejoins looked at the markers. A backend's crash keeps the incarnation, so the controller took the missing marker for
the effect of a failed `DROP TABLESPACE`, and created a new one.

**Fix** (`postgres_module/tablespaces.cc`).

- With `shared_preload_libraries`, the module wraps the redo routines in `RmgrTable`, which the startup process inherits. Before a record that can create a
  tablespace's directory, it stops the server if the link exists and the directory does not. That needs no marker, and covers a start, a crash and a
  running standby. PostgreSQL does the same if the link dangles. The first record also checks the markers, since an earlier replay can have left a directory.
- With either setting, a primary's first statement after a start, a crash or a promotion invalidates the record of a tablespace that has files without
  its marker. That precedes the controller's statement, which now keeps an invalid record. The primary refuses statements with 58030, so the witness's
  disk probe reports a stall, and the controller's probe then finds it unusable.

| Rejected | Fault |
|---|---|
| Refuse every start without the directory | A tablespace of temporary files on an ephemeral disk is empty after each reboot |
| Error 57P03 | Built. The witness stayed connected, so no controller suspected the primary, and none replaced it |
| `attach` sets `restart_after_crash = off` | Every backend's crash would cost a failover |
| `attach` sets `shared_preload_libraries` | `postgresql.auto.conf` would hide later edits of that list, also Patroni's, and a missing file would prevent the start. [Adopted later](bug-attach-sets-only-session-preload.md) |
| Link `pg_tblspc/OID` to `LOCATION/PG_VERSION_CATALOGVERSION/..`, which dangles without the volume | Not built. It needs no module, but base backups and `pg_tablespace_location` copy the link's text |
| A link with a numeric name in `base`, on which `ResetUnloggedRelations` fails while it dangles | Not built. After `DROP TABLESPACE`, no crash recovery would succeed until a controller has removed it |

**Test.** `test_postgres_tablespace_replay.py`, and `test_postgres_missing_tablespace.py`. Its cases that need a replay without the volume now use
`session_preload_libraries`.

**Cost.** Replay calls `stat` once per block reference outside the default tablespaces; we did not measure that. A standby without its volume stops at the first
change, and no longer answers for other tables. A crash between a failed `DROP TABLESPACE` and the next probe costs a failover and a base backup, as a restart did.
After a crash between the removal of a dropped tablespace's directory and that of its link, the operator may have to create the directory.

An independent model-run test of this fix found four faults. Two are fixed: a repeated replay of `CREATE TABLESPACE` created the directory below the mount point,
and that standby was promoted with 226 of 1,100 rows; and `attach` judged markers that a detached server had lost. A third is fixed below. One remains, and is an expected failure in
`test_postgres_tablespace_replay.py`: a tar backup lists a tablespace that was dropped while it ran, and its recovery stops at the empty location. The check stays,
because the fault that it closes loses data and this one does not.

**Still open.** With only `session_preload_libraries`, no code of the module runs in the startup process. Changes are then lost unnoticed if the volume is mounted
again before a controller, a rejoin or a primary's first statement has seen the wrong directory, or if the tablespace has no marker yet.
With `--no-module`, a backend's crash stays unnoticed too. With
`shared_preload_libraries`, the same holds for a running server if an earlier replay has left a directory below the mount point, or if the
volume disappears between the check and the record's replay.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

| A volume is missing on | Effect | Remedy |
|---|---|---|
| A node that has restarted with the module | The server stops before it replays a change of that tablespace | Mount the volume, and start the server |
| Another standby | It is not promoted | Mount the volume, and restart it. If it has replayed such a change, `status` asks for a rejoin |
| Another primary that has replayed such a change, after a restart or a backend's crash | It refuses statements with error 58030, and is replaced within about 15 s | Mount the volume, and rejoin it |

Before its restart with the module, a node can lose changes unnoticed if the volume returns before a controller has
looked. A standby with a tablespace is therefore not promotable until that restart. A switchover refuses it, and a
failover takes it only if no standby is promotable.
