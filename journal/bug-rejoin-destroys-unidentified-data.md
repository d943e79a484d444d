# A rejoin destroyed data that it had not identified

Found by independent model-run tests of the operator's tools and of PostgreSQL failovers.

| Symptom | Cause | Fix |
|---|---|---|
| After an interrupted base backup, a standby with a truncated tablespace was promoted | `pg_basebackup` wrote tablespaces in place, before the node was marked | Tablespaces are staged. The control file is removed before the first change, and returns last. A missing tablespace marks the node at once |
| The node's `.pem` key was replaced by the primary's | Only four file extensions were kept | Only PostgreSQL's own entries are replaced |
| The running primary of a cloned stream was overwritten | Only the system identifier was compared | `attach` and `rejoin` record the stream in `walwitness_node.stream`. The directory's server must be the one at the node's address |
| A marker of an interrupted rejoin skipped every check of a directory that had been replaced since | The marker held only the system identifier | It covers only the control file that was checked |
| An agent rewound a primary that had committed alone under an override | Only `promote --allow-data-loss` counted as a loss | A former primary with an override, or without a witness in its settings, needs `--discard-lost-commits` |

A base backup used to replace the whole directory. It now replaces the content of each of PostgreSQL's directories, so a
linked or mounted `pg_wal` stays. A link to a directory of the primary is refused; a file that the primary can see shows it.

Reading the names of keys from the server's settings was rejected, because commands, includes and extensions name files too.

## Tests

`test_postgres_rejoin_files.py`.

## Cost

A node keeps its own server logs, and gets none of the primary's other files. With tablespaces or a linked `pg_wal`,
`--restore-command` gives up the old data first; on the last other node, `pg_basebackup` runs instead.

## Remaining

- A stopped clone that release 0.2.0 attached has no `walwitness_node.stream`. It is recognized by its slot, but only if the
  caller may read the other stream's record.
