# A term starts on a backup that is recovered at the primary's address

**Found by** an independent model-run test of the operator's tools. **Open.**

**Symptom.** Every node was lost, and a base backup was recovered at the primary's address while the stream still existed. `attach` then timed out
and blamed `pg_hba.conf`. `status` said that the primary commits nothing, although it committed asynchronously, and advised that `attach`.
It needs a recovery that lasts until a controller has seen it.

**Cause.** `describe_unusable_state` takes the copy, which has `recovery.signal` and no term, for the restarted primary, and a controller activates the next
term. The seal saw the server in recovery, so `plan_handover` creates no slot, and `ConfigurationChange::configure_primary` returns early.
The witness's slot never exists, and a repeated `attach` waits for the witness before it changes anything.

**Workaround.** Run `stream delete --force` before the recovery.

**Not tried.** A controller could refuse a primary that is in archive recovery, and `attach` could name the missing slot.

**Test.** `test_backup_recovered_without_stream_delete_is_attached` in `tests/integration/test_postgres_replacement.py` is expected to fail.
