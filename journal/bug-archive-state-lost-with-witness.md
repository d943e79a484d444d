# A change of witness lost the archive's state

Found by an independent model-run test of the operator's tools.

## Symptoms

With an archiver ten segments behind, a recovery returned 1 of 12 rows without an error. `archived_lsn` had passed the gap, and
`archive_problem` was empty. It took either a switchover whose witness answered its seal over 100 ms late, or a crash of the new
log host just after a failover.

## Cause

`plan_synchronization` took the state only from a sealed witness of the last term. Without one, the new witness needed no log,
so the previous witnesses were released, and the primary took everything below its oldest segment for archived.

## Fix

`choose_archive_state` takes the state from a sealed witness, a probed one or a previous one, and raises its position to the one
that the sealed primary reports. Each activation records the position in the stream's settings as `archived_lsn`. If nobody
knows more, all later log counts as unarchived, and what no host has is reported as a gap.

The same mistake was in three more places:

- A reported gap was forgotten with its witness. The primary now keeps a marker until `reset-archive`.
- A foreign timeline ID was taken only from sealed witnesses.
- A witness that could not fetch the first byte of a range gave up all of it. It now skips 16 MiB at a time.

The first version did not ask the primary. A switchover without the witness then started from the position of the attach, and
waited for log that had long been archived.

A witness waits up to an hour for a failed host that may have a segment. After 30 s, `archive_problem` names the segment, and the
primary archives later ones.

## Tests

`test_switchover_without_the_witness_archives_the_backlog`, `test_crash_of_the_new_witness_keeps_the_inherited_backlog`,
`test_segment_that_no_host_supplies_is_reported_and_blocks_no_later_one`, `ArchiveHandoverTest` and
`ReportsAGapToANewWitnessUntilAReset`. The skip of 16 MiB has no test.

## Cost

The seal of a primary with an archive uses a second connection, in parallel. The settings gain `archived_lsn`, and `ArchiveState`
a trailing `missing_file`. After the loss of the primary and all witnesses, a gap can be reported that the archive does not have.
