# A term starts on a backup that is recovered at the primary's address

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Every node was lost, and a base backup was recovered at the primary's address while the stream still existed. `attach` then timed out
and blamed `pg_hba.conf`. `status` said that the primary commits nothing, although it committed asynchronously, and advised that `attach`.
It needs a recovery that lasts until a controller has seen it.

**Cause.** `describe_unusable_state` takes the copy, which has `recovery.signal` and no term, for the restarted primary, and a controller activates the next
term. The seal saw the server in recovery, so `plan_handover` creates no slot, and `ConfigurationChange::configure_primary` returns early.
The witness's slot never exists, and a repeated `attach` waits for the witness before it changes anything.

**Fix.** The seal creates the handover slot also on a detached copy that is still in recovery, so the term continues as if the recovery had ended
before the controller saw it: the witness connects, `status` shows an asynchronous primary, and `attach` finishes.

The wrong status had a second cause, which needs no term. A copy that lacks some of the witness's log is rejected as an old disk, and commits all the
same, because its operator has detached it. `status` derived "commits nothing" from the witness's silence alone. For PostgreSQL it now says only what is
known, and "can commit without its witness" once a controller has seen that. `attach` refuses such a copy at once, and names `stream delete`.

**Rejected.** Refusing every primary in archive recovery leaves the second cause, and makes the result depend on the duration of the recovery. Making the
copy's commits wait would override an explicit `walwitness.enforce = detached`.

**Tests.** `test_backup_recovered_without_stream_delete_is_attached` and `test_status_shows_that_an_outdated_backup_at_the_primarys_address_commits`.
