# The export of a short or retired log looked complete

**Found by** independent model-run tests of storage, of the operator's tools and of two witnesses.

**Symptom.** `journal export` exited with 0 and `is_end_uncertain=false` although acknowledged commits were missing: on a
former witness, on a host that had started once after losing the end of its journal, and on one of two witnesses. The
runbook's check of `term` passed each time.

**Cause.** The export looked only at the journal's `is_recovered_short`, which the first batch after a start clears. The
lasting fact is the stream's `is_log_complete`. Witnesses also change within a term, and the manifest had no revision.

**Fix.** `OfflineStream::describe_uncertain_end` reads the stream's metadata. The export fails unless the log is complete
and belongs to a counted witness, or was copied from a sealed term. `verify` fails if a listed witness has lost its end. A
stopped host cannot know what happened later, so the manifest has `revision` and `witnesses`, the command says to export
each witness, and the runbook compares the exports.

**Tests.** In `tests/integration/test_offline_tools.py`: `test_lost_end_is_still_reported_after_a_restart`,
`test_export_of_a_former_witness_fails` and `test_export_of_a_replaced_witness_has_an_older_revision`.

**A gap in this fix**, found by an independent model-run test of it. Only the end was checked. The export of a new witness that
was still backfilling lacked the unarchived WAL, and PostgreSQL recovered 1 of 8 rows without an error. The export now fails if
it starts above the stored `archived_lsn`, and names the previous log hosts. Without an archive it cannot know where the reader's
log ends, so it only names them. `tests/integration/test_postgres_export.py` shows it.

**Cost.** Three new fields in `manifest.json`, and a last column in `journal list`. The export of a former witness is still
written, but exits with 1.
