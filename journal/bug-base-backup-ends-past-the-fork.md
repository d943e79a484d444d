# A base backup succeeds and does not recover

An independent model-run test of the operator's tools ran `pg_basebackup` back to back through a switchover. In 3 of 5 runs, one exited with 0 and its recovery failed with
"WAL ends before end of online backup". No commit of the stream was lost.

**Cause.** The former primary runs on between the seal and its stop. The backup writes its end record there, past the fork, and waits for no witness.

**Fix.** The module waits for the witness to confirm the end record: in a WAL sender before the CopyDone of `BASE_BACKUP`, and in a session after the statement that
ran `pg_backup_stop`. That statement already confirmed the term, but before it wrote the record.

A backup cannot always wait for the log: at the cap, or without an active standby, the witness confirms none until the standby that this backup creates streams.
So after 3 s a confirmation of the term is accepted, with a warning. A sealed or unreachable witness gives neither, and the backup fails. A rejoin skips the
check with `confirm_reads = off`, because it confirms its copy itself, and must not depend on the witness's SQL session at the cap.

**Cost.** A backup fails at its very end if the witness is unreachable for 3 s plus `confirmation_timeout`. One at the cap takes 3 s longer. The wait can write one empty
record into the next segment.

**Tests.** `test_postgres_backup_past_the_fork.py`. `test_waiting_commit_in_a_base_backup_blocks_no_promotion` needs a backup of a primary that is cut off from its witness,
and now takes it with `confirm_reads = off`.

**Open.**

- With only `session_preload_libraries`, the server loads no module into a physical WAL sender, so `pg_basebackup` is unchecked. That case of
  `test_base_backup_succeeds_only_with_the_witness` is expected to fail. Terminating backups at the primary's seal was considered and not built. `Seal` does not say
  whether the primary stays, so each change of witness would end every long backup. A new field would still miss a backup that starts after the seal, and a primary that is cut off.
- A backup that ended with the warning does not recover through the archive if a promotion then drops its end record. Failing it would keep Patroni and operators
  from creating the standby that commits wait for.
