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

Two things had depended on the old logins unnoticed. A standby whose postmaster alone hangs now stays promotable until its next full check. And a postmaster
restarts an ended slot synchronization worker only when an event wakes it, which once took 69 s.

Another cost is a slower start. A new leader needs 17 s in the simulator, and needed about 28 s in the fleet, until all 800 standbys are promotable, and `status` shows streams as unprotected meanwhile. Failovers do not wait for it.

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
| 40 failovers per machine | 40 promotions and 40 repointings at once saturated 8 cores for 4 s, and ran into the timeouts of 3 and 4 s. A stream counts on the machines of all its replicas, because the candidate is chosen later. No other value was tried |
| 4 checks per machine, 32 in all | A check takes 0.5 s at 30 ms, so 800 take about 15 s and 0.3 cores. A fixed 32 could not keep up with 8,000 standbys, hence one per 25 |
| A minimum for each class | Failovers that can never succeed would otherwise stop all checks |

A waiting reconfiguration keeps only its position in the queue. It is diagnosed again when its turn comes.

## 4,000 clusters

Question: do 4,000 simulated clusters cost the leader at most ten times as much as 400, and is a loss of 40 no slower? The simulator needs one core and 3 GB for that.

**It is not shown. Up to 2,000 clusters the cost is linear, but with 4,000 a new controller had not protected all streams after 58 simulated seconds.**
That run was ended there, after 11 minutes of wall time, and the cause is not diagnosed. A profile shows many new connections, so rule out congestion by logins first.

| Clusters | All protected after | Idle cores | Queries/s | 40 primaries lost | A log host lost | 400 more lost (360 of 400) |
|---|---|---|---|---|---|---|
| 400 | 15 s | 0.10 | 999 | 1.6 s | 2.0 s | 1.8 s |
| 1,000 | 17 s | 0.25 | 2,498 | 1.6 s | 2.0 s | 1.7 s |
| 2,000 | 21 s | 0.50 | 4,995 | 1.6 s | 2.0 s | 1.7 s |
| 4,000 | over 58 s | | | | | |

One run each, with `--controller-cores 6`, on one cluster node (1.3 core-hours). The cores are those of the cost model, and do not test the limit of the real leader's single loop.
The build had two uncommitted changes:

- The idle period lasted 12 s and contained no periodic full check. With those checks, 400 clusters take 0.155 cores and 11 logins/s.
- The simulated registry had an index by revision. The committed `RegistryServer::list_changes` scans all keys for each watcher and change, so `--fleet 4000` did not finish its set-up in 2,100 CPU-seconds.

`Fabric::get_link` and `Fabric::connect` then take 30% of the simulator's time. The latter scans all connections.
