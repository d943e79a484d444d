# A healthy tablespace passed for a missing volume

**Found by** an independent model-run test of the fix in [bug-missing-tablespace-is-promoted.md](bug-missing-tablespace-is-promoted.md).

## Replay

**Symptom.** With `shared_preload_libraries`, a standby did not start after `rejoin --base-backup` if `CREATE TABLESPACE` had run during the backup. Neither did
one that crashed after a tablespace was created, dropped and created again at one location. If the new tablespace had files, a primary refused statements instead.

**Cause.** The module took a link without a directory at the replay of `CREATE TABLESPACE` for a missing volume. But a plain-format backup copies the link of a new
tablespace without its directory. And the repeated replay of `DROP TABLESPACE` removed the marker and the directory of the later tablespace.

**Fix** (`postgres_module/tablespaces.cc`).

- A replay that starts before the end of a backup checks a creation only if the tablespace has a record. No base backup has one; a rewound node does.
- If a tablespace with a higher OID links the same location, the module removes the dropped one's link before the redo routine can follow it. The directory that
  the dropped tablespace's creation would leave below a mount point then survives, so that creation requires the later tablespace's directory too.

| Rejected | Fault |
|---|---|
| Check a creation only if the tablespace has a record | A node that stops within 10 s of the creation has none. And the replayed `DROP` still removes a marked, empty directory |
| Skip the check only until the backup's end | A backup of a standby ends at its minimum recovery point, which can precede the creation |
| Create the marker again after the `DROP` | A crash in between loses it |

**Test.** `test_postgres_tablespace_replay.py`: the cases with `dropped_one`, `location_of` and `during_a_backup` in their names.

**Cost.** If a backup's recovery is interrupted and continues without the volume, the repeated creation of an unmarked tablespace goes unchecked. With only
`session_preload_libraries`, or after an OID wraparound between the two tablespaces, the replayed `DROP` still removes the later one's marker.

## Attach

**Symptom.** After `stream delete` and a `DROP TABLESPACE` that failed, a new `attach` made the primary refuse every statement, if the module's settings had been
reset meanwhile. After a manual switchover, the former primary was an unusable standby.

**Cause.** The failed `DROP` removed a marker, which no controller replaces on a detached server, and `stream delete` had left its record.

**Tried, and undone.** `stream delete` deleted each record whose marker existed. An independent model-run test of that change restarted a detached standby
without its volume. The next attach accepted it, and a failover promoted it without that tablespace's tables. With the record, the attach refuses it.

**Open.** The message names the repair. `test_nodes_that_lose_their_markers_while_detached_are_attached_again` is expected to fail.
