# Slow or large is not failed

## Problem

Release 0.3.0 failed seven scenarios that were taken from public reports about other failover managers. In each, a fixed timeout or the cost of a
probe met work that grows with data, load or distance. A fleet of 400 clusters added two more. No acknowledged commit was lost, but healthy nodes were
deposed, and one standby's intact data was replaced.

Longer timeouts only move the size at which this happens, and delay the replacement of a frozen node. So each timeout now either bounds a step of constant
cost, or restarts at evidence of progress.

## Progress without a position

A promotion, one large record and a checkpoint advance no LSN. `ProcessSample` reads the process's CPU time, its voluntary context switches and the page
faults of its ended children from `/proc`. Controllers read those files through SQL, the agent directly, and the witness through the module.

- Counters alone are not enough: a standby that waits for WAL wakes up every 200 ms. So a sample counts only if the process is not idle, by its wait event or
  its `wchan`, and progress needs two such samples in a row.
- `/proc/PID/io` was rejected, because a loop of `fsync` or `unlink` calls changes none of its counters.
- Limits: a process that spins forever passes for a working one. One `fsync` or one `restore_command` that outlasts the timeout passes for a hang.

**A promotion** with 8,000 unlogged tables took 8 s. After 4 s without replay its node was deposed, and so was the next one. The detector now counts the
startup process's work. The witness's 4 s to connect also began with the term, so they had passed before the promotion ended. They now begin with its end.

**A standby's recovery** that stayed 15 s in one segment was restarted by its agent, and after three starts its data was replaced. A second rule, for an open
standby whose `replay_lsn` stands still, would have replaced the data at once during one long record. Both now need an idle or stopped startup process.

**`rejoin`** ended a base backup whose checkpoint took three timeouts, and a rewind whose `CHECKPOINT` took one, or whose search of the WAL printed nothing for
three. The work of the program itself, and of the process that it awaits on the primary, now counts as output.

## An overloaded postmaster

With 1,000 CPU-bound clients on two CPUs, the postmaster gets one share like each backend, and falls far behind its queue of connections. The witness took a
login that timed out after 15 s for a hung postmaster.

| Evidence | Why not |
|---|---|
| The stream commits | So does a primary with a hung postmaster and a connection pool |
| The first byte of the handshake | It comes after the queue |
| New PIDs in `pg_stat_activity` | Clients have given up before their backend starts, so none appears |
| The postmaster's context switches | From PostgreSQL 16, each signal wakes a postmaster that is blocked on its log's pipe |
| A parallel worker's start | The query cannot be canceled if the postmaster hangs |

Chosen: the postmaster's page faults, which each fork causes. The module shows them to the witness's open session. The same sample tells whether the
postmaster sleeps, so an idle primary gets 4 logins a minute instead of 30, and any other state brings the next login within 2 s. A firewall that drops only
new connections is found after up to 30 s instead of 17. A login that hangs after the fork, as on a catalog lock, no longer deposes the primary.

The first version was still deposed after 39 and 56 s. The sample was a column of the settings check, which exceeded its `statement_timeout` of 4 s. The witness
then closed that session, and could open no other. The sample is now a statement of its own, a canceled statement keeps the session, and a late sample is no evidence.
The timeouts of the check and of the disk probe grow by three times the slowest recent answer, which is close to zero when a disk suddenly hangs.

The release check then deposed that primary in 3 of 5 runs, on a machine at a load of 230 to 330 whose other programs shared the two CPUs. The WAL sender had
waited over 1 s for a CPU, and the controller's probe for a login. The witness now reports no silence for 10 s after a sample in which the postmaster is busy and has forked
while the login has waited 2 s. In a traced run that held from the third second on, with up to 3.3 s between samples.

- Rejected: extending the timeout by the monitor's slowest answer. A healed partition or a resumed process delays an answer too, and the next failover would wait.
- Cost: if such a primary's machine fails silently, the failover begins up to 10 s later. A closed connection is still seen at once.
- Not covered: a starved server whose postmaster is idle, because every client is connected already.

## New primaries and reloads

Of 40 switchovers onto one saturated machine, 29 deposed their successor: a witness counts its silence from the term's start, so one late probe sufficed. A fixed
4 s until the witness has heard the primary was wrong both ways: a primary that froze alone was replaced after 4 s instead of 1.5, and on a machine with 65% steal, 27 healthy ones were still deposed.

The controller knows the load, because it sees every term. A new primary gets F to answer, and each other stream that has just begun a term on its machine adds F/2 to every timeout of the set-up. That ends at
15 F while another node on the machine answers, and otherwise at 3 F, so a machine that dies is still found in 4 s. Refused connections still need 0.5 s. Nine evacuations of 400 then deposed none.
**Cost:** a single primary that freezes amid 30 new terms on its machine was replaced after 16 s, until [only primaries in their set-up counted](postgresql-fleet.md#what-the-second-runs-logs-showed). Scaling the timeout by earlier answers was rejected, because those are fast until the promotions pile up.

"Has not loaded synchronous_standby_names" was reported once half of a request's timeout had passed, even before one state had been read after the reload. It now
needs ten answers without the new value. A slower node reports an incomplete synchronization, which is repeated.

## A large pg_wal

Every probe listed `pg_wal`. With 131,072 files it took 1.2 s, so no probe succeeded, and a failed log host was not replaced. A faster listing or a cached one
would still depend on the size, for each new controller or command. Above 64 KiB of directory, the query tests single names instead.

| Files | Before (ms) | After (ms) |
|---|---|---|
| About 10 | 5.0, 5.1 | 6.5, 5.7 |
| 131,772, of which 700 segments | 1,215, 1,171 | 20, 14 |

Measured with `pgbench` on tmpfs, on a loaded machine. The extra millisecond is planning. Small directories are still listed, because that finds every gap.

## The demotion

**The archive's backlog** kept the former primary in its shutdown, and the stream without a standby. The witness has that log, and the successor archives it
anyway. SIGTERM makes the archiver finish its command and start no other, so nothing is killed.

**The shutdown checkpoint** paused commits for 39 s. Further checkpoints before the seal do not converge while the load dirties buffers faster than they are
written, and a promotion without the former primary's last log needs a rewind, during which no node can take over. But the checkpoint is not what the demotion needs:
only the end of the log is. PostgreSQL writes no WAL while a shutdown checkpoint flushes buffers, so an immediate shutdown at that point leaves both logs equal.

No SQL session exists by then, so a shell that the last statement has started does it. WAL can be written but unflushed, and so unsent, which `pg_waldump`
excludes. If the checkpointer flushes more WAL in the milliseconds between that check and the signal, the node needs a rewind, as after any failed demotion.

- Terminating the clients and flushing before the shutdown was rejected: it changes what waiting commits see, in every switchover.
- An agent often begins a rejoin before the demotion does. That ran a crash recovery, whose checkpoint lay beyond the fork, and then a rewind. It now leaves the recovery to the standby if the WAL has not diverged.
- The first version promoted the successor after 1.5 s, without the last log. On PostgreSQL 15 the shell inherits the client's socket, so the ended session's connection
  stayed open, returned to the pool, and made the next probe time out.

## Results

Model-run scenarios on one loaded machine, with PostgreSQL 15. The tests are in `test_postgres_slow_work.py`.

| Scenario | 0.3.0 | Now, each run |
|---|---|---|
| Promotion with 8,000 unlogged tables: failover, switchover | Deposes the successor | One promotion; commits pause for 22 s and 12 s |
| Recovery with reads of 0.5 ms | Replaces the data | One start, 54 s |
| 1,000 CPU-bound clients on two CPUs for 60 s | Deposed | Keeps its role, twice; once also with 2,500, after which no login succeeded to count the rows |
| Loss of the log host with 131,072 files in `pg_wal` | Not repaired | Commits pause for 1.5 s and 1.7 s |
| Switchover with 24 unarchived segments | Unprotected until they are archived | Unprotected for 2.1 s and 2.6 s |
| Switchover with page writes of 2 ms | Commits pause for 39 s | 4.0 s, and under 10 s in a second run |

## Every timeout and periodic query

F is the failure timeout, 1 s by default. "Constant" means that the step's cost depends on neither data nor load, and takes a few round trips.

| Where | Timeout or interval | Judgment |
|---|---|---|
| Controller: poll of a log host | Every F/5; 1.25 F | Constant. Needs the primary's silence too |
| Probe of a primary | F/2 for each answer | Constant. A late answer keeps its connection. Needs the witness's silence too |
| Primary that has not applied its term | 4 F, and the allowance for load | Progress: replay, or the startup process's work |
| First connection of a witness | 4 F, and the allowance for load | Constant, from the end of the promotion |
| Attempt: probe | 1 s for each answer | Constant. A switchover repeats it until one member shows the other's failure |
| Seal, synchronize, apply | 3 s for each new statement | Constant; polls are repeated by the caller |
| Copy of log | 10 s; 3 s after a failed link | Progress: the position. One record that replays for longer fails the attempt, and the next one continues |
| Seal of a standby that seeks its log's end | 2 s | Progress: replay |
| Claim | Renewed every 0.5 s; 2 s | Constant |
| Demotion: login, shutdown | 10 s, 120 s | Constant, since the checkpoint is interrupted |
| Readiness check | 4 s | See [readiness](readiness.md). It deposes nothing |
| Archive round | Every 1 s; 3 min | Lists `pg_wal`, so the interval grows by 0.1 ms a file, up to 60 s. Copies at most 128 MiB |
| Inherited segment that no node supplies | 30 s | Only lets later files pass |
| Patroni: node, election, hook | 2 s, 5 s, `--retry-timeout` | Constant; the hook restarts its timeout at replay |
| `promote`, after the activation | `--retry-timeout` | Progress, as the detector |
| Witness: the primary's silence | F | Constant: a keepalive of the WAL sender |
| Login probe | Every 2 or 15 s; 15 s | Progress: the postmaster's forks |
| Settings check | Every 1 s; 10 s for each answer | Constant, and extended after slow answers |
| Disk probe | Every 0.9 s; 13 s | Constant: one file and one flush, and extended like the settings check |
| Feedback slot, term exchange | 10 s, a few seconds | Constant. A timeout only reconnects |
| Fetch from a node | 5 s | Progress: received bytes |
| Silent standby | 30 s, 90 s | Progress: any message |
| Agent: stalled recovery | 15 s | Progress: the position, or the startup process's work |
| Start of a server | 5 s | A server that needs longer is observed like any other |
| Login that waits for a replayed lock, idle failover slot | 15 s | A lock or a consumer that stands still; causes a restart, and no loss of data |
| Fork of a blocked standby | 8 s | Needs a lost primary, the whole log, and no other usable node |
| Role probe, local query | 1 s, 2 s | Constant. Changes only an HTTP answer, or causes a closer look |
| Report of the local log, expiry of barriers | Every 2 to 8 s | Lists `pg_wal` or `archive_status` locally, without a timeout |
| Stop of a standby | 60 s | The shutdown continues, and the next try waits again |
| `archive_command` of a demoted node | 10 s for one file | The successor archives that file |
| `rejoin`: copy or rewind | 3 × `--timeout` | Progress: output, or the work of the program or of the process that it awaits |
| `CHECKPOINT` on the primary | `--timeout` | Progress: the checkpointer's work |
| Crash recovery, sync, restore command | None | |
| The copy's source, the witness, the started standby | `--timeout` | Constant, or only the command's exit status: the server keeps recovering |

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

Right after a new term, these timeouts grow by 0.5 s for each other term that has just begun on the same machine. They
grow by up to 15 s while another new primary there answers, and otherwise by up to 3 s.

The `promote` command performs a switchover, with all of its checks, unless a member has failed. While a member does not
answer, it waits up to 4 s for one of these findings, and otherwise refuses:

- No witness has heard the primary for the failure timeout, or for 1 s if the primary also refuses connections.
- The only witness has not answered for 3 s, or 1.25 failure timeouts if longer, and the primary does not hear it either.
