# Keeping control of a PostgreSQL node that clients share

## Problem

The driver controls a node through the same locks, connections, WAL senders and slots that its clients
use. In 0.1.0 one `pg_advisory_lock` call by any role blocked every failover, and our own sessions kept
a smart shutdown from ending while the stream showed as serving.

Options marked "not built" were rejected by reasoning, not by measurement.

## The lock

| Option | Result |
|---|---|
| A temporary replication slot | Not built. Only privileged roles can create one, but it needs a free slot, and 0.1.0 would not respect it |
| A table lock | Not built. A standby grants no lock that conflicts with itself |
| End the sessions that hold the key | Not enough: a prepared transaction has no session, and a client can reconnect |
| Be first in the key's queue, on a second connection | Not built. It excludes 0.1.0 exactly, but the lock would no longer end with the session that acts |
| Hold any key of a range, and see no other control session with one | Chosen. Only a superuser can pose as a control session |

The key of 0.1.0 lies in that range and is tried first, for 20 rounds in which other holders are ended.
So the versions exclude each other, with one exception: a client holds the old key through those rounds,
releases it during the operation, and a controller of 0.1.0 then acts on the same node.

## Connections, WAL senders and slots

| Taken by clients | Remedy |
|---|---|
| `max_connections`, by superusers too | On SQLSTATE 53300 the session reconnects with `replication=database`, which counts against `max_wal_senders` |
| `max_wal_senders` | An operation ends the newest foreign senders until two are left |
| `max_replication_slots` | The term's slot is dropped first, and its successor is copied from the retention slot |

The first version freed senders only after the activation. The test then burned 167 terms in 90 s,
because the new witness copies from the primary before that.

Making every control connection a WAL sender would also have solved the smart shutdown, which ignores
senders. But a node may have only four, and senders skip `session_preload_libraries`, so the witness's
monitor would have found no module and declared the primary asynchronous.

## A primary that streams but admits nobody

An open session cannot tell that the postmaster is stopping, unless it is a superuser's: `postmaster.pid`
then says `stopping`, and the driver closes its connections. The witness opens a new connection every 2 s.

Ending the witness's stream would have triggered a failover by itself. It would also hang the remaining
clients' commits, and so the shutdown, whenever no standby can take over. The witness keeps streaming
and reports a stall instead.

Only SQLSTATE 57P03 counts, or no answer within 15 s from the address that the stream uses. libpq shows
a handshake's SQLSTATE only in verbose messages; the earlier match on "password" depended on `lc_messages`.

## A rewound node

`pg_rewind` sets the consistency point to the primary's position at its end, but copies `pg_wal` as it was
at its start. Until the node has streamed the difference it refuses SQL, so nobody can repoint it. A list
of log hosts in `primary_conninfo` would miss hosts that are added later. `rejoin` copies the difference
from the witness instead. Without that, the test's node still refused connections after 90 s.
