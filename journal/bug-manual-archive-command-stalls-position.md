# PostgreSQL's example `archive_command` stopped `archived_lsn`

Recorded in [wal-archive.md](wal-archive.md), and reproduced by an independent model-run test of the known defects. After a
switchover under load, the archive was complete, but `archived_lsn` stayed below the fork, and the witness kept all later WAL.

## Cause

The new primary repeats the files that its predecessor archived after the last report. `test ! -f ... && cp ...` refuses them, and
without `walwitness.restore_command` nothing could tell that from a failure.

## Fix

- If the command tests that a local path does not exist and ends by writing that path, a controller compares the file there. This
  also covers failovers, in which no record of the old primary can decide.
- A sealed primary reports its position, so a switchover repeats only what was archived after the seal.
- The controller's immediate shutdown of the old primary killed a running command, which can leave a truncated file. It now stops the
  archiver first, and waits up to 1 s for a running command.
- Before that shutdown, the controller passes the stopped archiver's position to the new primary, as a file in `archive_status`. A report
  to the witness would race with the rounds, each of which replaces the last.

Not fixed: a command that refuses duplicates in a script or on another machine still needs `walwitness.restore_command` after a
failover. The lost primary alone knew its last successes, and the archiver reports only that a command has failed (`shell_archive_file`),
so nothing tells a duplicate from a lost file. The same holds for files that a demoted primary archives during its clean shutdown, since it
admits no login then. A crash during `cp` still leaves a truncated file. All are reported.

## Tests and cost

`test_duplicate_that_the_manual_command_refuses_needs_no_restore_command`, `test_switchover_lets_the_running_archive_command_finish`,
`test_switchover_repeats_no_file_of_an_unreadable_archive` and `ArchiveListingTest`. A deposed primary stops up to 1 s and two
statements later. With such a command, the archive is read every 10 s.
