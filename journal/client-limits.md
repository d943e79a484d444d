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

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

### Limits

Each listener accepts the stated number of connections, or the stated fraction of the open file limit if that is less.
256 descriptors are reserved for the journal. Every handshake must end within 10 s.

| Listener | Connections | Other limits |
|---|---|---|
| Native protocol | 16,384 outside sessions, or 1/4; 1,024 without a request; 16 per certificate of a database node or monitor. Idle ones are closed first, or after 60 s | A connection is not read beyond 256 requests or 16 MiB. Beyond 256 MiB in all, or 32 MiB of incomplete frames, the largest is closed |
| PostgreSQL | 4,096, or 1/4; 64 per stream, where a replica displaces other clients; 512 unauthenticated, or 1/8 | 10,000 bytes per message; 30 s of silence |
| Redis | 10,000, or 1/2 | 128 MiB and 1,048,576 arguments per request; `client_memory` in all, and half of it per reply. A client with half of it in unread replies and 4,096 waiting requests is closed after `commit_timeout` |
| Monitoring | 256, or 1/16 | 8 KiB and 10 s per request |
