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

**No design can do without an answer.** A primary that hears from nobody cannot tell an outage of the witness from its own deposal. Its backup cannot be made
to recover along the successor's timeline either: the backup's checkpoint and its pages are already past the fork. So somebody must answer, but that need not be the witness.

**Fix** (`postgres_module/base_backup.cc`). The module waits for the witness as before. If that stays silent, it creates a file in the data directory. A controller's routine probe
of the primary lists such files, and so does the agent. Either then reads the stream's record, and removes the files that it had listed if the record
names this incarnation and no claim names another node. Every promotion needs such a claim, so none had begun when the backup ended. `attach` now
[sets `shared_preload_libraries`](bug-attach-sets-only-session-preload.md), which answers the first objection above.

| Rejected | Fault |
|---|---|
| Succeed if the witness has closed its connection, and fail if it is silent | A witness that has crashed can return and be sealed |
| Write `recovery_target_timeline = current` into an unconfirmed backup | Its recovery would succeed on the abandoned branch, without the later commits and without an error |
| Ask etcd at once | A primary that is cut off from the witness and the controllers, but not from etcd, would get its answer just before the failover |
| Answer in the probe that sees the file | Built. `promote` begins with such a probe, and let a backup succeed 0.5 s before its own claim. A probe now answers 5 s later |
| A setting in place of the file | It needs the control lock and a reload, and backups would copy its value |

**The promoted standby.** An independent test ran backups of every node through 15 promotions. No former primary's backup ended past a fork. But in 4 of 5 promotions on PostgreSQL 18,
a backup of the promoted standby succeeded with its end at the new timeline's first record. The server refuses that only after `recovery_end_command`, about 200 ms later, and
no witness has the record before then. The module now fails a standby's backup once its promotion is triggered.

**Tests.** `test_postgres_backup_past_the_fork.py`. `test_held_senders_block_no_base_backup_and_no_shutdown` runs no controller, so it now removes the file itself.

**Cost.** One round trip to the witness per backup. Without the witness a backup takes about 20 s longer, and it fails if no controller and no agent reaches both etcd and the primary for
30 s. A backup that succeeds with the warning does not recover through the archive if the primary is lost before any witness has its end.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

So
`pg_basebackup` and `pg_backup_stop` wait for the witness before they return:

| What happens after the backup's end | Result |
|---|---|
| The witness has the backup's last record | Success |
| After 3 s it lacks the record but confirms the term, as in a throttled stream | Success with a warning |
| After a further `confirmation_timeout`, a controller or the agent confirms that no promotion has begun | Success with a warning |
| Nothing answers for a further 30 s, as on a former primary | Error 57P03 |

After such a warning, the backup's end is only on the primary. Take another backup if the primary is lost before commits
resume.
