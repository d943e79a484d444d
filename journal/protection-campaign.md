# The protection campaign

## Problem

`is_protected` stayed true in many ordinary situations in which no failover was possible. Tests written with
the readiness check would cover only the causes that its author knew, so the list of mistakes was written
separately, from the documents and from other systems' bug reports, before that check existed.

## Method

`tests/integration/test_protection_campaign.py` has the procedure. Each mistake declares its effect, and a
case's expected status follows from its best replica and its stream-wide mistake. The first 108 seeds make
each mistake alone with one replica, so that it decides the status. Later seeds add up to two others.

| Choice | Alternative | Why |
|---|---|---|
| Three effects: harmless, disabling, and repairable, for which either status passes | Only two | A standby with `ALTER SYSTEM RESET ALL` may be repaired or reported. Without the third effect such cases must be dropped, and they still check that "protected" is followed by a failover |
| The primary is destroyed in unprotected cases too, and the failover must follow the correction | Stop at the status | A refusal that leaves the stream fenced for good is as bad as a wrong status |
| A new connection reads the rows afterwards | The writers' connections | With a missing preload library, old sessions committed on a primary that admitted no client |
| The 5 s run from the `kill` command to the first commit | Subtract the copy of the lag | The load is 0.6 MB/s, so the stricter measure costs nothing |

| Mistakes | Reports |
|---|---|
| Missing `pg_hba.conf` lines | patroni/patroni#894, #2129 |
| A password that differs from the password file | patroni/patroni#148, #1489 |
| Unknown parameters, and pending restarts | patroni/patroni#1674, #2204 |
| Paused or delayed replay | EnterpriseDB/repmgr#540, patroni/patroni#2551 |
| A read-only `postgresql.auto.conf` | cloudnative-pg/cloudnative-pg#3830, sorintlab/stolon#189 |
| No free WAL sender | sorintlab/stolon#351, EnterpriseDB/repmgr#494 |
| No free connection | hapostgres/pg_auto_failover#450, sorintlab/stolon#691, #930 |
| Full file systems | patroni/patroni#2997, cloudnative-pg/cloudnative-pg#7827 |
| Statement timeouts in the manager's own sessions | patroni/patroni#3646 |
| Descriptor limits and leaks | redis/redis#3034, #2619 |
| etcd's quota | etcd-io/etcd#13716, sorintlab/stolon#670 |

The other mistakes vary these, or undo one step of the deployment guides.

## Wrong declarations

| Mistake | First declared | Evidence | Now |
|---|---|---|---|
| All connections of a standby are in use | Disabling | 0.1.0 failed over in 1.6 s | Repairable |
| A standby admits only the present log host; or rejects every controller | Harmless; disabling | The lab's proxy hides the source address between zones. So the first rejected every host, and was wrongly reported as a defect, and the second rejected one controller | It rejects the hosts of its own zone: harmless. One controller: repairable |
| Five of six log hosts are stopped; four have no free descriptor | Harmless | Declared before a new term needed [half of the hosts' votes](../docs/etcd-recovery.md#how-a-rollback-is-detected). 0.1.0 failed over, and 0.2.0 waits and says why | Disabling; repairable. The loss of one zone's hosts was added as harmless |
| A replica's descriptor limit is its lowest free descriptor | Disabling | The process reused those that it closed, so the limit often had no effect | The limit is 3. Only for `walkv`, since PostgreSQL ends with a PANIC |

## Runs

Each run used 17 virtual machines of 8 vCPUs, with four labs at a time on each.

| Commit | Cases | Failed | Shown as protected | Their failovers: median, longest (s) | Lost commits |
|---|---|---|---|---|---|
| 0.1.0, not counting its lack of `is_promotable` | 108 | 45 | 98 | 1.6, 19.4; none in 37 | 0 |
| `e14a565`, with the wrong declarations above | 200 | 21 | 108 | 1.6, 19.5 | 0 |
| `d29e401`, with the wrong `pg_hba.conf` rule | 200 | 5, all by that rule | 115 | 1.7, 3.1 | 0 |
| `e311709` | 200 | 0 | 118 | 1.6, 3.0 | 0 |

The last run expected 103 cases to be protected, 62 to be unprotected, and allowed either in 35. After a
correction, 60 streams failed over in a median of 1.1 s, and in at most 4.4 s. 17 of the 82 unprotected streams failed
over without one, for example with `fsync = off` or paused replay, so the status errs on the cautious side.

The run on `e14a565` found three defects, which are fixed:

- Log hosts without a free descriptor answered, but could not store a term. The stream showed as protected,
  and its failover took 15 to 19 s.
- With the same mistake, `status` said unprotected while `stream_protected` stayed 1.
- An ordinary role could still block the failover with the advisory lock.

## Limits

Only PostgreSQL 15 was used. The lab has no systemd, DNS or Patroni, and no certificate expires. Every mistake
is made once and stays; none comes and goes.
