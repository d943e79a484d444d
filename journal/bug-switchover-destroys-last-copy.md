# After a switchover of two nodes, one machine's failure destroyed the database

Found by an independent model-run test of PostgreSQL failovers.

## Symptoms

The new primary's machine was lost after `promote`. Before the former primary's rewind, no command could promote that node.
During it, the only remaining data directory was half rewritten. The same held for three nodes while the third was down.

## Causes

- The controller stopped every former primary with SIGQUIT, after the fork. It always had log that its successor lacked.
- `pg_rewind` ran in place, whether or not another copy existed.
- After its copy was complete, a rejoin waited for a primary once more before it made the node startable.

## Fix

- If no other replica could take over, the former primary is [demoted](../docs/postgresql-protocol.md#demotion): the
  successor receives its shutdown checkpoint before the promotion. The shutdown follows the activation, so an attempt that fails
  leaves the primary running, and each node's side can be repeated by any controller.
- Unless another standby streams, a rejoin rewinds a local copy and then installs it. Nothing after that needs the primary.

Rejected by reading:

| Option | Fault |
|---|---|
| Shut down before the seal | If the witness then fails, the restarted primary needs `--trust-disk` |
| Crash a backend with `standby.signal` in place | Commits wait for crash recovery, and an overflowed snapshot never opens the standby |
| Demote in every switchover | Commits would wait for a checkpoint although another standby could take over |

In the simulator, which then had no timeout for the successor's wait, seeds 41 and 103 stalled on a first version: a former
primary with its successor's start time waited for the promotion, which waited for it.

On PostgreSQL 17, a first version lost a failover slot in one of three runs. The agent began its rejoin before the shutdown, did
not notice the demotion, and left the slot unsynchronized, so a controller dropped it. The stopped node's failover slots are now
marked as synchronized, with or without a primary.

An independent model-run review found two regressions of the demotion:

- `promote` exited with an error after a shutdown checkpoint of 9 s, although the switchover then ended. It now waits while the
  successor receives the final log.
- After the loss of the witness, a demoted node got a base backup. Its new slot began below its oldest segment, and it has no
  minimum recovery position. Its checkpoint now shows that its log reaches the slot.

## Tests

`test_postgres_demotion.py` and `test_postgres_demotion_delays.py`.
`test_last_other_copy_is_unchanged_until_its_rewind_is_complete` and
`test_complete_copy_is_installed_although_the_primary_is_lost` in `test_postgres_rejoin_files.py`.

## Cost

Such a switchover pauses commits for a shutdown checkpoint, and needs the replication login from one node to the other. A rewind
of the last other node copies its data locally, and needs the space for that. The record has the new setting `demoted_primary`.
An agent of release 0.2.0 takes a demotion for an operator's shutdown, and waits.

## Later fixes

[The failed primary as the last copy](bug-failed-primary-not-promotable.md), and
[a hanging archive command](bug-archive-command-blocks-demotion.md).
