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

**The leader is no longer the limit, except just after it has taken over. The standbys' machines are.**

### Setup

The machines and the load are as above; the run took 153 core-hours. Rows marked ¹ ran the redesign as it was before the commit "Keep the controllers from
saturating a machine that promotes many nodes". For the others, the controllers and the operator's command had that commit. Log hosts, agents and the module
preceded WAL compression throughout. The leader was in `home`, and in `east` from the row about its loss on (marked ²). Steal time reached 61%.
Each row is one run, and none is omitted.

### Steady state

| | 0.3.0 | Now | Target |
|---|---|---|---|
| The idle leader | 3.2 cores | 0.28¹, of which its loop 0.21; 0.26² under load | 0.5 |
| Its new connections | 670/s | 13/s¹; 14/s² | 20 |
| New connections to one node per minute, from the machines' counters | 30 to 36 | 2 to a standby, 4.5 to a primary | 10 |
| Streams without a promotable standby² | A median of 176 | In 10 minutes, none because of a check | None |

No load balancer polled the agents, which would add 4 logins a minute. In those 10 minutes, one log host acknowledged slowly once, and six streams left it.
Up to five were unprotected for about 2 s meanwhile, so that target is missed as it is worded. Inspections use 4 of the standbys' 80 cores in their
sessions, and their shell commands a part of another 4; full checks used 19.

### Failures

Seconds from the fault until 50%/90%/all affected streams had finished each phase. The bounds are those above.

|Loss|Detection|Claim|Seal|Synchronize|Activate|First commit|Bound|Target|
|---|---|---|---|---|---|---|---|---|
|Log host¹|1.9/2.0/2.1|2.0/2.1/2.1|2.1/2.5/2.6|2.2/2.7/2.9|2.3/2.8/2.9|2.4/3.6/**3.6**|1.4|3: missed|
|Same²|1.8/1.9/2.0|1.9/2.0/2.1|2.3/2.5/2.6|2.4/2.7/2.9|2.5/2.8/3.0|2.7/3.0/**3.4**|1.4|3: missed|
|Same, two witnesses²||||||No pause of 0.5 s||3|
|40 primaries¹|1.2/1.2/1.2|1.3/1.3/1.4|1.4/1.4/1.4|1.5/1.6/1.8|1.5/1.6/1.8|1.9/2.8/**3.2**|1.4|3: missed|
|Same²|1.2/1.2/1.3|1.3/1.3/1.4|1.5/1.5/1.5|1.6/1.7/1.7|1.6/1.8/1.8|2.0/2.5/**2.7**|1.4|3|
|Same, two witnesses²|1.2/1.3/1.3|1.3/1.4/1.4|1.4/1.5/1.5|1.5/1.7/2.7|1.5/1.7/2.8|1.8/2.1/**2.9**|1.4|3|
|400¹|1.1/6.6/9.7|1.5/8.2/12|1.6/8.3/12|1.8/9.3/15|2.0/9.4/15|6.7/8.5/**12.6**|3.8|8: missed|
|400|1.8/2.9/10|2.0/3.1/12|2.2/3.2/13|2.3/3.6/13|2.4/3.6/13|3.7/5.8/**10.5**|3.8|8: missed|
|400, two witnesses²|1.7/3.0/7.5|1.8/3.5/8.3|2.0/3.8/8.6|2.8/4.7/9.5|3.0/4.8/9.6|3.7/5.9/**10.5**|3.8|8: missed|
|400 at 30,000 commits/s²|2.1/3.1/3.7|2.3/3.4/4.2|2.6/3.9/4.5|2.7/4.3/5.1|3.0/4.4/5.2|3.8/6.2/**7.6**|3.8|8|
|400, and the leader 2.1 s later|4.8/6.2/11|5.8/7.0/12|6.1/7.4/12|6.8/8.4/12|7.0/8.6/12|7.9/9.7/**13.4**|5.3|12: missed|

A phase's time is that of a stream's last activation, so it can follow the first commit. Detection includes the wait for the scheduler. The last row covers the 221 streams
with a logged attempt; the first leader had activated the others, whose pauses were 2.5/3.3/12.0 s. Its bound adds 1.5 s for the takeover.

|Until about 90% had committed|Leader (cores; its loop)|Database machines: CPU, disk (%)|Highest steal (%)|Why the last were last|
|---|---|---|---|---|
|Log host²|0.8; 0.35|38, 17|41|Most of the time is waiting: the primary's silence is counted from the first probe, at 0.7 s. Then the seal and the first commit, on machines that were not saturated; not examined further|
|40 primaries²|0.8; 0.32|38, 37|45|The promotion, which takes 0.25 s at the median and up to 1.2 s|
|400|1.6; 0.48|62, 43|51|12 of the 13 streams after 7 s had their standbys on the pair of machines of which one had 48% steal. Their promotions took 4 to 5 s|
|400, two witnesses²|2.2; 0.58|67, 30|27|The 12 streams after 7 s were spread over the machines; not examined|
|400 at 30,000 commits/s²|2.1; 0.56|75, 49|20|The second wave of 40 per machine|
|400, and the leader|3.5; 0.36|52, 25|34|The new leader had no connections, and opened 705/s. The probes of 196 attempts timed out. Its findings had expired by the retry, so 16 attempts ran the full check|

The standbys' disks wrote 210 to 280 MB/s each during a loss of 400. 30,000 commits/s kept the primaries' machines 61% and their disks 57% busy; no higher load was tried.

### Planned work

64 commands ran at a time, on the operator's machine.

|Work|0.3.0|50%/90%/all (s)|Target|What stands in the way|
|---|---|---|---|---|
|Attaching 400¹|186 s; 309 unprotected|47/71/79; all protected|60 s: missed|Round trips in sequence: one attach takes 11.7 s, while the operator's machine is 33% busy. More at a time were not tried|
|400 switchovers|43 s; some deposed|17/28/31¹, 16/28/33, 15/24/26², 17/28/30²; none deposed|15 s: missed|The operator's machine, 79% busy¹. Each command is a process that reads the whole registry and opens about 25 TLS connections|

The second and the fourth round of switchovers ran without load. In the second, two commands were refused after a timeout, and succeeded when repeated. Commits paused for 0.7/1.1/2.8¹ and 0.7/1.0/1.9² s.
After a restart of all controllers, every standby was promotable again after about 28 s.

### Acknowledged commits

All 6,200,500 acknowledged inserts were on the surviving primaries, which was checked after each of the five losses of all primaries. The check reported three rows that were hidden on purpose.

### Limits, ranked

1. **A promotion's CPU time on the standby's machine,** much of it in new backends and in the state query. A slow machine then keeps its streams, although their other standby is idle.
2. **A new leader's logins.** Standby controllers could keep their connections open, or an attempt's probe could wait for a login that is in progress.
3. **One process per switchover.** A command for many streams would share the registry, the connections and the scheduler.
4. **The detection of a lost log host,** 1.8 s against a timeout of 1.25 s.

## The cost of a promotion

### Question

The standbys' machines were the limit, with both their CPUs and their disks nearly saturated. With 80 clusters, one pair of those machines has the same load as in the
fleet. Which of the two remains the limit once the witness stops its repeated logins, and where do a log host's loss and an attach spend their time?

## The second run of 400

### Question

Do 400 clusters meet the targets with the changes above, with `evacuate` for the switchovers, and with failure domains? Does the drill of a domain's loss, a site's
loss, its return and the failback pass with every acknowledged insert checked? The machines are those of the first run.
