# Two witnesses for PostgreSQL

## Problem

[Two witnesses](two-witnesses.md) need a primary that counts a changing set of hosts. PostgreSQL offers
`synchronous_standby_names = 'ANY 1 (a, b)'`, and `syncrep.c` shows three obstacles:

- Each WAL sender computes its own priority when it reloads. An unlisted witness still releases commits until then,
  and `SHOW` in another session proves nothing.
- The protocol carries no `commit_lsn`. A witness forwards all that it has stored, so a leaving witness can have shown
  a standby more WAL than any commit needed.
- A controller's call can arrive late, and would restore a name and a slot that a later revision removed.

## Decision

**The slot is the fence.** A witness streams only through the slot of its name, and the module confirms a read only
while that slot exists. A removal unlists the name, ends the sender, drops the slot, and then writes a restore point.
The end of that record is the barrier. The flush position would not do: on an idle primary it can lie inside a
record, which no witness ever reports.

**The list records its revision**, as a last element that no client has. The other options were only reasoned:

| Where the revision lives | Why not |
|---|---|
| A setting of the module | A second `ALTER SYSTEM` is not atomic with the list, and a primary may have no module |
| An extra slot | Takes one of `max_replication_slots`, and is not atomic either |
| Nowhere: read etcd under the node's lock | After a rollback of etcd, the driver would drop a newer witness without a barrier |

The marker is written only when the names change or a witness leaves, so other edits cause no reload. A leaving
witness needs it even if the primary never listed that witness: the call that would have listed it can still arrive.

**A term starts with the bare name**, which the module of 0.1.0 requires. That module refuses every statement under a
list, and with `session_preload_libraries` old sessions outlive an upgrade. The new module therefore compares the inode
that each session has mapped, and the controller defers the add until none differs.

**A dead witness no longer stops commits, so its slot grows.** Without controllers it would fill the primary's disk,
and so would the retention slot if the dead one is the owner. The other witness advances both to `primary_retention`.

## What was wrong at first

- A restarted standby seemed to need a read floor from the primary, since the mirror can lag what the owner forwarded.
  It does not: only the owner feeds standbys, and its successor has passed the barrier.
- The check for a foreign client counted connections with the witness's own name. A client with the name of the other,
  dead witness is alone with that name. Requiring the slot instead would flag each handshake of the real witness, so
  the check looks for another role, or for `START_REPLICATION` without that slot.
- The promise check took a term's first log host for the whole term. It now needs an outage of every listed witness.

## Measured

`pgbench -N -c8 -R1000 -T58` at scale 4 on PostgreSQL 15, in six labs at once on one machine and disk: three with one
witness and three with two. Each row is a window of 7 s that starts with the fault, and gives the range of the three
labs. Latency runs from the scheduled start. No transaction failed, and CPU steal was 0.9 s in all.

| Witnesses | Fault | Longest gap between commits | p99 | Witnesses restored |
|---|---|---|---|---|
| 2 | None | 10-11 ms | 10-11 ms | |
| 2 | Owner killed | 12-15 ms | 26-120 ms | 2.5-2.6 s |
| 2 | Mirror killed | 15-23 ms | 37-57 ms | 2.3-2.6 s |
| 2 | Owner frozen | 14-16 ms | 14-19 ms | 3.5 s |
| 2 | Mirror frozen | 12-15 ms | 11-15 ms | 3.4-3.5 s |
| 1 | None | 12-17 ms | 10-12 ms | |
| 1 | Killed, twice per lab | 1.4-1.8 s | 1.4-1.8 s | 1.4-1.8 s |
| 1 | Frozen, twice per lab | 1.9-2.4 s | 1.9-2.4 s | 3.4-3.5 s |

The p99 after a kill is 2.4 to 12 times that without a fault, and the cause was not found. All six labs killed a host
at about the same time, so their replacements shared the disk.

With two witnesses, the PostgreSQL campaign ran each of its 35 faults once on PostgreSQL 18 (24 failovers, 96,920
acknowledged transactions) with no violation. On 15, one lab of twelve ended in an error of the lab tool itself: `heal`
failed on a process that was being reaped. It passed after that was fixed, and the other eleven had no violation.

## Why some switchovers spend 0.4 s in `synchronize`

The witnesses are sealed at the same time, and the term ends with the longer log. Standbys stream from the owner. If the mirror's log is longer, the candidate
is repointed to the mirror, and PostgreSQL restarts its stream at the start of the segment.

Nine switchovers at 60 MB/s, with 30 ms between the zones, on tmpfs and a loaded machine:

| Longer log | Runs | `synchronize` (ms) |
|---|---|---|
| The owner's, or neither | 8 | 23 to 37 |
| The mirror's, by 45 kB | 1 | 412: 167 for the new WAL receiver's login, then at most 170 to receive 5 MB again and replay the rest |
| One witness | 1 more | 34 |

Not tried: in a planned change, seal the owner only after the mirror has answered, so that its log is almost always the longer one. The primary's seal takes
several round trips anyway. That would not help a failover, for which the sealed owner would have to copy the mirror's last bytes.

Both were then built. Switchovers between two zones, alternately with each command, with a load scheduled at 32 MB/s, on tmpfs at a load average of 30 to 100:

| Design | Switchovers with a copy in `synchronize` | Its cost |
|---|---|---|
| Before | 3 of 7 | 0.46 to 0.56 s |
| The mirrors are sealed first, and the owner 50 ms after their answers (9f73eceb) | 0 of 7, and 0 of 10 together with the next row | None. Commits continue through the owner during the longer seal |
| The sealed owner copies the mirror's tail | 1 of 10 | 0.15 s, with the command 30 ms away |

The copy was kept, because it also serves a failover. The order of the seals would be a second mechanism for 0.15 s in some switchovers.
