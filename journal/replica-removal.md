# Removing a replica

## Problem

`replica remove` read the witness's status, and then edited the registry. In between, the witness
still counted the departing replica as a substitute, so it could break the other slot at its cap. The
edit then left a stream whose only copy of the database was the primary's. Requiring a connected
substitute within half the cap had only narrowed the window: a command can be delayed for any time.
`replica_removal_test.cc` delays the edit, and its promotion after the loss of the primary's disk
failed before the fix.

## Options

| Option | Result |
|---|---|
| The witness breaks the slot under its ordinary rule, then the command edits | Rejected. A broken replica resyncs by itself and is a substitute again before a delayed edit. A failed command also costs a resync |
| The witness keeps a removed replica's slot until another one is usable | Rejected. A node outside the configuration cannot be promoted, and every handover would carry slots of non-members |
| A `leaving` list in the configuration | Rejected. It needs two registry writes and a wait for the witness, and the list outlives a failed command in every later term |
| The witness marks the slot for one (term, revision) | Chosen |

The edit is a compare-and-swap on that (term, revision), so the mark lasts exactly as long as the edit
can succeed. A reconfiguration need not transfer it, and any edit cancels it. Two removals serialize
at the witness, where a marked slot is no substitute. The rule is in the witness's core, so it covers
PostgreSQL streams.

The mark is the moment of the removal. If the remaining replica loses its disk afterwards, commits
wait, as they would after the edit. A slot that was not active when it was marked cannot become active,
because a broken one is marked without a substitute.

At first a `resyncing` slot needed no substitute either, on the assumption that its replica has no usable
state. But a reconfiguration also gives that state to an intact replica whose position no member knows.
Two simulator seeds removed such a replica and then lost the primary's disk; see
[simulation.md](simulation.md#six-progress-failures). A fourth slot state would tell the two apart, at the cost of a new
value in the disk and wire formats. We chose to require the substitute for both. Removing a replica that really is resyncing now
needs `--force` while no other one is usable.

A controller cancels a mark that is five failure timeouts old. It does not complete the removal,
because by then the marked replica may be the only healthy one.

## Resync

`resync` had the same check, and the same race against a removal or a second resync. Here the replica
itself acts, so it sends `BeginResync` with `requires_substitute` before it gives up anything, and the
witness checks and changes the slot in one step.

## Connected

A substitute must be connected. A PostgreSQL session closes only after 30 s of silence, so a standby
without power counted for that long. Closing after 3 s would make a standby with a slow disk
reconnect, so the session stays open and only stops counting.

## Simulation

A million seeds had not shown the remaining race, because the oracle forgot the slots at each edit. It
now reports `last_replica_removed`, and a fault stalls the command while it kills another replica. The
mutation `prepared_removal` restores the race.
