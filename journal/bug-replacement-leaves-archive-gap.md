# The recovery through an export left a gap in the archive

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Every database node was lost while segments were unarchived. The manual's recovery restored them from `journal export`, and the new stream
showed no archive problem. The same base backup then recovered 10 of 82 rows from the archive, without an error.

**Cause.** The manual had `restore_command` read the export's directory. PostgreSQL takes each restored segment for archived, so those never reached the
archive. A new stream knows nothing of WAL that its primary removed before `attach`.

**Fix.** The procedure now stores the export's files in the archive first, and recovers only from there. No program changed, so `status` still cannot
see a gap from before `attach`. An independent model-run test of the new steps copied the files as root, so the server could not read them. The
manual now names the permission, and has the recovery's end checked.

**Test.** `test_postgres_replacement.py::test_archive_stays_whole_after_a_recovery_through_an_export`.

**Cost.** None.
