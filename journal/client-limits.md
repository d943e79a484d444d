# Clients and the log's resources

## Memory

500 connections each sent all but the last byte of a 4 MiB frame. A log host with 2 GiB of address space
aborted at the 237th, with an RSS of 1,049 MiB. Every limit was per connection.

A lower frame limit does not help: a real request can have 300 KB, and there can be 16,384 connections.
Pausing the reads at a total would let the same clients block the controller. So each listener adds up what
its clients hold, and disconnects the largest. Disconnecting the oldest would hit a `walkv` client with a
small open transaction first. The same run now peaks at 61 MiB, from 30 MiB.

Unsent responses have a separate total, because 40 real copies can request 640 MiB. At half of it, each
connection's share drops to 512 KiB, so real copies slow down before any is closed.

## Descriptors

Only the log host's native port had a limit relative to the open file limit, and it was read once. Each
listener now takes a fraction of what remains after 256 for the journal, read at every accept. One total
for the process would let the metrics port lock out primaries. A full listener closes an idle connection
instead of the new one, which may be the primary.

## A busy primary

One transaction of 5,000,000 keys kept `walkv`'s only thread busy for longer than the failure timeout. The
controller promoted a replica, which then had to apply the same transaction.

| Option | Result |
|---|---|
| Limit the transaction's size | The time depends on the machine, and a `SCAN` can be as slow |
| Apply a record in steps | Changes `StateMachine` for every database, and covers no read |
| Move the writer's connection to a thread | Two thread handoffs in every commit |
| **A second thread that reports only while the loop is late** | Chosen. Nothing changes on the commit path |

A thread that reports unconditionally would hide a hung primary. It reports only while the database
thread's CPU time advances, and for at most `busy_timeout`.
