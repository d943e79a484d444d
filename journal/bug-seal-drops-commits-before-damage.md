# `--allow-data-loss` dropped intact commits before the damage

**Found by** an independent model-run review of the journal.

**Symptom.** With pipelined commits, a lost primary and one flipped byte in the witness's last batch, the promotion kept 1
or 2 of 200 acknowledged commits, although about 190 preceded the damage.

**Cause.** The seal of a log with a gap above the stored `commit_lsn` ended at that `commit_lsn`, the only record boundary
that the witness knew. It lags by all commits in flight.

**Fix.** The seal scans the records from `commit_lsn` to the first gap, and ends at the last complete one. The same case
now keeps 190 commits. PostgreSQL streams were left out at first, because their scanner aborted without the cluster's
metadata, and so lost every commit of the damaged write. Now only a stream without that metadata ends at `commit_lsn`.

**Tests.** `test_allow_data_loss_keeps_pipelined_commits_before_the_damage` in `tests/integration/test_damaged_copies.py`,
and `tests/integration/test_postgres_damaged_witness.py`.

**Cost.** The seal of such a log reads that range.
