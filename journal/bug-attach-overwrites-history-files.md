# An attach overwrote the history files of abandoned timelines

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A cluster was recovered to a time before two promotions, with `recovery_target_timeline = current`, and attached. Its `archive_command`
overwrote files. A recovery of the former timeline then succeeded with 20 of 40 rows.

**Cause.** The controller took each ID between a timeline and its parent for one that a promotion had skipped. If `pg_wal` lacked its history file, it
wrote one and had it archived. Here PostgreSQL had skipped those IDs, because the archive had their files.

**Fix.** Until a stream's first promotion, the controller writes no history file of a skipped ID, and counts it as archived.

**Test.** `test_postgres_replacement.py::test_attach_overwrites_no_history_file_of_an_abandoned_timeline`.

**Cost.** None.

**Limit.** The stream does not record its first timeline. By reading, the files can still be written after a promotion whose archive position is unknown,
or at most that of the recovery's fork. This was not reproduced.
