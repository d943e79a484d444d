# A controller waited for a failed primary, and deposed a busy one

**Found by** independent model-run tests of the documented limits and of the clients.

**A move delayed the failover.** If the primary hung just after `move --new-term` had claimed its term, commits paused for 5.3 to 5.5 s
instead of 1.4 s. The command renewed its claim while it waited for the seal, and a controller looked only at the claim's age. While a claim
keeps the primary, the controller now runs its usual failure detection, and supersedes the claim if the primary has failed.

**A blocked removal deposed the primary.** With two witnesses, a primary that computed a transaction for 20 s sent its mirror no log, so the
mirror was removed as slow. That removal needs the primary's answer. After 2 s the controller replaced the blocked change with a new term,
which was allowed to promote a replica. That term now keeps the primary, and starts only once it answers. A primary that has really failed is
still found by the failure detection.

**A move deposed a busy primary.** A transaction of several seconds that began during `move --new-term` kept the primary from answering its
seal. The sealed witness refused its busy reports, so a controller took it for failed. A sealed witness now accepts them, a sealed primary keeps
sending them, and a controller promotes nobody while they arrive (`test_move_of_busy_primary.py`). Commits wait for the transaction, as they do
without a move.

A long `READONLY` transaction that began between the primary's synchronization and the activation still deposed it, because it reported only to the old witness.
`Synchronize` now carries the new witness's address in an optional field, and a witness accepts a report of an earlier term from its own primary. Holding
such requests while the node is sealed would have made `READONLY` depend on the witness.

**Tests.** `RepairTest.FailoverDoesNotWaitForAMoveThatNeedsThePrimary` and `WitnessFailureTest.BlockedRemovalDeposesNoPrimaryThatCommits`.

**Cost.** If the controller cannot reach a primary that commits, a removal stays unfinished until it can.
