# `stream delete` discarded the only copy of unarchived WAL

Found by an independent model-run test of the operator's tools. After a failover with a lagging archiver, the command succeeded
silently, and a recovery then returned 3 of 18 rows.

The command checked only that the primary had every commit, not that it had archived what it inherited.

It now plans an archive round from the primary's files and the witness's state, waits up to 20 s for the inherited files, and then
refuses. `--force` skips that. Either way, it removes the archive barriers of all nodes.

Tests: `test_delete_is_refused_until_the_inherited_files_are_archived` and
`test_forced_delete_lets_the_primary_archive_its_own_segments`.

Cost: without `--force`, a stream that has an archive and has had a promotion is deleted only while its witness answers.
