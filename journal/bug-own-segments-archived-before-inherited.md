# A new primary archived its own segments before inherited ones

Recorded as not fixed in [wal-archive.md](wal-archive.md), and reproduced by an independent model-run test of the known defects.

## Symptom

The primary failed while its archiver was six segments behind. The archive soon held the new primary's first segment, but not
the six before it. A recovery succeeded with 2 of 10 rows, and neither `pg_stat_archiver` nor `archive_problem` showed a fault.

## Cause

A controller copies inherited segments from the witness after the promotion, while the archiver already runs.

## Fix

Before the promotion, the candidate gets an archive barrier: a directory in `pg_wal/archive_status` that is named like a status
file, and sorts between the earlier timelines and the new one. The archiver takes it for an orphan, cannot unlink it, and ends
its pass there. A controller removes it once every inherited file is archived, lost past the cap, or refused. A file that failed
before a success is tried again first, because that success can be the end of an outage.

Copying the backlog before the promotion would delay the failover by up to the cap. Changing `archive_command` conflicts with
Patroni, pgBackRest's check and `archive_library`.

An outage that begins after the new history file is archived looks like a refusal of every inherited file. The barrier then goes,
and `archive_problem` reports the files until they are archived. A command that pushes later `.ready` files by itself, as
pgBackRest's asynchronous mode does, is not held by the barrier. `archive_mode = always` gets none.

An independent model-run test of this fix found barriers on standbys: `pg_rewind` copies its source's, and a former primary
keeps its own. After a promotion without a controller, however much later, such a node archived no segment. A controller now
removes the barriers of each standby that it verifies. The same test found that a primary keeps its barrier while no witness is
connected or no controller runs, even after an override, and so fills its disk.

A barrier is now a lease. Each round of a controller renews its modification time, and the module removes it after 5 minutes without
that, or at once when `walwitness.enforce` is not `on`. It checks before each commit, which needs neither an agent nor
`shared_preload_libraries`. A round without the witness would not have covered lost controllers, or those of release 0.2.0, which know no barrier.

An independent model-run test of pgBackRest found that `archive-push-queue-max` stopped archiving after every promotion. That option
measures the file of each `.ready` entry, and failed on the barrier, which in turn waited for a success. The barrier now has a dangling
link in `pg_wal`: pgBackRest does not follow it, and the archiver does. For any other command that the barrier breaks, controllers stop
renewing it while the archiver fails and the primary has every inherited segment. After an outage of over 5 minutes, the lowest skipped
history file can therefore follow the first segments, until a controller's next round. Every barrier needs a name that ends in `.ready`
(`pgarch_readyXlog`), and with `session_preload_libraries` the archiver has no module that could wait instead.

## Tests

`test_inherited_segments_reach_the_archive_before_the_new_timeline`, `KeepsItsBarrierUntilEachInheritedFileIsArchivedOrRefused`
and `test_postgres_archive_barrier.py`.

## Cost

After a promotion, the primary archives no segment of its own until a controller has worked through the backlog, and keeps that
WAL meanwhile. Under controllers of release 0.2.0 that lasts 5 minutes, and `archive_problem` does not show it. After an expiry the
primary's segments can precede inherited ones, which `archived_lsn` and the server's log show. Each session takes one more `stat` call,
and each commit does while a barrier exists. The agent also removes an expired barrier, which covers `--no-module`; with neither, it stays until a controller
runs.
