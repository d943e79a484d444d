# No override promoted a failed primary after its successor was lost

**Found by** an independent model-run review of the [demotion](bug-switchover-destroys-last-copy.md).

**Symptom.** After a failover of two nodes, the new primary was lost before the old one's rewind. That one was the only
complete database, but `promote --allow-data-loss` refused it, and a controller stopped it whenever it started.

**Cause.** A former primary can have log past the fork, so its status made it unusable for every purpose.

**Fix.** A former primary that runs as a standby reports `fork_lsn`, from the slot of its term and the history. A demoted one,
whose successor missed its last log, takes it from the timelines. `promote --to NODE --allow-data-loss` starts the term
there, unless a usable node can get that far. The witness drops the successor's log, and takes the rest of the node's own as
log of the new term. A controller leaves such a standby running while no primary is connected; the module refuses its reads.

The successor's commits cannot be kept, because the node's pages can hold changes from past the fork. Letting the node continue
as a primary was rejected: its timeline would not be the newest in the archive.

**Test.** `test_failed_primary_is_promoted_with_an_override_once_its_successor_is_lost`, after a crash, after a controller's
shutdown, and without the witness.

**Cost.** `DatabaseStatus` has one more optional field. The operator must create `standby.signal`.
