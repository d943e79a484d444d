# A timeline that began with `archive_mode = off` was reported as archived

An independent model-run test of the operator's tools found it, by two routes: the promotion of a standby with `archive_mode = off`
followed by the advice in `status`, and the manual's recovery of a base backup followed by `attach`. `archived_lsn` advanced and
`archive_problem` was empty, but a recovery of an earlier backup ended at the fork without an error.

PostgreSQL queues a history file only as it writes it, and removes segments unarchived while `archive_mode` is off. The planner left the
primary's own timeline to PostgreSQL, and took each of its removed segments for archived.

A history file without a status file now shows that the timeline began without archiving. The planner records the end of the removed
segments in `pg_wal/archive_status`, copies them from the witness like inherited ones, and queues the remaining segments and the history
file. `archived_lsn` stays until the history file is archived.

Test: `tests/integration/test_postgres_archive_mode.py`.

**Cost.** If the archive has that history file although its status file is missing, an `archive_command` that refuses existing files
fails on it until a controller can read the archive. What a server removed before `attach`, or between an operator's `off` and `on` on one
timeline, no witness has kept, and it is not reported.
