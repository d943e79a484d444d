# The control plane of a fleet

## Problem

With 400 PostgreSQL clusters, release 0.3.0's leading controller [congested itself](postgresql-fleet.md) without a fault, and then promoted nothing.
Each of its mechanisms answered a delay with more work:

| Delay | Answer in 0.3.0 |
|---|---|
| A probe times out | Close the connection. The next probe logs in again, and for 10 s every probe logs in to `template1` |
| A request to etcd times out | For 2 s, every request opens a new TLS connection |
| A promotion is slow | Poll the full state more often in the meantime, from three controllers |
| A readiness check fails | Repeat all of its logins after 200 ms |

The first was known. The second and third appeared only after the first was fixed.

## Reproduction

`CostModel` gives the simulator's logins and queries CPU time and round trips. A login costs the client 3.7 ms, which is the 2.5 cores of the leader's
workers over its 670 connections/s in the real run. The server's costs (10 ms per login, 4 ms for the state query, 30 ms for a login through `psql`)
are estimates that add up to the measured 110 ms of a full check. It does not model the leader's loop, disks, or the etcd client.

Simulated, 400 streams, a controller with two cores, times until the last stream's first commit:

| | Before | After |
|---|---|---|
| Idle: logins/s | 760 (real: 670) | 11 (real: 13) |
| Idle: cores | 1.24 | 0.15 |
| A log host is lost | 3.4 s | 2.1 s |
| 40 primaries are lost | 2.8 s | 1.7 s |
| The other 360 are lost | 44 commit within 60 s | All in 1.8 s |
| A new leader protects all | 6 s | 17 s |

`FleetTest` keeps this with 40 streams and logins that cost ten times as much. The earlier code fails all four of its tests.

## Who observes a node

The plan was one observer per node, the witness or the agent, which would report in batches, so that the leader's work would follow the number of
log hosts. That was not built, for three reasons:

- The witness logs in as a replication role. The fingerprint needs a superuser, for `pg_authid`, `pg_file_settings` and the data directory. Agents have one,
  but are optional, so the leader would still need a way of its own.
- "The controller reaches this standby" is part of being promotable, and only the controller can observe it.
- A failover needs the leader's connections to be open. The run in which the leader was lost midway shows the price of cold ones: 705 logins/s on
  3.5 cores, and the first probes of 196 of 400 attempts timed out.

So the leader is the observer, with one connection to each node. Its work is linear in nodes, but a query costs it a fortieth of a login: 0.28 cores for 400 clusters.
Its loop uses 0.21 of those, so one loop ends at about 1,500 clusters, unless the cost per event falls with larger batches. That was not measured. Streams would then have to be sharded over loops.

## Readiness

An inspection is the full check without its logins and durable writes, from the same code. What the fingerprint must cover came from the
mistakes of the protection campaign, which must still show within 10 s:

| Need | Method | Rejected |
|---|---|---|
| `pg_hba.conf`, settings, the server's certificate | Times of the start and of the last reload | Hashing `pg_file_settings`: our own `ALTER SYSTEM` changes it |
| Passwords, expiry, privileges | The rows of the two roles and of the database | |
| Modes, free space, the standby's credentials | One shell command, since `pg_stat_file` has no mode | Times of the directories: every new segment changes them |
| The path to the chosen log host | `pg_isready` on the standby | A connection from the host, which would be a login to the node. A check during the failover, which times out exactly when machines are saturated |
| A log host's credentials | One fingerprint in the answer to its own check | One sample check per host, which is the old cost for a single stream |

A problem that an inspection finds is the finding. If it changed the fingerprint instead, a fleet whose standbys all lag would run full checks all the time.
A node that does not answer gets no full check, or 400 lost primaries would hold the slots.

Two things had depended on the old logins unnoticed. A postmaster restarts an ended slot synchronization worker only when an event wakes it, which once took 69 s.
And a standby whose postmaster alone hung stayed promotable until its next full check. An inspection now samples the postmaster in `/proc`. One that neither sleeps in its loop nor forks
within 100 ms changes the fingerprint, so the full check's login decides. `pg_isready` to the node itself was rejected: it would be 15 more connections a minute.

A new leader needed about 28 s in the fleet until all 800 standbys were promotable, and failovers without a finding run the full check. It now adopts the findings that the log hosts
hold from its predecessor, until its own first round. After an outage of all controllers that outlasts the findings, the 28 s remain.

## What each change gained

The changes were measured in these groups, not one by one.

| Change | Where | Before | After |
|---|---|---|---|
| HTTP/2 to etcd, with a first heartbeat after 1 s | 60 real clusters on one machine, tmpfs, at a load average of 100 before and 50 after; all primaries frozen | Activations took 3.5 s, the leader changed twice, the last ended at 18 s | All commit after 2.8 s |
| Sessions wait for a login in progress | Simulator; the leader is lost midway | 38 of 40 within 12 s | 40 |
| No inspection for 2 s after a suspicion | Simulator; a log host is lost | 39 of 40 within 3 s | 40 |
| A cheap poll for the promotion, backoff of all polls, no early probes by standby controllers, 40 failovers per machine instead of 128 | 400 real clusters; all primaries lost | First commits at 6.7/8.5/12.6 s; 60 streams reconfigured twice, 19 deposed | 3.7/5.8/10.5 s; one twice, none deposed |
| Attach reads only its own stream's keys | Not measured alone | | |
| The witness checks a new primary at each tick, with HTTP/2 | 60 real clusters on one machine, 16 at a time, under the same two loads | A median attach took 5.1 s | 2.4 s |
| Shared polls of the log hosts | Not measured alone. With 400 attempts at once, `mark` takes 0.1 s | | |

An inspection that held the only connection to a standby made a failover's probe log in. That missed the 100 ms for late answers, so the standby got a
`resyncing` slot, and commits waited until it had reconnected. This was also the tail of the log host's loss in 0.3.0.

etcd's transactions cannot combine the claims of several streams, because the set-up limits them to one operation, so that etcd checks permissions.

## The scheduler's limits

| Limit | Reason |
|---|---|
| 40 failovers per machine | 40 promotions and 40 repointings at once saturated 8 cores for 4 s, and ran into the timeouts of 3 and 4 s. A stream counts on the machines of all its replicas, because the candidate is chosen later. No other value was tried then. The limit is now [80, of which 40 start at once](postgresql-fleet.md#the-fourth-run-of-400) |
| 4 checks per machine, 32 in all | A check takes 0.5 s at 30 ms, so 800 take about 15 s and 0.3 cores. A fixed 32 could not keep up with 8,000 standbys, hence one per 25 |
| A minimum for each class | Failovers that can never succeed would otherwise stop all checks |

A waiting reconfiguration keeps only its position in the queue. It is diagnosed again when its turn comes.

## The cost of a failover

The trace of one promotion showed a loop: the witness logged in every 25 ms until the recovery ended, at 10 ms of the node's CPU time each, so a slow promotion got slower.
The changes were measured together in the [fleet](postgresql-fleet.md#the-second-run-of-400), where the loss of 400 went from 10.5 to 7.6 s, and with the leader from 13.4 to 10.0 s.

| Change | By itself |
|---|---|
| The witness polls `in_hot_standby` on one connection, and then logs in once more | Not measured. Keeping that connection was rejected, because its WAL sender began as a cascading one |
| Each connection prepares the state query | 5 to 1.2 ms per query, on a loaded machine |
| The previous probe dates the primary's last reply from its witness, by the difference of the witness's timestamps | A lost log host is detected after 1.2 to 1.4 s instead of 1.8 to 1.9 s |
| Standby controllers keep a session on each replica | A new leader's probes took 0.13 s at the median; before, 196 of 400 timed out. It costs 0.05 cores and one backend per controller and standby |
| A promotion counts on one machine, starts when one has fewer than 20, and prefers the less busy one | In two evacuations, the zones got 182 to 218 and 158 to 242 primaries. No other threshold was tried |
| One resend of a configuration per node at a time | Not measured |
| The full check takes the standby's timeline from the inspection | One login fewer after each promotion, which is 1.25 s at a round trip of 250 ms |
| 16 planned switchovers per machine instead of 40 | The longest pause fell from 8.7 to 16.4 s to 4.2 to 9.2 s, and the total did not change |

A shorter timeout for new primaries exposed three ways in which a probe waited for a session that awaited the control lock: behind its late connection, behind its login, and
by following it to `template1`. The first two were fixed on a guess; the third was the one that failed the test.

## 4,000 clusters

Question: do 4,000 simulated clusters cost the leader at most ten times as much as 400, and is a loss of 40 no slower? **Yes.**

| Clusters | Idle cores | Logins/s | Queries/s | 40 primaries lost | A log host lost | 400 more lost (360 of 400) |
|---|---|---|---|---|---|---|
| 400 | 0.159 | 12.6 | 1,128 | 1.6 s | 1.6 s | 1.7 s |
| 4,000 | 1.540 | 114.9 | 11,153 | 1.6 s | 1.6 s | 1.6 s |

One run each, with `--controller-cores 6`, before the allowance for load. No stream was unprotected from 5 s after the change of leader on. The larger run takes 20 minutes and 4.5 GB.

Before, a new leader had not protected 4,000 after 58 s. It started 2,700 first inspections and 2,000 first probes a second, which at 3.7 ms per login need 17 cores, so they would
time out in their own queue. That is a calculation; the collapse was not traced. Each kind of background work now contacts at most 300 new nodes a second, and a new leader adopts the findings.
The two were not measured apart. The simulator itself scanned all registry keys for each change, and all connections for each new one.

The cores are those of the cost model, and do not test the real leader's single loop. That takes 0.23 cores for 400, so it would end near 1,700 clusters. The batched observers were not built: no measurement at 400 needs them.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

After a witness has restarted, a PostgreSQL replica's agent sets `log_report` if the node's files have no log of the active `term` above `end_lsn`. It counts
as that replica's answer while the listed witnesses have the `witness_incarnations`, and one of them or the term's start reaches `end_lsn`.

Patroni's hook sets `promotion_request` to the active `term` and a new `id`. For each `id`, the leading
controller makes one attempt to promote the node, if that term is still active and Patroni's leader key names the node.

The record has no lease, so it does not show that the node runs. A starting node exits if another process with its
name answers at that address, or if the record belongs to another kind of node or another stream's member.

A proxy or other client with access to etcd finds a stream's primary by watching
`streams/STREAM`, and reading the `client_address` of `active.primary.name`. An application's certificate has no such access.
