# Failing over unmodified PostgreSQL

## Problem

The reconfiguration procedure assumes a database node that stores a term, refuses older ones, knows
whether it restarted, and copies log on request. PostgreSQL does none of that. It has timelines, but
two promoted standbys choose the same ID, and a promotion cannot be undone. All control must go through
SQL, from any number of controllers and commands that can stall at any statement.

Options marked "not built" were rejected by reasoning, not by measurement.

## When to promote

| Option | Result |
|---|---|
| During Synchronize, as the usual manual procedure does | Not built. Each abandoned attempt leaves a promoted node with a new timeline, which costs a standby and makes the next promotion's ID collide |
| After activation | Chosen. Synchronize only waits for replay. The witness's slot is also created then, so no witness can acknowledge for a term that is not active |

The price is a state in which the configured primary is still in recovery. It reports that it has not
applied the term, and the controller's existing resend finishes the promotion.

## Where the term lives

| Option | Result |
|---|---|
| A table | Not built. A standby cannot write it, and it would replicate |
| A custom setting | Not built. `ALTER SYSTEM` refuses unknown names before version 17 |
| `synchronous_standby_names = walwitness_<term>` | Chosen. It is durable and local, and it is the fence itself |

`ALTER SYSTEM` has no compare-and-swap, so a stalled controller could lower the term. Each change
therefore holds an advisory lock from reading the state to its last statement. Terminating holders of a
lower term was the first design. It does nothing about a stalled holder of the same term, whereas
`idle_session_timeout` handles both with one statement.

## The end of the log

A primary's flush position can lie inside a record, so its seal writes a restore point and reports the
end of that. This is used only if the witness's log is not current. Otherwise the log ends at the witness: a
sealed witness has nothing beyond its own end to give to a standby, and nothing beyond it was
acknowledged.

A standby cannot be told to fetch a range, only where to stream from. Three cases followed:

- Usually it already streams from the sealed witness.
- With the witness dead, a switchover points it at the old primary for the last bytes.
- With `--trust-disk`, the only source is a restarted witness, which refused all readers. The first run
  of that test stalled 168 bytes short on both standbys. A stale witness now serves standbys once it is
  sealed.

## Incarnation

The postmaster's start time. A crashed backend restarts the server without changing it, which is right:
the kernel and the disk are the same, and WAL is flushed before it is sent.

At first a restarted primary needed nobody's permission: the witness dialed it again. The controller
could miss the restart, and would later refuse to replace a dead witness because the primary
"restarted". It now probes each PostgreSQL primary every two failure timeouts.

That freedom lost data. An unreachable witness is replaced by sealing only the primary, and a disk from
before that seal still has the old term's name and slot. In a test, the replaced witness accepted such
a primary and acknowledged a commit on a history that lacked an acknowledged row. The witness now
compares the incarnation before it acknowledges, so a restarted primary waits for a new term, like a
native one. A physical replication connection runs no SQL, so the check opens a second one with
`replication=database`; an ordinary session could be locked out by `max_connections`.

A primary restored from an old disk keeps its timeline ID and soon passes the witness's position with
other bytes. `pg_last_wal_replay_lsn()` gives the end of its crash recovery, but a healthy primary's
witness passes that position too. The driver compares the last 8 KiB with the witness's instead.
`rejoin` makes the same comparison, because `pg_rewind` trusts timeline IDs.

That sample lost commits when the log ended with a segment switch, as an idle log does with
`archive_timeout`. Its last 8 KiB are then zeros in every copy that reaches the boundary. In
`test_postgres_old_disk.py` an old disk stayed the primary without an acknowledged row. The witness's own
comparison reads the whole segment, but the new term began at the boundary, below which it kept no log.

| Option | Result |
|---|---|
| Compare the whole segment | Not built. It has up to 1 GiB, and a response at most 4 MiB |
| Require that crash recovery reached the witness's end | Not built. An old disk that restarts twice passes |
| End the sample at the node's last nonzero byte | Chosen. It then holds the node's switch record and the records before it |

A term that has stored no log can have no sample, so a disk whose `synchronous_standby_names` names an
earlier term is refused too. That case was found by reading.

## The deposed primary

| Option | Result |
|---|---|
| Leave it running | Not built. Clients that look for a writable node find it and wait forever |
| Read-only, with its sessions terminated | Not built. Ending a waiting commit makes its rows visible, so reads show the abandoned history |
| Stop it with `COPY TO PROGRAM` and SIGQUIT | Chosen. A fast shutdown's checkpoint could remove WAL that `pg_rewind` needs |

A switchover therefore needs a rejoin on the old primary's machine.

## Attaching without downtime

Commits must never wait for a witness that cannot acknowledge, and with `require_replica` it cannot
until a standby streams from it. Hence the order: witness, standbys, the primary's setting, the probe,
and last the standbys' setting, which makes them candidates.

Two mistakes:

- The first seal always set `synchronous_standby_names`. Reading the failure detector showed that a
  witness which cannot log in counts as a failed link, whose repair seals the primary: a wrong
  `pg_hba.conf` would have blocked every commit. A seal now leaves an unattached primary's setting alone.
- The first attach to a running server never reported "protected". The witness checked for the module
  on a session that was older than the reload. It now reconnects after each reload.

The settings cannot show that commits wait, because the checkpointer loads them on its own schedule. The
probe commits in a loop while a second session watches for the wait event `SyncRep`.

## Following the guide on Debian

The lab uses `trust` logins and keeps `postgresql.conf` in the data directory, so it could not show what
an operator meets. The guide was therefore followed on five hosts, each a set of Linux namespaces with
its own `/etc`, `/usr` and `/var`: the package, `pg_createcluster`, SCRAM, TLS, and PostgreSQL 15.20. A
script started the units' commands with their user and environment; no systemd was booted.

| Finding | Change |
|---|---|
| `rejoin` without `--config-file` took the failed crash recovery for damage, replaced reusable data with a base backup, and then could not start it | It refuses a directory without `postgresql.conf` before it changes anything |
| Without `--bin-directory`, the error named only the missing program | It names the flag |
| `attach` replaced a standby's `sslmode=verify-full` with the default, `prefer` | That is a problem unless `--sslmode` is given |
| A standby with a `root.crt` for the nodes' authority could not stream, even with `prefer` | The guide installs one file with both authorities, and uses `verify-full` |
| The guide's zones matched no log host, and a host of another zone was chosen silently | `attach` warns, and the guide uses the deployment's zones |
| The guide did not install the command on the nodes, give `postgres` a readable operator key, or set Debian's superuser a password | It does |

A second run took its commands from the corrected guide. pgbench committed 1,460 transactions across
the attach, with none failed, and 296 more until the primary was stopped. After the failover, the
rejoin, the switchback and the second rejoin, both nodes had 1,756 history rows and matching balances.

## Duration

One run each in the lab, PostgreSQL 15.20, idle, 30 ms between regions, on a machine shared with other
jobs. These show where the time goes, and are not a benchmark. Detection comes before the first row.

| Milliseconds | probe | claim | seal | synchronize | activate | notify | Total |
|---|---|---|---|---|---|---|---|
| Failover, controller in the new primary's region | 36 | 36 | 32 | 8 | 37 | 63 | 211 |
| Switchover by a command, which has no delay to the nodes | 17 | 70 | 42 | 12 | 72 | 73 | 291 |

The switchover also spent 5 ms on its pre-copy. `notify` includes the promotion. Each `ALTER SYSTEM`
needs its own round trip, so a distant controller is slower; libpq's pipeline mode was not tried.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

| | |
|---|---|
| `walwitness_standby.unverified_log` | Makes a standby refuse reads while it may have WAL that no witness has |
| `primary_slot_name = walwitness_unverified` | A seal has ended a standby's copying of such WAL |
| `primary_slot_name = walwitness_old_disk` | The node has returned on an old disk |

Every controller keeps one session on each standby, so that a new leader needs no login for a failover. Before each
`CopyBothResponse`, the module tells a witness the postmaster's start time in the parameter `walwitness_sender.incarnation`. Without
the module, the witness asks in a second login.

A node refuses each change if it knows a higher term. To get access, a controller ends sessions that hold advisory lock
8602275989016047219, and the newest replication clients if fewer than two WAL senders are free. After a timeout it logs in
to `template1`, because a locked catalog blocks only its own database. It stops any node whose history has left the
stream's.

A promotion may take any time while the startup process works. It has failed after 4 s without activity, also if one run
of `restore_command` takes that long.

A primary is also replaced if it is shutting down, or after about 15 s in one of these states:

- Its postmaster starts no process. The module distinguishes that from an overload.
- Its data directory or `pg_wal` is full or hangs.

So the former primary is *demoted* instead:

1. The successor streams from it.
2. It gets `standby.signal` and a fast shutdown.
3. The successor receives the shutdown checkpoint, and is promoted. The two logs do not fork.

| Exception | Result |
|---|---|
| The shutdown checkpoint takes over 3 s | An immediate shutdown ends it, once the successor has all WAL. That needs `update_process_title`. The former primary replays its WAL when it starts, and needs no rewind |
| The archiver has a backlog | The successor archives it. If the witness no longer has it, the former primary archives all of it before it stops |
| `archive_command` takes 10 s for one file after the checkpoint | The agent or `rejoin` ends it |
| The former primary fails, refuses the replication role for 10 s, or takes 120 s to stop | The successor is promoted at once, and the former primary needs a rewind |

The former primary's slots are dropped after its start. Its failover slots stay if its agent or `rejoin` starts it.
