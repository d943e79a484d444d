# A base backup succeeds and does not recover

An independent model-run test of the operator's tools ran `pg_basebackup` back to back through a switchover. In 3 of 5 runs, one exited with 0 and its recovery failed with
"WAL ends before end of online backup". No commit of the stream was lost.

**Cause.** The former primary runs on between the seal and its stop. The backup writes its end record there, past the fork, and waits for no witness.

**Tried, and undone.** The module waited at the end of `BASE_BACKUP` and `pg_backup_stop` for the witness to confirm the end record, and failed the backup otherwise.
Three runs of the script then gave no bad backup with `shared_preload_libraries`. But:

- With only `session_preload_libraries`, which `attach` sets, a physical WAL sender has no module, so `pg_basebackup` stayed unchecked.
- At the cap, or without an active standby, the witness confirms no log until the standby that this backup creates streams. Such a backup had to succeed
  with a warning, and a promotion could still drop its end.
- The module cannot tell a sealed witness from an unreachable one, so every backup failed during an outage of the witness. Base backups must not depend on
  the witness, and two tests of that had to be changed.

Ending backups at the primary's seal was considered. `Seal` does not say whether the primary stays, and it would miss a backup that starts later, or a primary that is cut off.

**Open.** The manual asks for a new backup after each promotion. `test_postgres_backup_past_the_fork.py` is expected to fail.
