# A rejoin discarded the commits of an override that had been reverted

**Found by** an independent model-run review of the [rejoin's checks](bug-rejoin-destroys-unidentified-data.md).

**Symptom.** A cut-off primary committed under `walwitness.enforce = allow_data_loss`, while the controllers promoted a standby.
The operator reverted the override, and the rejoin then rewound those commits unasked.

**Cause.** Only the settings showed an override.

**Fix.** Under that override, the module stores the WAL position in `pg_replslot/walwitness.override` after each transaction that
wrote log, before the reply. A rejoin needs `--discard-lost-commits` if that position is past the fork. Nothing has to remove
the file, and no backup or rewind copies it.

| Rejected | Fault |
|---|---|
| A file without a position | Only a controller that has seen the override could remove it |
| A position ahead of the log, written rarely | It blocks the rejoin of an idle database long after the override |
| A WAL record with each commit | The manual tells the operator to drop the slots, after which that WAL is removed |

**Tests.** `test_commits_of_an_overridden_primary_are_not_discarded_unasked` and
`test_override_whose_commits_the_successor_has_does_not_block_the_rejoin`.

**Cost.** One more `fdatasync` per commit while the override lasts; not measured. `detached` records nothing, since it can last
forever, and Patroni's rewind ignores the file.
