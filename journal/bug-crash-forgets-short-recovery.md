# A crash just after a start made streams forget that their log is short

**Found by** an independent model-run review of the journal.

**Symptom.** A log host with 8 streams started on an old copy of its disk, and crashed after its first batch. Then 5 to 7
exports succeeded without the acknowledged commits, and `promote --trust-disk` accepted those streams.

**Cause.** The first batch cleared `is_recovered_short`, before the streams of other lanes had saved
`is_log_complete=false`.

**Fix.** No batch clears the flag. The journal's owner calls `acknowledge_short_recovery` once all its saves are durable,
and the manifest checkpoint that clears the flag covers them. The start does not wait for it.

**Tests.** `tests/integration/test_interrupted_recovery.py`, and `RecoveryTest.RemembersAShortRecoveryUntilItIsAcknowledged`,
which replaces a test that required the faulty rule.

**Cost.** One more checkpoint after a short recovery. A crash before it makes the next start short too. An ignored second
copy of a stream still does not record the loss.
