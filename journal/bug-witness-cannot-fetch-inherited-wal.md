# A new witness could not fetch WAL that the primary had inherited

Found by an independent model-run test of the operator's tools. During an outage of the archive came a switchover, a log host's
crash and the primary's loss. The second witness retried its backfill without end, and a recovery returned 1 of 8 rows.

## Cause

A controller copies inherited segments to the primary's `pg_wal`. A WAL sender refuses every segment up to the last one that the
server has removed, even if the file exists, and the witness took that error for a temporary one.

## Fix

After that error, the witness reads the segment through `walwitness.wal_range`, a setting of the module that shows bytes of such a
file to a role with `REPLICATION`. Without the module, the log counts as missing, so the backfill ends and `archive_problem` says so.

Rejected by reading: a grant of `pg_read_binary_file` changes the user's catalog, and existing streams lack it. A copy by the
controller needs a new message, and a second writer of the witness's log.

## Test and cost

`test_new_witness_fetches_the_inherited_backlog_from_the_primary`. Such a backfill takes one SQL connection, and one round trip
per MiB. The primary needs the new module.
