# Repairs that keep the failover slots and end before the next fault

## Problem

[Round 5](unattended-postgresql.md) left two defects. Slots with `failover = true` vanished on 17 and 18 after
promotions 30 s apart. And 8 of 300 repairs outlasted that gap: a rewind took 12 s, the node's slot broke meanwhile, and
12 of 100 rewinds ended in a base backup.

## Failover slots

The lab reproduces the loss with a stopped consumer and two switchovers. `slotsync.c` explains it:

1. `pg_rewind` and `pg_basebackup` leave `pg_replslot` empty.
2. The worker's new copy reserves the standby's present WAL and `catalog_xmin`, and stays temporary until the primary's
   slot has passed both. That takes a `running_xacts` record (every 15 s), the consumer's acknowledgement, and the
   worker's next cycle (up to 30 s). With an idle consumer it never happens.
3. A promotion drops temporary slots, and the other standbys then drop their good copies as obsolete.

Besides, the first primary had no `primary_conninfo`, so after its rejoin the worker lacked `dbname` and never ran.

| Option | Verdict |
|---|---|
| Log `running_xacts` and wake the worker after a rejoin | Not built. It shortens the interval only for an active consumer |
| `rejoin` copies the slot's state file, its snapshot and its WAL | Kept. The copy is usable when the server starts |
| The readiness check compares each standby's slots with the primary's | Kept. `status` names the slot, a switchover is refused, and a failover prefers another standby |

The state is read after the data, so its `catalog_xmin` is safe for that data, and replay invalidates the copy if the
primary later removes more. The file needs `synced` set and a new checksum; its layout is the same in 17 and 18, and
any other is refused. The snapshot at `restart_lsn` is needed too: without it, decoding can become consistent only
after `confirmed_flush_lsn`, and skips transactions. The recipe for 15 and 16 had that flaw, and now copies the snapshots.

[Later](bug-failover-loses-logical-slot.md), a failover began to wait for a standby with the slot.

## Rewinds

We first suspected the 30 ms round trips. But `pg_rewind` batches its reads; what it copies is every file in the
source's `pg_wal`, recycled ones included.

| Change | Removes |
|---|---|
| The module hides the segments before the fork and after the end of the log from `pg_rewind`'s file list | Up to `max_wal_size` of copying |
| After the rewind, a slot past a quarter of its cap is moved to the end of the log, and the primary supplies what the witness has released | The base backup after a slot broke during the rewind or the replay |
| A former primary with a broken slot is rewound if the primary still has the WAL | The base backup after a short outage with a small cap |
| `walwitness_retention` stays at the redo position of the last confirmed checkpoint | The base backup after a deposed primary made a checkpoint, as it does when Debian starts it at boot |

The last one costs up to one more checkpoint interval of WAL on the primary. The tests of the first and the last fail on
the earlier code. A standby with a broken slot still takes a base backup: with a realistic cap the primary lacks its WAL.

In the lab, with 384 MiB of recycled segments, links of 30 ms and 40 MB/s, and a writer, a former primary streamed again
6.1 s after a switchover, against 10.6 s before. That is one run each, on a busy machine.

## Under systemd

Seven Debian 12 containers ran systemd 252 under `systemd-nspawn`, each with its own network and `sshd`. The commands came
from the guide. Two defects had been hidden by the tests' substitute for `systemctl`:

- The first `walwitness-setup host` never returned. Its units start after etcd, which reports readiness only with a quorum.
- A server that the agent had started was outside `postgresql@.service`. `systemctl stop` left it running, `restart`
  failed, and `pg_lsclusters` showed it as down. The agent now asks a path unit to start that service. `sudo` or polkit
  would do too, but neither is in a minimal system.

Afterwards a power loss with a boot, a crash, a wiped disk, a stop by the operator, a boot of all seven, and a restart
of 12 s during a maintenance pause all ended as documented. The longest repair took 6 s, with no load and no delay.
