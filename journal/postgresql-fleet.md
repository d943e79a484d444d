# The fleet with PostgreSQL

The first part measures release 0.3.0, and the [second](#after-the-redesign) the [redesigned control plane](control-plane.md).

## Question

Earlier fleet runs used only `walkv`. With 400 PostgreSQL clusters in three regions, where are the limits, and where does
the time go? 1,200 servers under load need separate machines.

**The leading controller is the limit.** Its probes congest it without any fault. After all 400 primaries were lost in that
state, **it promoted none in 198 s**.

## Setup

Commit `9f9dde7`, PostgreSQL 15, 16 MB segments, agents, mutual TLS, one witness. 44 virtual machines, 151 core-hours.

|Machines × vCPUs|Role|
|---|---|
|10×6|40 primaries each|
|5×8 per remote site|80 standbys each|
|11×4 in `home`, 3×4 per remote site|Log hosts|
|3×6|etcd and controller|
|3×4, 1×6|Clients (no added delay), operator (`east`)|

The smallest round trip was 1.5 ms. One and eight connections carried 125 and 208 MB/s within a site, and 169 and 285 over 30 ms.
Disks wrote about 260 MB/s, and fsync took 0.2 ms (p99 up to 1.0). Tunnels use the machines' cores, processors differ, and steal time
reached 64%. Each row is one run. Faults were silent partitions.

## Steady state

Each commit inserts 1,340 B. The open loop has Zipf 0.5.

|Commits/s|p50/p99 (ms)|Leader (cores)|Home log hosts (cores)|CPU: primaries/standbys (%)|
|---|---|---|---|---|
|0||3.2|4.9|23/36|
|4,000|12/50|2.8|8.7|38/36|
|11,400 of 12,000 (64% steal)|20/1,116|2.8|11.4|52/43|
|29,000, closed loop|23/112|3.1|13.6|70/65|
|56,400, closed loop|39/106|2.8|15.2|84/73|

At the highest load, database disks were about 80% busy.

|Idle|Threads|Descriptors|TCP connections|New connections/s|Memory (MB)|
|---|---|---|---|---|---|
|Leader|35|2,240|650|670|164|
|Home log host|53|654|420|48|123|
|etcd member (0.3 cores)|19|543|490|1|122|

etcd served 300 reads/s, 3 writes/s and 170 kB/s. `status` took 1.3 s. Short-lived backends, mostly readiness checks, used
19 of the standbys' 80 cores. During 139 s without a fault, a median of 176 streams, and up to 396, had no promotable standby.

## Attach

With 64 at a time, 50%/90%/all had finished after 101/172/186 s. A median attach took 29 s: 5.5 until the claim, 0.4 to activate, 6.2
to repoint, and the rest to finish the nodes and await a readiness check. 309 exited successfully but reported "unprotected". The leader changed 36 times. Disks needed
3 s (3.7 GB per site over five disks). Granting 1,218 identities beforehand took 93 s without network delay.

## Failures

Seconds from the fault until 50%/90%/all affected streams had finished each phase, at 4,000 commits/s.

|Loss|Detection|Claim|Seal|Synchronize|Activate|First commit|Bound|
|---|---|---|---|---|---|---|---|
|Log host|3.3/3.4/3.4|4.1/4.1/4.1|4.5/4.5/5.0|4.8/5.0/5.8|5.2/5.4/5.9|8.4/8.7/9.4|1.4|
|Same†‡|3.4/3.4/3.4|3.8/3.9/3.9|4.0/4.2/4.2|4.1/4.5/4.5|4.1/4.5/4.5|4.3/4.8/4.9|2.7|
|40 primaries|12/38/39|15/46/56|16/46/56|17/47/57|17/47/57|**18/49/58**|1.4|
|Same†|3.5/20/20|6.9/23/27|7.2/23/28|7.9/23/28|8.0/23/28|8.3/25/29|1.4|
|Same†‡|2.3/2.3/2.3|2.4/2.4/2.4|2.4/2.5/2.6|2.6/2.7/2.8|2.6/2.7/2.8|3.1/3.4/3.8|2.4|
|400, leader uncongested|1.1/1.6/19|2.4/3.0/24|3.3/4.3/25|3.6/5.6/25|5.1/6.6/25|8.6/10/25|3.8|
|400, congested|288/317/334|292/319/340|293/319/340|294/320/340|294/320/340|**297/324/340**|3.8|
|Home site|79/124/131|89/133/140|89/134/140|89/134/140|89/134/140|89/134/141|3.8|
|None: 400 switchovers|21/35/40|23/38/42|23/39/42|23/39/42|23/39/42|24/39/43|2.8|

† Without the drain keys of limit 2. ‡ With `--failure-timeout 2s`.

Detection is the start of the first attempt that claimed a term. The bound is the failure timeout, six round trips of 30 ms,
and one 16 MB segment per promotion over ten disks.

- **Log host.** Leader 66% CPU, log hosts 41%. Standbys that miss the probe get `resyncing` slots (`handover.cc:168`); 33 of 36 streams resumed
  just when a slot became active.
- **40 primaries.** Leader 73%, standbys 39%. The last streams' probes kept timing out.
- **400, uncongested.** The leader's main thread was 81% busy, and standbys 96% for 3 to 4 s. New witnesses copied 4 GB. The last five hit
  timeouts and retried.
- **400, congested.** Leader 86%, standbys 20%. All 400 logged "unreachable" once, and then nothing. A manual `promote` took 2.6 s. Restarting the
  controllers at 218 s promoted 81 and stalled again. Another restart, with a timeout of 2 s, finished the rest in 63 s.
- **Home site.** Nothing is automatic. From 23 s on, the operator ran `promote --allow-data-loss` for each stream, 40 at a time. Each took
  11 s, of which 9 were timeouts on lost machines. Standbys were 50% busy.
- **Switchovers,** 40 at a time, paused commits for 0.7/1.0/2.7 s. The operator's machine was 77% busy.
- **`west` cut off for 60 s.** No commit paused for 1 s; p99 was 237 ms. Standbys reconnected within 5 s and caught up in 17/29/38 s.
  They lagged by 0.6 GB but received about 5 GB, because each restarts at its segment's start. Their disks needed 4 s; the sending hosts used 48% CPU.

## Acknowledged commits

All 5,791,944 inserts of the runs before the site's loss were on the surviving primaries. The check reported three rows that were hidden on purpose.
The site's loss cost **207 of 6,304,492, in 147 streams**, all acknowledged in its last 0.23 s, as the guarantees allow.

## Limits, ranked

1. **Connection congestion.** Every routine probe also probes both standbys (`stream_supervisor.cc:125,334`). A timeout discards the connection
   (`node_session.cc:31`), so the next probe needs a new TLS handshake. These queue for 16 threads (`system_loop.cc:24`), together with
   retried readiness checks and the failovers' own 1 s probes. Twelve standbys got 106 connections from the leader in 12 s, and 20 logged in.
2. **1,200 drain keys count as hosts.** `access grant` writes them, and `list_colocated_hosts` (`placement.cc:141`) scans them per stream and
   second: 54% of the main thread. Before a node is attached, each also scans all streams; the loop stalled for up to 1.9 s.
3. **Healthy new primaries are deposed** if their probes time out before the witness connects (`failure_detector.cc:162`): 29 of 40 switchovers
   onto one saturated machine, and 3 forced promotions.
4. **Forced promotions run the readiness check** (`attempt.cc:274`), although the guarantees say that they skip it.
5. **A slow answer is reported as "does not reload"** (`node_operations.cc:384`), which leaves the stream fenced until a retry.

Not measured: a larger controller, no TLS, two witnesses, and 400 losses with both workarounds.

## After the redesign

### Question

On one machine, 60 clusters now fail over in 2.8 s, and in the simulator 400 do in 1.8 s. Neither has 400 promotions on ten real disks, a real
etcd over 30 ms, or the leader's own loop under 400 attempts. Do 400 clusters meet the targets on the same 44 machines, and where does the time go?
