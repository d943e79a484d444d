# Who owns a slot and a name

## Problem

A base backup of the only standby inherits `primary_slot_name` and the password. With the real standby
down, the copy advanced the slot, the witness released 80 MiB, the stream showed as protected, and no
node could take over. A second `walkv` that ran for 3 s under a live node's name left its address in the
node record. Controllers copied it into the configuration, and the next failover never finished.

## Slots

| Option | Result |
|---|---|
| Compare the peer's IP address | A copy on the same host passes, and a standby behind NAT fails |
| A token in `primary_conninfo` or the data directory | `cp -a` and a disk snapshot copy it. Rotating it needs a controller, restarts the WAL receiver, and a copy that connects while the real node is down still has the current one |
| Send a challenge in a keepalive, and read it from `pg_stat_wal_receiver` | Without `pg_read_all_stats`, that view shows only the PID. Clusters attached by 0.1.0 have no such grant |
| **Ask the node at the configured address for its position** | Chosen |

The last option does not identify a session at all. `IDENTIFY_SYSTEM` on a standby returns what it has
flushed on the timeline that it replays (`GetStandbyFlushRecPtr`), needs only the `REPLICATION`
attribute, and meets no recovery conflict. The slot never passes that answer, so nothing has to be stored
across a restart or a move. Every session starts as a reader without a slot, which also serves a standby
that is not yet consistent and so cannot answer. The slot goes to the most advanced session that the
answer covers; giving it to the first one would let a slow copy hold it back.

The costs: a slot lags by up to one tick (100 ms) plus a round trip, each standby has one more WAL
sender, and a standby that the log host cannot log in to counts as disconnected. Such a standby could not
become the primary either.

A native replica has an incarnation, so one `GetDatabaseStatus` per session identifies it exactly.
Comparing the advertised address instead would pass a copy of a whole machine, which advertises the same.

## Names

A lease on the node record would make a restarted node wait for its own lease, add a renewal per node
and second, and not see a holder that runs 0.1.0. An identity in the data directory would refuse a
replaced disk and accept a copy. So a starting node asks the process at the record's address for its name
and a random ID. The ID is needed because a changed `--advertise` can still lead to the node itself.

- A holder that is paused loses the name, and takes it back when the other process is gone. The first
  draft let the earlier process always win. A machine that returned after a week would then have stopped
  its replacement, which may be the primary by then.
- Two processes that cannot reach each other would overwrite the record in turn. The later one exits when
  the record that it replaced comes back with a higher revision.
- A node of another kind or stream is refused even while the holder is down. Otherwise the order of
  starts after a reboot would decide whether `walkv` or `serve` gets the host name, and `serve` would
  take the name of a PostgreSQL node, which answers no probe. Changing the default name of `walkv` would
  have renamed existing members at an upgrade.

A native copy with its own address that starts while the real node is down cannot be told from a node
that moved. It becomes the replica, and can take over.
