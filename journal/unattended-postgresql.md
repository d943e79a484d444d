# Unattended PostgreSQL on separate machines

## Problem

The [earlier rounds](separate-machines.md) had no PostgreSQL, archive or subscriber, and the lab loses no page
cache. This check was written from the documents, and shares no code with the product's checkers. Its driver
depends on one way of controlling machines, so it is not in the repository.

## Method

A cluster had seven virtual machines. Each of three sites, 30 ms apart, had a database machine (4 vCPUs), and one
for etcd, a controller and a log host (2 vCPUs). The seventh ran the clients, HAProxy, the archive and the subscriber.
Several clusters ran side by side, on PostgreSQL 15 to 18, with mutual TLS, `verify-full` and SCRAM.

| Stream | WAL segment | Cap | Archive command |
|---|---|---|---|
| PostgreSQL | 16 MiB | 512 MiB | Takes 8 s, and accepts an identical file again |
| PostgreSQL | 1 MiB | 512 MiB | Takes 1 s. From round 2, refuses every existing file |
| PostgreSQL, 1.5 MB/s of filler | 1 MiB | 12 MiB, so most outages break a slot | Accepts an identical file again |
| Two of `walkv` | | 512 MiB and 12 MiB | |

Every PostgreSQL node, deposed primaries included, had four writers and two readers. Half of them turned
`confirm_reads` off; one writer canceled slow commits, and one lowered `synchronous_commit`. pgbench ran at 100
transactions/s. Each node had its own subscription, so that one stayed connected to a deposed primary, and a slot that
SQL polled. Each `walkv` node had two writers and two readers.

Each cluster got the same 20 faults, about 30 s apart: 8 power losses (3 with a wiped disk, one silent, one of a
site), 6 partitions (2 one-way), 3 pauses, and 3 switchovers of every stream. The machines exchanged datagrams at 20 Hz,
and the gaps served as the fault log, with a margin of 0.5 s.

| Promise | Check |
|---|---|
| No acknowledged commit is lost, and a refused one is not applied | Every recorded row, pgbench's count and its balances, in the final state |
| One history, never backward | A transaction increments a counter and names itself. Every read must be in the final history, and none below an earlier one of its node |
| A primary's read is current | At least the highest counter that was acknowledged before it was sent |
| Nothing without the witness | No commit or primary read while the node has no two-way link to any log host |
| Clients leave a cut-off primary | After 2.5 s without such a link, `target_session_attrs=read-write` and `/primary` fail |
| Consumers get only confirmed commits | Every subscribed or decoded row is in the final state, with gaps only at a new subscription |
| The archive is complete | A backup from before the faults recovers to the final state, and to a time two thirds into the run. No file is offered with two contents |
| Every fault is repaired | Before the next one: protected, commits, two active standbys, and reads on all three nodes. At the end the nodes are equal |

Each of the 19 checks of the record reported a violation that was inserted into a copy of it. The checks
of consumers, routing, the archive, equality and repair also failed on real defects.

## Rounds

A script followed the runbook in rounds 1 and 2. Later, only the agents acted. Counts exclude pgbench.

| Round | Commit | Faults | PostgreSQL writes | `walkv` writes | Reads | Violations |
|---|---|---|---|---|---|---|
| 1 | `3b372fa`, before the fixes | 40 | 504,003 | 217,947 | 1,221,913 | 81 subscribed and 37 decoded rows that the final state lacked; 183 connections to cut-off primaries; 4 of 6 archives did not recover |
| 2 | `19b9213` | 80 | 912,713 | 422,444 | 2,357,917 | All 4 refusing archives stalled; rewound standbys never started |
| 3 | `049fd34` | 100 | 1,370,254 | 607,900 | 3,475,548 | All 5 refusing archives stalled |
| 4 | `d29e401` | 100 | 1,346,560 | 579,599 | 3,263,472 | None |
| 5 | `e311709`, with lanes | 100 | 1,535,293 | 621,122 | 3,545,125 | None |

No round lost an acknowledged commit or returned a wrong read. Round 5 also had 620,924 pgbench transactions, 1,530,171
subscribed rows, 30 recoveries from the archive, 117 changes of a PostgreSQL primary and 55 faults that broke a
standby's slot. No process crashed, all 75 switchovers succeeded, and steal time was 0.9%.

| Round 5: fault | Pause of the affected PostgreSQL streams: median, longest (s) |
|---|---|
| A database machine: power loss, pause or partition | 1.5 to 2.0 by kind, 2.3 |
| A log host, with its etcd member and controller | 2.8 to 5.5 by kind, 8.1 |
| Power loss of a site for 3 s | 6.9, 7.9 |
| A site is cut off for 10 s | Only two streams with the cap of 12 MiB: 8.3 |

## Findings

- **A rewound standby could lack the WAL from its checkpoint's redo position,** and then waited for it forever as
  `active`. It hit 6 nodes in round 2. `rejoin` now takes a base backup instead, as it did
  after 12 of 100 rewinds in round 5 for this or another cause.
- **A command that refuses existing files stalled the archive,** with an empty `archive_problem`. A node that became the
  primary again offered long-archived files, each took several refusals, and the next promotion started over.
- **Repair can outlast the gap between faults.** In round 5, 292 of 300 PostgreSQL streams and all 200 of `walkv` were whole
  before the next fault, the former in a median of 6.8 s and at most 24.9 s. The other eight were whole after
  one of the next two faults, with no command. Seven of them had the cap of 12 MiB. In the cases examined in round 3, a rewind
  took 12 s over the 30 ms link, the slot broke meanwhile, and a base backup followed. There, a stream paused for 21.9 s
  when its primary failed during such a repair.
- **A slot with `failover = true` did not survive promotions this frequent.** On 17 it followed one, and on 18 it ended 2 minutes into the
  faults; later primaries lacked it. The subscriber's rows were a correct prefix. Whether the copies had
  simply not become usable between the faults was not examined.

Two reports were the check's own errors. It first took every `walkv` read without `READONLY` for a primary's, and in round 2 it waited
90 s for an archive that needed longer, and that was complete afterwards. In round 1 a power loss also cut short its unsynced edit of
`postgresql.conf`, so that round's repair times mean nothing.

## Later checks

Each used a new driver and checker, written from the documents, with one and two witnesses.

| Commit | Machines | Faults | Result |
|---|---|---|---|
| `8f5187d` | Separate | 32, and 201 primaries that failed during a step of an add or a removal | No violation |
| `49a336d` | Separate | 12 | The record was not kept |
| `40ba7f9` | Separate | 36 on two clusters | No commit lost, and 12 right recoveries from the archive. Repairs took at most 27.8 s. A backfill began below a connected reader, which 4161a15 fixed |
| `3f4a628` | One | 67 | No violation |
| `9b37146` | Separate | Unknown | The record was lost before it was checked |
| `7bb0925` | One | 250 on PostgreSQL 15 and 18, and 107 on `walkv` | No commit lost and no wrong read. [A history file was offered with two contents](wal-archive.md#restored-copies) |

The last one had 405 changes of a primary, 194 wiped disks, 583,305 acknowledged writes, 856,913 reads and 316,287 subscribed rows. Every
fault was repaired within 17.5 s with no command, and each of its 14 checks detected an inserted violation. Four archives were recovered to the final
state; in two more rounds the driver split the archive, so those say nothing about it. It used TLS except for PostgreSQL's logins, lost no unsynced write, and did not look
for gaps in the subscribed rows.

## Limits

The agents ran under a restart loop, not systemd, and HAProxy had a configuration of its own. etcd was never wiped or restored.
The power loss keeps `O_DIRECT` writes and tears no block. The load is a few MB/s per log host, far from the lanes' limit.
The clusters share one fault schedule, so 100 faults are 20 on five clusters.
