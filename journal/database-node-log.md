# A database node's log, state and roles

## Problem

A database node changes role while records are in flight. A sealed primary can stay the primary, a
deposed one must apply part of its tail and drop the rest, and a promoted replica holds log that is
not committed until activation. Each transition must apply every surviving record once, and no other.
These choices came from reasoning about crash points and were checked in simulation; none is a
measured trade-off.

## One applier for all roles

The first plan was to run `LogReader` on a replica and to apply from `LogWriter`'s memory on a
primary. Every role change would then hand a partly decoded record and a commit position from one to
the other, and a synchronizing node, which has neither, would need a third path.

Instead the log is the only interface between the roles. The writer, the receiver or a copy appends
to it, and one `LogApplier` delivers min(`commit_lsn`, durable record boundary). A cache of the
newest appended bytes, shared with the writer's slabs, avoids the disk read. Carrying records into a
new term then needs no code: activation raises `commit_lsn`. The public `LogReader` is the receiver
and the applier put together.

The cost is that a primary verifies and decompresses its own records before it applies them.

## The history is the only reason to truncate

`Synchronize` could cut the log at the sealed end `E`. But the claimed term may never become active,
and a later attempt can seal the other member and find a longer log. Telling a client at that point
that its write was abandoned could be wrong. So `Synchronize` only extends the log. The truncation
and `abandon_records` happen together, when an active history is adopted.

The truncation is ordered before the metadata that names the new history. In the opposite order a
crash leaves an abandoned branch below the new timeline's start, where recovery treats it as
committed.

## A copy is applied while it runs

`LogFetcher` first marked only the end of a copy as a record boundary. A replica that is further
behind than its log capacity could then never be promoted: nothing is applied, so nothing is
checkpointed or released. The copy now scans the records, and `Synchronize` carries a lower bound of
the committed log.

## A replica's retention has a hard cap

The rule "always keep the log from the most advanced other active replica" is right for a primary.
On a replica it turns one offline peer into an outage: the healthy replica's log fills, it stops
reporting progress, and the witness throttles the stream because both replicas lag. A replica
therefore gives that rule three quarters of its space. The primary and the witness still keep the
log.

## An unreadable record

A resync is always correct but copies the whole database, and the witness often still has the log.
A replica first truncates at the unreadable record and reconnects. It resyncs if the witness refuses,
or if the same record fails again. A configured primary does not truncate, because its tail can be
the only copy; it reports itself unusable.
