# A copied failover slot decoded rows without a column

**Found by** an independent model-run test of the PostgreSQL clients and connectors.

**Symptom.** Behind an idle slot were a transaction with DDL and rows, a `VACUUM FULL` of the catalogs, and a checkpoint. An agent
copied the slot. After a failover the consumer got the row without its new column and with no error, or the slot failed at every
attempt.

**Cause.** Decoding finds the command IDs of rewritten catalog rows through the files in `pg_logical/mappings`. A standby without
the slot deletes them at each restartpoint, and the copy did not bring them back.

**Fix.** Every rejoin that copies a slot copies the primary's mappings first. It reads the slots afterwards, so a file that the
primary removes in between is needed by none of them. The standby's replay writes the later files. The manual procedure for
PostgreSQL 15 and 16 copies the directory too.

| What decoding also needs | Where a copy gets it |
|---|---|
| WAL from `restart_lsn`, and the snapshot there | Copied with the slot |
| Old catalog rows and commit status | The primary's slot has retained them, and the node's data is older than the copy. Replay invalidates a copy whose rows are removed later |
| Prepared transactions, origins, commit times | Replay |
| Spilled changes | Decoding writes them again |

A demoted primary keeps its own slots, which have retained its mappings.

**Test.** `test_copied_slot_decodes_changes_before_a_catalog_rewrite`.

**Cost.** One query for each mapping file, while the standby is stopped.
