# The model of PostgreSQL made a current primary look like an old disk

**Found by** an independent model-run test of the simulator: `--postgres --seed 306047` on 7ffba72.

**Symptom.** `no_progress`. A term began at a segment boundary, and its primary restarted before the witness had any log. The seal marked
that primary as an old disk, and the only other standby needed log that only this primary had.

**Cause.** The defect was the model's. The sample of a witness without log is empty, here at the end of a WAL file. The model converted
the file's name and the offset to an LSN, looked for the next segment's file, and returned null. On PostgreSQL 15.20 and 18.6,
`pg_read_binary_file(file, 16777216, 0, true) = decode('', 'hex')` is true.

**Fix.** The model reads the file that the statement names. A missing file still gives null. No check has changed.

**Test.** `PrimaryThatRestartsAtASegmentBoundaryIsNotMarkedAsAnOldDisk`.

**Cost.** None. The product is unchanged.
