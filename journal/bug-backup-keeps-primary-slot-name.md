# A base backup of a promoted primary could not stream

**Found by** an independent model-run test of adding standbys.

**Symptom.** After a failover, `add-standby` timed out for a new base backup.

**Cause.** The primary still had its `primary_slot_name`, so the copy asked it for a slot that only the witness had.

**Fix.** A primary's configuration clears that setting, after the promotion. Under Patroni, which owns it, nothing changes.

**Test.** `test_postgres_copied_settings.py`.

**Cost.** One reload after each promotion.
