# A replica truncated the only copy of the log behind a checksum error

**Found by** an independent model-run review of the journal.

**Symptom.** With commit 50 damaged on the replica and commit 150 on the primary, every commit had an intact copy, until
the replica started and truncated its log at commit 50.

**Cause.** `RoleCoordinator` waited for another copy after an I/O error, but not after a checksum error.

**Fix.** The replica waits for `CopyFinder` in both cases. That alone would block `--allow-data-loss`, so after a checksum
error the replica reports its log as ending at the damage, and discards the rest when a claim synchronizes it.

**Tests.** In `tests/integration/test_damaged_copies.py`: `test_replica_keeps_the_only_copy_of_the_log_behind_damage`,
and two tests of the ends of the wait.

**Cost.** The repair starts one round trip later. This fix had two gaps, so [the replay now reads the damaged bytes from
another node](bug-two-damaged-copies.md).
