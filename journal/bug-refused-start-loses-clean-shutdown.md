# A refused start lost the watermark of a clean shutdown

**Found by** an independent model-run review of the journal.

**Symptom.** After a clean shutdown, a reboot and one refused start, a log host got a new incarnation. With the primary
lost too, failover waited for `--trust-disk`.

**Cause.** The refused start left an empty watermark file, so the next one did not look for the shutdown record. Under the
host's own name, it had also deleted the record.

**Fix.** A file without a watermark counts as missing. `open_journal` stores the record's watermark in the file before
recovery can refuse the start.

**Tests.** `test_refused_name_keeps_the_incarnation_of_a_clean_shutdown` in `tests/integration/test_damaged_copies.py`,
and `RecoveryTest.KeepsTheTrustedWatermarkOfARefusedStart`.

**Cost.** The start after such a refusal can need etcd. A second reboot before it still loses a consumed watermark.
