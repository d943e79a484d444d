# What "protected" means

## Problem

In 0.1.0 the log host decided `is_protected` from its slots and the primary's settings. It stayed true
with both replicas dead, with no controller, or with a standby that ignored reloads. `status` added a
check of the standbys' settings that the metric lacked, so the two disagreed. An independent campaign of
operator mistakes failed 48 of 107 cases on 0.1.0.

## Where the answer lives

| Option | Result |
|---|---|
| `status` checks when it is called | Rejected. It tests the operator's credentials and network, not the controller's, and no metric has the result |
| The leader writes its findings to etcd | Rejected. When etcd loses its quorum, watchers keep the last "ready". A heartbeat would add a write per second that every log host receives |
| The leader sends them to each log host, where they expire | Chosen. A dead controller and a dead etcd need no case of their own. `status`, the metric and the choice of a candidate already read the host's status, and share `describe_unprotected` |

A 0.1.0 leader reports nothing. Guessing its release from its polls would have mistaken an old `status`
command for it, so the leader's record has a flag, which log hosts watch.

## What is tried, and what is only inspected

| Need | Method | Why |
|---|---|---|
| Write the configuration | `ALTER SYSTEM RESET application_name` | Covers permissions, a full disk and a damaged file. The first choice, a parameter of the module, cannot be named in `ALTER SYSTEM` |
| Reload | Inspected in `pg_file_settings` | A real reload would apply an operator's unfinished edits. Only "nothing was applied" counts: one invalid value does not stop a reload |
| A standby's login to a log host | `psql`, run by the standby | Only that has its password file, root certificate and route. `dblink` needs an extension |
| Replay | Wait up to 2 s for what it had received | A limit in bytes misses a stopped startup process under light load. Waiting inside one statement would hold a snapshot that blocks replay |
| A log host's vote | Rewrite its marks, on a fresh connection | See below |

The failover takes the log host that passed the check. Placement could otherwise pick an unchecked one.

## What the campaign found in the first version

Of 200 cases, three kinds of failure were the check's, and none lost a commit.

- Four of six log hosts were at their descriptor limit. They answered polls, so their votes counted, but
  they could not store a mark: the stream showed as protected, and its failover took 15-19 s.
- With the same fault, `status` and the metric differed once. The likely cause is that the finding
  changed as the check went from one failing host to the next.
- A standby admitted only the present log host, which the check did not reach in time. It now comes second.

## Cost

CPU time of the leader's loop, above that of a standby controller, with TLS, on a loaded machine:

| Streams | Checks/s | A fresh connection to the log host per check | A shared one, and the chain built once |
|---|---|---|---|
| 20 `walkv` | 8 | 89 ms/s | 47 ms/s |
| 40 `walkv` | 16 | | 78 ms/s |
| 10 PostgreSQL | 4 | 29 ms/s | 14 ms/s |

The first column extrapolates to more than one core for 800 replicas, on a loop that has one thread. The
two changes were not measured apart. What remains for `walkv` is 3.9 ms per check, half of it the key
exchange with P-384, which that machine's OpenSSL configuration prefers: about 0.6 cores for 800
replicas. A SCRAM login adds 8 ms in libpq, on worker threads. A PostgreSQL standby spends about 110 ms
per check, 2% of a core. The simulator runs the check for 10,000 streams; no real cluster of 400 was measured.

Checks do not reserve a host, so at first all streams of a zone chose its least loaded one. They now
spread over the hosts that are not nearly full.

## Priorities and the pause

They are settings of the configuration, so that every node keeps them and `registry recover` restores
them. A 0.1.0 controller would ignore unknown settings and promote, so such a record has version 2. That
controller then cannot claim a term: its copy is outdated, and it refuses the new one. The command checks
the releases first, but cannot see standby controllers, so a log host reports the stream as unprotected
while an old one leads.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

The leader decides whether a replica is promotable with two kinds of check:

| Check | What it tests | When |
|---|---|---|
| Full check | Every login and disk write that a promotion needs, over new connections, and a standby's settings | Before a planned change. For `walkv`, every 5 s. For PostgreSQL, every 60 to 120 s, and after a change |
| Inspection of a standby | Its role, tablespaces, configuration files, free connections and slots, and that it replays WAL within 2 s | Every 4 s, over a connection that stays open |

A change means that the standby has restarted or reloaded, that its postmaster hangs, or that its roles, credentials, data
directory or log host differ. Most problems therefore show within 10 s, or 30 s if hundreds of standbys need a check at
once. An expired certificate or a new firewall rule shows only at the next full check, within 2 minutes. A new leader
reports its predecessor's findings until it has its own.
