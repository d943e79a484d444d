# Skipped timeline IDs stopped witnesses, `pg_receivewal` and archive followers

Found by an independent model-run test of PostgreSQL failovers. The archive follower's case was already documented.

## Symptoms

All need `archive_mode = on`, with which a promotion skips seven IDs.

- After a switchover during which the old primary entered a new segment, the new primary never committed. Its witness got
  `requested WAL segment ... has already been removed` forever.
- After any switchover, `pg_receivewal` got the same error from the new primary.
- A standby that follows the archive adopted timeline 2, and refused timeline 9.

## Causes

The candidate looks for newer timelines once more when it is promoted, and adopts the file of a skipped ID. Its new history
then lists that ID as an empty ancestor. A WAL sender reads the fork's segment from the next timeline's file, which an empty
timeline lacks.

The archiver takes history files in ascending order. A follower adopts the last ID that it finds without a gap, and leaves it
only for a descendant.

## Fix

- A promotion that skips IDs sets `recovery_end_command`. It runs after the server has written the history file and before
  the server leaves recovery, and removes the empty ancestor. The next archive round resets the setting, which the readiness
  check already required to be empty.
- For existing histories, `WalDownload` starts at a multiple of the sender's message size, so that the error comes exactly at
  the fork's segment, and continues on the real timeline.
- The first skipped ID of a fork is archived after all higher IDs, so a follower finds them all at once. The primary's segments
  [wait for it](bug-own-segments-archived-before-inherited.md).

Rejected by reading:

| Option | Fault |
|---|---|
| Skip no IDs | A restored copy and an `archive_command` that overwrites would destroy WAL unnoticed |
| List every skipped ID as an ancestor | Each needs a copy of the fork's segment on every node, and a recovery can read a restored copy's segment |
| A file that the candidate cannot adopt | A restart before the promotion would fail |
| Edit the history after the promotion | The witness can have stored the first version |

## Tests

`test_pg_receivewal_resumes_on_the_new_primary`, `test_witness_passes_a_fork_with_an_empty_ancestor_timeline` and
`test_standby_that_follows_the_archive_passes_a_switchover`.
`test_history_files_reach_a_slow_archive_before_the_new_timeline` and `SkippedTimelinesAndSegmentsDoNotStarveEachOther` asserted
the ascending order, which is the fault. They now assert the new order.

## Cost

A promotion that skips IDs runs three more statements and one shell command. No format changes. `pg_receivewal` still cannot
cross a fork that release 0.2.0 made on a database node; it can on the witness.
