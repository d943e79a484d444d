# The fleet with PostgreSQL

The first part measures release 0.3.0, and the [second](#after-the-redesign) the [redesigned control plane](control-plane.md). The
[last](#the-fifth-run-of-400) has the current figures.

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

### Result

**The CPUs.** The disks were busy for 30 to 57% of the time, and the CPUs for 85 to 94%. Two clusters of 14 and 16 machines took 22 core-hours together.

|80 clusters, one run each|First commits, 50%/90%/all (s)|
|---|---|
|A log host with 27 streams|2.3/2.9/3.0|
|All primaries; a standby machine had up to 37% steal|3.9/7.6/8.0|
|All primaries, again|3.5/6.1/6.7|
|A failure domain, with 45 streams affected|3.1/4.9/5.4|

A profile of one standby machine showed no dominant cost. Of all samples, backends took 29% (6% to prepare the state query on new connections), their start and TLS
about 10%, and WAL receivers 7%. A failover opens about 11 connections to its node.

- Repointing the other standby later was rejected without a run. The former witness refuses it, so it would start a WAL receiver with a TLS handshake every 200 ms.
- On a machine with 65% steal, an evacuation's new primaries were silent for over 4 s, and 27 were deposed. That led to the [allowance for load](slow-is-not-failed.md#new-primaries-and-reloads).
- One attach took 10.8 s: 3.0 for the checks of three nodes in sequence, 1.2 to repoint each standby, 0.9 for the probe commit, and 3.4 to finish the nodes.

## The second run of 400

### Question

Do 400 clusters meet the targets with the changes above, with `evacuate` for the switchovers, and with failure domains? Does the drill of a domain's loss, a site's
loss, its return and the failback pass with every acknowledged insert checked? The machines are those of the first run.

**The loss of all primaries meets its targets with one witness. Planned work and a log host's loss do not; the slowest machine sets their times.**

### Setup

The run took 181 core-hours. `home` had three failure domains. Everything ran 91d8c57a, except that `evacuate` from its sixth run of 400 on, and the agents in `home` from then on,
ran the code of d8c43d91. The leader was in `home`, then in `east` after the row about its loss, and then in `west` (marked ²): its machine in `east` had 50% steal, and its loop stalled for up to 1.1 s.
Rows marked ¹ had 398 clusters and clients on a third of them, because two attaches had failed and two clients then did not start. No run is omitted.

### Failures

Seconds from the fault until 50%/90%/all affected streams had finished each phase. A partition took about 0.1 s to apply, which is included.

|Loss|Detection|Claim|Seal|Synchronize|Activate|First commit|Bound|Target|
|---|---|---|---|---|---|---|---|---|
|Log host¹|1.3/1.4/1.4|1.4/1.5/1.5|1.6/2.0/2.1|1.6/2.2/2.3|1.7/2.2/2.4|1.8/2.1/2.7|1.4|3|
|Same¹|1.3/1.3/1.4|1.4/1.4/1.5|1.5/1.6/1.7|1.6/1.9/2.0|1.6/2.0/2.0|2.0 (4 streams)|1.4|3|
|Same|1.4/1.4/1.4|1.5/1.5/2.1|1.6/2.1/2.3|1.9/2.4/2.7|1.9/2.4/2.7|2.3/3.1/**3.2**|1.4|3: missed|
|Same|1.4/1.5/1.5|1.6/1.6/1.6|1.8/2.1/2.2|2.1/2.4/2.5|2.2/2.5/2.6|2.6/3.4/**3.8**|1.4|3: missed|
|Same²|1.2/1.3/1.3|1.4/1.6/1.6|1.9/2.0/2.3|2.0/2.3/2.6|2.1/2.4/2.7|2.3/2.9/**3.9**|1.4|3: missed|
|Same, two witnesses²||||||Pauses up to 0.7||3|
|40 primaries¹|1.3/1.4/1.4|1.4/1.5/1.5|1.5/1.5/1.5|1.7/1.7/2.0|1.7/1.8/2.1|2.1/3.1/**3.3**|1.4|3: missed|
|Same¹|1.2/1.2/1.4|1.3/1.3/1.4|1.3/1.3/1.6|1.4/1.5/1.7|1.5/1.5/1.8|1.9/2.6/2.7|1.4|3|
|Same²|1.1/1.1/1.3|1.2/1.2/1.4|1.4/1.4/1.6|1.5/1.5/1.6|1.6/1.6/1.7|2.1/2.3/**2.4**|1.4|3|
|Same²|1.2/1.2/1.3|1.3/1.3/1.4|1.4/1.4/1.5|1.5/1.6/1.6|1.5/1.7/1.7|1.9/2.3/**2.3**|1.4|3|
|Same, two witnesses²|1.2/1.4/1.4|1.3/1.5/1.5|1.4/1.6/1.8|1.6/1.8/3.0|1.6/1.9/3.1|2.1/2.9/**3.5**|1.4|3: missed|
|400¹|1.3/3.1/3.8|1.5/3.6/4.3|1.6/4.0/4.8|1.9/4.7/5.5|2.0/5.1/5.6|4.4/6.5/7.4|3.8|8|
|400|1.3/2.6/3.3|1.5/3.0/3.5|1.6/3.3/3.9|1.8/3.9/4.7|1.9/4.1/4.8|3.1/5.6/**7.6**|3.8|8|
|400, two witnesses²|1.2/2.8/7.4|1.3/3.3/7.6|1.5/3.6/8.0|2.3/4.5/8.1|2.4/4.7/8.2|3.5/6.2/**8.9**|3.8|8: missed|
|400, and the leader frozen 2 s later|3.5/4.0/4.4|4.1/4.6/4.8|4.5/4.9/5.5|4.9/5.5/6.8|5.1/5.7/7.0|6.3/7.5/**10.0**|5.3|12|
|A failure domain²: 160 primaries, and 125 other streams' witnesses|1.2/1.3/2.5|1.5/1.5/3.3|1.7/2.2/4.0|1.9/2.4/4.4|2.0/2.5/4.4|2.6/4.4/**5.8**|2.4||
|The site², from the start of `evacuate`|5.9/7.2/8.2|6.1/7.6/8.4|6.5/8.2/9.1|6.8/8.4/13.7|7.0/8.5/13.8|8.2/11.0/**14.7**|2.8|10: missed|

The row with the leader covers the 256 streams whose attempt was logged; the others paused for up to 4.7 s.

|Until about 90% had committed|Leader (cores; its loop)|Database machines: CPU, disk (%)|Highest steal (%)|Why the last were last|
|---|---|---|---|---|
|Log host (3.8 s)|0.7; 0.37|46, 37|58|Detection is 0.5 s earlier than before. One primaries' machine was 84% busy and another had 58% steal; a seal took up to 0.5 s, and the first commit came up to 1.3 s after the activation|
|40 primaries² (2.4 s)|0.6; 0.35|45, 38|29|Waiting: the failure timeout, and round trips|
|400|2.0; 0.61|62, 34|23|The second wave of promotions, which took up to 2.4 s each|
|400, two witnesses²|2.1; 0.66|58, 40|47|Some attempts began only after 7 s; not examined. `synchronize` ends 0.8 s after the seal at the median, against 0.2 s with one witness|
|400, and the leader|1.7; 0.36|55, 33|44|The new leader led 1.5 s after the freeze, and its probes took 0.13 s over its open connections. The slowest promotion took 3 s|
|The site²||||The survey took 4.3 s before the first claim. A few synchronizations took 5 s; not examined|

### Planned work

|`evacuate` of 400|Limit per machine|50%/90%/all (s)|Commits paused, 50%/90%/longest (s)|Streams that it reported as failed|
|---|---|---|---|---|
|To `home`, 398 streams without load|40|8.3/13.8/21.0||0|
|To `home`; the command's machine had 45% steal|40|15.1/22.3/28.2|1.5/3.8/8.7|0|
|To `home`|40|8.8/15.3/20.8|1.3/3.6/11.0|1|
|From `home`|40|7.6/12.5/25.8|1.3/3.5/12.9|5|
|To `home`, `--concurrency 200`|40|10.4/13.6/20.6|1.5/4.4/16.4|1|
|From `home`|16|8.6/15.2/21.1|1.0/2.2/5.7|0|
|To `home`|16|8.5/14.0/24.5|1.1/2.2/4.2|0|
|To `home`|16|7.8/13.3/22.3|1.1/2.8/6.2|0|
|To `home`|16|9.0/13.9/17.8|1.1/2.8/9.2|0|

No new primary was deposed. A median switchover spends 0.5 to 0.8 s in `probe`, which is the logins to three nodes, 0.7 to 1.1 s in the fresh check, and 0.9 s from the claim on.
The database machines were 57 to 63% busy and had up to 42% steal, partly with the rewinds of earlier waves. In the seventh run, 24 of the last 40 streams went to one machine.
In four runs, 17 to 29 streams then left a log host that acknowledged slowly. Smaller failbacks took 8.3 and 10.2 s for 80 streams, 23 s for 161, and 19.4 s for 40 with two witnesses on one machine.

**Attach did not improve.** More commands at a time saturate the machine that runs them: each is a process that reads the whole registry and opens about 35 TLS connections.
Its probes of all 17 log hosts then time out, and it fails with "none of 17 registered log hosts can take stream".

|At a time|The commands' machine|50%/90%/all (s)|Failed tries|
|---|---|---|---|
|64, in the previous run|33% busy|47/71/79|0|
|134|62% busy and 32% steal|59/76/81, for 398|126; two streams failed three times|
|100, after deleting all streams|84% busy, also with etcd and the leader|59/93/101|14|

### Steady state

The idle leader used 0.30 cores, of which its loop 0.23, and opened 12 connections/s. A standby controller used 0.05 cores. Over 45 s, two primaries' machines accepted 4.0
connections per node and minute, and two standbys' machines 1.8 and 1.9. The 10 minutes without a fault were not repeated; 16 samples over 30 s showed all streams protected.

### The drill

|Step|Result|
|---|---|
|Every case above, up to the site's loss|All 5,130,409 acknowledged inserts were on the primaries. The check reported three rows that were hidden on purpose|
|The site is cut off, and evacuated from 5 s later|44 inserts in 39 streams were lost, all acknowledged in the last 0.15 s|
|It returns|299 former primaries rejoined by themselves, and 101 refused|
|`dropped-transactions` on those|111 records; each list was complete. The 35 streams that were compared listed at least as many commits as they had lost|
|`rejoin --discard-lost-commits`, and the failback|No error. Of 6,113,660 inserts, only the same 44 were missing|

### Limits, ranked

1. **The slowest machine.** A stream that must go to one machine, or whose two standbys both have slow ones, waits for it.
2. **Planned work's logins,** four per switchover from the command and three from the check, and the rewind of each former primary.
3. **One process per attach.** A command for many streams would share the registry and the connections to the log hosts.
4. **Two witnesses after the loss of 400.** With three remote log hosts per zone, 184 additions of a second witness did not catch up within 11 s, and the last succeeded after 90 s.
   47 rewound nodes had not opened 80 s after their return, and all had 2 minutes later. One that was examined streamed from its witness without advancing, after a request to a log host had timed out. The cause is not known.
5. **`synchronize` with two witnesses** still repoints the standby to the longer mirror.

## The third run of 400

### What the second run's logs showed

| Symptom | Cause | Change |
|---|---|---|
| After a log host's loss, the last streams committed 0.7 to 1 s after their notification | The witness asked for its slot while the controller was creating it, and answered the error with a new login. A third login then read the incarnation. On a machine with 52% steal, each took about 0.35 s | The witness repeats `START_REPLICATION` on its connection, which it also keeps through a promotion. The module reports the incarnation there. The five commands before it are pipelined |
| The standbys' disks wrote 240 to 290 MB/s during the promotions | Each other standby rewrites its segment on the old timeline, and again on the new one, as soon as the new witness has backfilled it | That backfill waits up to 3 s while streams of the same disk await their primaries, unless its stream has committed 256 KiB |
| With two witnesses, a tenth of the candidates had "1.5KiB left to copy" for up to 4 s | The mirror had one commit more. The candidate was repointed to it, and restarted at its segment's start | The sealed owner copies that commit, and the candidate keeps its connection |
| Second witnesses and rewound nodes stalled for 80 to 90 s | Each remote log host had 133 streams, and each had up to three readers of a segment's prefix. The hosts were 55 to 65% busy and sent 17 to 22 MB/s for a minute, which fits the pacing's minimum of 32 MiB/s, less its overhead per read. A stream of 15 kB/s earns no more. The hosts' own rate was not recorded | The minimum is 2 MiB/s per waiting reader. The comparison of the stored log with the primary's, for which commits wait, is no longer paced |
| 184 additions were abandoned after 11 s, and began again on another host | A backfill fills a gap from its start, so the `start_lsn` by which the controller judged its progress moved only at the end | The status has the missing bytes |
| A primary that froze amid 30 new terms was replaced after up to 16 s | Any primary's answer on its machine extended the allowance | Only that of a primary whose witness has not heard it yet does, for 4 s |

A log host is also polled at each tick instead of every second one while a primary's silence is about to reach the failure timeout. A machine starts further repairs below 16 reconfigurations instead of 32, so
that additions of second witnesses wait for its promotions.

Rejected without a run: the incarnation's login in parallel with the first. A change of address between the two would let the check reach the former server. A standby that starts at its replay position would remove the prefix
altogether, but [changes the rules](wal-compression.md#the-segments-prefix) for standbys that are ahead or have diverged.

### Question

Do 400 clusters now meet the targets for a log host's loss, for 40 primaries and for all 400, with one and with two witnesses, in three runs each? Do the second witnesses return in seconds? What do `attach` and `evacuate` take, and does the
drill still lose nothing but the site's last commits? Steal time and the promotions' load on 20 database machines exist only on separate machines, so these are the 44 of the first run.

### Setup

The cluster took about 265 core-hours. A fault's time is the median stream's last commit, because a partition took up to 0.9 s to apply. No run is omitted.

A preliminary run (eb07d002) had four machines whose CPU and steal time together exceeded 75% at 4,000 commits/s. Commits paused for up to 1 s there without any fault. Those four were replaced, which is a selection of machines.

|Preliminary run|First commits, 50%/90%/all (s)|Why the last were last|
|---|---|---|
|Log host|1.9/2.5/3.6 and 2.0/4.8/5.2|One primaries' machine each: 71% busy with 23% steal, and 64% steal|
|40 primaries|1.8/3.0/3.6 and 1.8/1.9/3.0|One standbys' machine with 32 to 35% steal|
|400|3.3/5.5/11.9|That machine needed 4.7 s for its first 21 promotions, against 2.1 to 2.9 s elsewhere, and then got 13 more|
|400, two witnesses|3.1/5.3/14.0|The controllers had just restarted, and 59 standbys had no finding yet. Their attempts spent 4 s in the full check|
|400 switchovers|9.0/21.0/49.4; one failed|One machine, 87% busy|

The third row led to a1ef9e8c: a machine's promotions count up to four times if its last failovers took longer than those of the stream's other candidate. In the fourth row, which had it, the slow machine got 23 of 80 instead of 34.
The other changes were measured only together. The next set-up was discarded after its attach, which took 40 s, because one etcd member had not started from an inconsistent copy of its data.

### Results

Seconds until 50%/90%/all affected streams had finished each phase, on a1ef9e8c. The bounds are those of the first run: 1.4 s, 3.8 s for 400, and 5.3 s with the leader. The leader was in `home`, and in `west` with two witnesses.

|Loss|Detection|Claim|Seal|Activate|First commit|Highest steal (%)|Target|
|---|---|---|---|---|---|---|---|
|Log host|1.2/1.2/1.3|1.3/1.4/1.4|1.5/1.8/1.9|1.6/2.1/2.5|1.7/2.5/2.9|48|3|
|Same|1.3/1.3/1.3|1.4/1.4/1.5|1.6/1.7/1.8|1.7/1.9/2.1|1.8/2.2/2.5|57|3|
|Same|1.3/1.3/1.3|1.4/1.5/1.5|1.6/1.7/1.7|1.7/1.8/1.9|1.8/1.9/2.0|63|3|
|40 primaries|1.1/1.2/1.2|1.2/1.3/1.3|1.2/1.3/1.4|1.5/1.6/1.7|1.8/2.3/2.5|62|3|
|Same|1.1/1.2/1.3|1.2/1.3/1.4|1.3/1.4/1.5|1.5/1.6/1.8|1.8/2.4/2.8|61|3|
|Same|1.1/1.2/1.2|1.2/1.2/1.3|1.2/1.3/1.3|1.5/1.6/1.6|1.9/2.3/2.6|63|3|
|Same, two witnesses|1.1/1.2/1.2|1.2/1.3/1.3|1.3/1.4/1.4|1.5/1.6/1.7|1.9/2.1/2.2|50|3|
|Same|1.0/1.1/1.2|1.2/1.3/1.3|1.4/1.5/1.5|1.7/1.8/1.8|2.0/2.4/2.7|56|3|
|Same|1.0/1.2/1.2|1.2/1.4/1.4|1.4/1.6/1.6|1.7/1.8/2.0|2.0/2.4/2.9|50|3|
|400|1.2/3.0/3.9|1.4/3.2/5.3|1.5/3.5/5.4|1.8/3.9/5.7|2.8/4.8/7.2|58|8|
|Same|1.2/3.7/7.3|1.6/5.7/11.6|1.6/6.1/12.0|2.0/7.3/12.9|3.3/8.0/**13.7**|47|8: missed|
|Same|1.2/3.0/4.0|1.5/3.3/4.1|1.7/3.5/4.2|2.0/3.8/4.7|3.0/4.4/6.0|41|8|
|Same, two witnesses|1.2/3.6/5.5|2.4/5.5/9.4|2.6/5.8/9.7|3.0/6.8/10.2|3.7/7.7/**10.9**|60|8: missed|
|Same|2.4/9.1/15.7|3.2/10.1/18.5|3.5/11.0/19.1|3.8/12.0/19.5|4.1/9.5/**35.2**|62|8: missed|
|400, and the leader frozen 2.2 s later|1.2/3.6/4.4|1.4/5.0/11.1|1.5/11.1/11.3|2.0/11.8/13.7|3.4/13.1/**15.2**|52|12: missed|
|Log host, 40,000 commits/s offered|1.2/1.2/1.3|1.4/1.5/1.8|1.8/1.9/2.3|2.1/2.2/2.9|2.2/2.3/3.5|53||
|400, at that load|1.4/9.0/13.8|4.6/11.0/19.1|8.2/11.5/19.4|9.7/12.6/19.9|10.3/13.2/over 16|47||
|A failure domain: 160 primaries, and 130 other streams' witnesses|1.9/2.9/3.5|2.6/3.9/4.4|3.1/4.4/5.1|3.8/5.3/6.2|4.2/6.2/8.8|55||
|The site, from the start of `evacuate`|3.9/6.0/8.0|4.1/6.2/8.1|4.7/6.8/9.0|4.9/7.1/9.5|6.1/8.1/**15.0**|47|10: missed|

The primaries returned after 9 to 13 s, which is before the end of the slower runs. At the high load, the clients got 26,000 commits/s including both faults, and the standbys' disks were 76 to 80% busy. That load ended 16.5 s
after the fault, before nine streams had committed again. Three losses of a log host with two witnesses caused one pause, of 0.51 s.

|Until the last commit|Leader (cores; its loop)|Database machines: CPU (%)|Why the last were last|
|---|---|---|---|
|Log host|0.9 to 1.2; 0.4|39 to 45|Waiting: 1.3 s for the timeout. Then the seal and the copy on a primaries' machine with 35 to 50% steal|
|40 primaries|0.6 to 1.0; 0.3 to 0.6|36 to 54|The promotion, on a machine with 42 to 62% steal or 74% CPU|
|400 (6.0 and 7.2 s)|1.8; 0.6|57 to 69|The second wave, on a pair of machines that had 42% steal or were 75 to 80% busy|
|400 (13.7 s)|2.4; 0.4|45 to 56|The leader's own machine had up to 60% steal, and its loop stalled for 0.7 s. Probes timed out, and six attempts then ran the full check for up to 4.5 s|
|400, two witnesses (10.9 s)|2.1; 0.6|46 to 63|72 attempts ran the full check, for 2.5 s at the median. Nine standbys were still being rewound, which does not explain so many. The cause is not known|
|400, two witnesses (35 s)|1.8; 0.6|46 to 63|83 ran it. One of the six remote log hosts had 62% steal and missed polls, and over 60 streams left it. The two streams that paused for over 19 s were not traced|
|400, and the leader|1.5; 0.3|43 to 49|The successor's requests to etcd stalled, and it opened 300 to 650 connections/s. It lost its lease after 2.4 s, its marks took 6.4 s, and the third controller took over|
|400 at the high load|2.1; 0.5|47 to 51|The leader lost its lease three times. Claims took up to 4.1 s and marks 4.9 s, although no control machine was saturated|
|The site|||The survey took 3.9 s, and 90% then committed within 4.2 s. The last promotions took 5 s, on machines that were 70 to 77% busy|

After the loss of 400 with two witnesses, half of the second witnesses were back after about 20 s and 90% after 31 s, against 42 s before; in the preliminary run, after 14 and 21 s. In the first of the two runs, every node was promotable after 83 s, and no addition
was abandoned. In the second, 14 were, all but one while the witness counts were being lowered again. With one witness, every node was promotable after 50 to 67 s.

Fifteen primaries were replaced without an injected fault, 35 to 65 s after the start of a loss of 400, while the former primaries were being rewound. The two machines that were examined had 20 to 57% steal.

|Planned work|50%/90%/all (s)|Longest pause (s)|
|---|---|---|
|Attach, 100 at a time|34/54/59 (preliminary), 25/36/40 and 31/50/52; no try failed||
|400 switchovers to `home`|9.2/12.5/19.7, 6.7/9.6/14.3, 7.2/10.0/13.4, 11.1/14.9/22.2, 7.9/11.3/17.3, 8.4/11.4/19.6 and 7.5/11.0/14.1|7.9, 3.0, 5.6, 4.7, 4.0, 12.0 and not measured|
|The same, two witnesses|8.2/13.0/19.1|5.5|

No switchover of these failed, and the logs of all but the last show no deposed successor. In each of those runs, 10 to 22 of the last 40 streams went to one machine, which had 21 to 51% steal. An evacuation from `home` was not measured.

The drill: after the site's loss, 71 of 10,037,242 acknowledged inserts were missing, in 65 streams, all acknowledged within 0.15 s of the partition. A check before it reported only the rows that were hidden on purpose, on two clients; that of the third ended
at a primary that showed as read-only, and the last check covers its rows. 66 former primaries rejoined by themselves, and 334 needed `--discard-lost-commits`, against 101 before. The site was cut off for only 27 s, so inserts that the clients' kernels
still retransmitted may have reached them; `dropped-transactions` was not run. All 300 samples of 10 minutes without a fault showed 400 protected streams.

### Limits, ranked

1. **The leader's requests to etcd during 400 failovers.** In two of nine runs they stalled until it lost its lease. The cause was not traced; bursts of new connections accompany it.
2. **The full check inside a failover,** when the witness has no matching finding. It takes 2 to 6 s on saturated machines, although it only orders the candidates.
3. **The slowest machine,** in every other case, and the 3.9 s of `evacuate`'s survey.

## The fourth run of 400

### What the third run's logs showed

| Symptom | Cause | Change |
|---|---|---|
| The leader lost its lease | etcd answered other clients in 0.1 s, and logged hundreds of unfinished handshakes. curl puts 100 streams on a connection. With 192 requests in flight, it opened a connection for each further one, despite `CURLOPT_PIPEWAIT`, all on the thread that also renews the lease | A new pool of connections for each 96 requests to a member. A failure discards only that member's pools |
| 72 failovers with two witnesses ran the full check | Not the two witnesses. `host-east-2` and `host-west-2` had acknowledged slowly 4 minutes earlier, which caps a host's write rate for 10 minutes. They got 48 streams instead of about 133, and a failover to another host than the checked one repeated the check | From 16 running failovers on, a passing finding with any host suffices. A standby without one is still checked |
| 15 healthy primaries were replaced | 13 were on one machine, whose CPU and steal time summed to 97%. With two witnesses, up to 16 additions ran their full checks there at once, beside the periodic ones: 35 to 90 logins/s. The other two were on a machine with 50% steal that served rewinds | 8 repairs per machine. A silent primary gets 4 s if another on its machine ends a silence of 0.3 s after its own began. A lost machine cannot give that evidence |

A local burst of 400 conditional writes to three members reproduced the first row. One run each, at load averages of 90 and 200:

| | Before | After |
|---|---|---|
| Descriptors afterwards (the idle pool keeps at most 64 connections) | 77 | 20 |
| The client's CPU time | 1.8 s | 0.2 s |
| The slowest renewal of a lease of 2 s | 1.7 s | 0.4 s |
| The client's CPU time if etcd also pauses for 0.6 s, in three bursts | 0.3 to 4.6 s | 0.3 to 0.6 s |

A separate client for the lease was rejected. It would have hidden the cause, which also delayed the claims by seconds, and the renewals are what tells a standby controller's client that its member is dead.

### Question

The third run's logs and a local reproduction name causes for the lost lease, the full checks inside failovers and the replaced healthy primaries. Do the changes remove them on 400 clusters, which limits
per machine suit promotions and additions of witnesses, and did the 334 refused former primaries have commits beyond the fork? Saturated database machines with steal time exist only on separate machines, so these are the 44 of the first run.

### Results

The run took 120 core-hours, and no machine was replaced. It had the changes above, and the limit of 4 full checks during 16 or more claims (6dedb8cc); they were measured only together. Steal time was lower than in the
third run, which explains an unknown part of the gain. Only the limits below were varied, in one build. No run is omitted.

|All 400 are lost|Promotions at once per machine|First commits, 50%/90%/all (s)|Standbys' machines: CPU, highest steal (%)|
|---|---|---|---|
|One witness|20|2.7/4.9/5.6|60, 23|
|And the leader frozen after 2.2 s|20|2.5/6.7/7.5|54, 28|
|Two witnesses|20|3.2/5.5/7.0|59, 37|
|Same|40|3.2/3.6/**4.2**|68, 30|
|One witness; busy loops take 5 of one machine's 8 vCPUs|20|3.6/6.0/8.0|56, 13|
|Same|40|3.4/4.1/**5.2**|63, 34|
|One witness, 30,000 commits/s|40|4.1/5.0/**5.5**|64, 45|

The second wave began only when the first had notified every node, so the machines idled in between. All 40 at once became the default. The first redesign had rejected that, when a promotion
cost more and a new primary had no allowance for load. No failover ran the full check, and no healthy primary was replaced.

|Other work|Seconds|
|---|---|
|400 switchovers to `home`, 20 per machine|12.2, 11.0, 10.6, 13.0 and 12.1; with two witnesses 23.2, while 25 nodes were still being repaired|
|The same with 32 (two witnesses) and 40 per machine|12.8 and 11.3, so the limit stays|
|400 switchovers from `home`|11.4|
|A failure domain with 160 primaries, two witnesses, the leader elsewhere|5.2|
|`evacuate` after the site's loss, 20 per machine|9.6|
|Attach, 100 at a time|47|

**The refused former primaries do have commits.** After a partition of 30 s, 166 refused. Of the 151 lists that were kept, each had a commit, 207 in all. 89 of those were made when the partition ended, so the clients' kernels had
retransmitted the inserts; 50 nodes had no other. None of those 89 was acknowledged. One further list was incomplete, because its last record, a page image, ran into an unwritten page.
14 of 6,435,343 acknowledged inserts were missing, all acknowledged in the site's last 0.1 s.

Two new faults appeared:

- **25 rewound nodes did not open within 2 minutes.** One log host had 55% steal, and sent 2 to 9 MB/s to all its readers. `IoBudget` allows the bytes of 0.5 ms in flight, which is one read, so its minimum rate probably depends on a read's latency; that was not traced or changed.
  The host also made up to 85 logins/s, as it asked each starting standby for its position twice a second. A WAL receiver shows no position while it repeats its segment's prefix, so the agents restarted
  the nodes every 20 s, from the segment's start, and then took base backups. The agent now takes the receiver's writes for progress, and the host's interval grows to 2 s.
- **The leader lost its lease once, during switchovers, and no controller led for 3 s.** etcd's own leader was on a machine with 60 to 73% steal, where the standby controller's logins took as much CPU time as etcd. The switchovers, which need no controller, took 12.1 s.

## The fifth run of 400

### Question

Does the release's commit meet the targets with one and with two witnesses, in three runs each, and does the drill lose only the site's last commits? The machines are 44 new ones of the same sizes.

### Results

The run took 129 core-hours, with the product code of dfa0d31b. No machine was replaced, and no run is omitted. Seconds until 50%/90%/all affected streams had finished each phase. The bounds are those of the first run.

|Loss|Detection|Claim|Seal|Activate|First commit|Bound|Target|
|---|---|---|---|---|---|---|---|
|Log host|1.2/1.2/1.2|1.3/1.3/1.3|1.4/1.4/1.4|1.5/1.6/1.6|1.6/1.8/1.8|1.4|3|
|Same|1.2/1.2/1.2|1.3/1.3/1.3|1.4/1.6/1.6|1.5/1.8/1.8|1.7/1.9/2.0|1.4|3|
|Same|1.2/1.2/1.2|1.3/1.3/1.3|1.4/1.4/1.5|1.5/1.5/1.6|1.6/1.7/1.7|1.4|3|
|40 primaries|1.0/1.1/1.2|1.2/1.2/1.3|1.2/1.3/1.5|1.4/1.4/1.7|1.7/1.8/1.8|1.4|3|
|Same|1.1/1.1/1.1|1.1/1.2/1.2|1.2/1.2/1.2|1.4/1.4/1.5|1.6/1.8/2.0|1.4|3|
|Same|1.0/1.1/1.1|1.1/1.2/1.2|1.2/1.3/1.3|1.4/1.4/1.5|1.6/1.8/1.9|1.4|3|
|Same, two witnesses|1.1/1.1/1.2|1.3/1.3/1.3|1.4/1.4/1.4|1.6/1.6/1.7|1.8/2.0/2.0|1.4|3|
|Same|1.1/1.1/1.2|1.2/1.2/1.3|1.3/1.3/1.4|1.5/1.6/1.6|1.8/2.0/2.1|1.4|3|
|Same|1.1/1.2/1.3|1.3/1.3/1.4|1.4/1.4/1.5|1.6/1.7/3.0|1.9/2.0/**3.5**|1.4|3: missed|
|400|1.1/1.2/1.3|1.3/1.4/1.5|1.5/1.6/1.7|1.9/2.1/2.3|3.0/3.7/6.2|3.8|8|
|Same|1.1/1.2/1.3|1.3/1.4/1.4|1.4/1.5/1.6|1.7/1.9/2.0|2.5/2.9/4.3|3.8|8|
|Same|1.1/1.2/1.4|1.4/1.5/1.5|1.6/1.6/1.7|1.9/2.1/2.2|3.1/3.9/**8.1**|3.8|8: missed|
|Same, two witnesses|1.1/1.3/1.4|1.5/1.7/1.9|1.7/1.9/2.3|2.1/2.4/2.9|3.0/3.9/6.5|3.8|8|
|Same|1.1/1.3/1.4|1.4/1.7/1.7|1.6/2.0/2.1|2.1/2.5/3.0|3.1/3.7/5.2|3.8|8|
|Same|1.1/1.2/1.5|1.5/1.6/1.7|1.8/1.8/1.9|2.3/2.6/2.9|3.2/3.7/4.7|3.8|8|
|Same, at 30,000 commits/s|1.1/1.5/4.0|1.5/1.7/4.7|1.8/1.9/4.9|2.3/2.6/6.2|3.3/4.2/6.7|3.8||
|400, and the leader frozen 2 s later|1.3/4.0/4.1|1.5/4.4/4.4|1.8/4.5/4.5|Not dated¹|5.2/6.2/9.3|5.3|12|
|Same|3.7/3.9/3.9|4.0/4.3/4.3|4.1/4.4/4.7|Not dated¹|5.3/6.2/8.0|5.3|12|
|A failure domain: 160 primaries, and 125 other streams' witnesses|1.4/3.2/3.6|1.8/3.5/4.1|2.1/4.3/5.3|2.7/4.8/5.8|3.2/5.2/6.8|2.4||
|The site, from the start of `evacuate`|3.4/3.5/3.6|3.7/3.8/3.9|4.4/4.5/4.6|4.7/4.8/7.7|5.6/6.5/8.0; the command **10.04**|2.8|10: missed|

¹ The frozen leader logged its activations when it resumed.

|Until the last commit|Leader (cores; its loop)|Standbys' machines: CPU, disk (%)|Why the last were last|
|---|---|---|---|
|Log host|0.8 to 0.9; 0.4|30 to 35, 19 to 27|Waiting: 1.2 s for the timeout, and round trips|
|40 primaries|0.7 to 1.0; 0.3 to 0.6|40 to 55, 23 to 42|The same. In the miss, the last candidate still had 1.3 MiB to copy 1.1 s after the seal|
|400|1.5 to 2.1; 0.5 to 0.8|54 to 65, 30 to 46|One machine had 31 to 41 of the last 41 streams. Its promotions took up to 4.7 s, against 1.2 s at the median. It had little steal time, and was as busy as the others without a fault; why it is slow was not traced|
|400, and the leader|1.5 to 1.8; 0.5 to 0.6|57 to 61, 23 to 33|The successor led after 1.2 s, and kept its lease. It waited 2 s for the 188 and 287 claims to count as abandoned. Then the same machine|
|The site|Not involved|50 to 55, 26 to 29|The survey took 3.4 s. The last candidate needed 3 s to copy 1.5 KiB; not traced|

|Planned work|50%/90%/all (s)|Longest pause (s)|
|---|---|---|
|Attach, 100 at a time|30/49/51||
|400 switchovers to `home`|8.5/12.0/13.8, 7.2/10.1/12.3, 6.8/9.6/11.9, 6.5/8.7/11.0, 7.0/10.4/**17.6**, 7.0/9.3/13.7 and 6.5/9.2/12.2|2.4, 3.5, 2.1, 2.0, 5.4, 3.6 and 3.1|
|The same, two witnesses|7.4/10.8/13.4, 7.4/10.2/12.6 and 7.6/12.1/**16.2**|5.4, 3.2 and 4.8|
|400 switchovers from `home`|7.0/9.6/14.95|4.0|

In the 17.6 s, the last stream's primary was on the slow machine, and answered no probe within 1 s for 10 s. In the 16.2 s, the removal of failed witnesses interfered, and 40 switchovers repeated their check; that was not traced further.
Failbacks of 120 to 160 streams took 6.4 to 7.6 s. No switchover failed.

No leader lost its lease, no healthy primary was replaced, and no agent of a node in `home` found a stalled recovery or took a base backup. One failover ran the full check. Seven healthy streams changed their log host for a failed link,
and 16 for a slow one. After a loss of 400, every node was promotable again after 34 to 90 s. During the rewinds after the first loss with two witnesses, about 430 pauses of 0.5 to 2.5 s occurred.

The drill: before the site's loss, the check reported only the three rows that were hidden on purpose. At the end, 19 of 7,112,183 acknowledged inserts were missing, in 19 streams, all acknowledged within 0.07 s of the site's partition.
353 former primaries rejoined by themselves. `dropped-transactions` listed 49 records for the other 47; every list was complete, and none was empty. `rejoin --discard-lost-commits` and the failback had no error.
The 10 minutes without a fault were not repeated.

### What stands in the way

1. **The slowest machine.** 90% of 400 streams commit within the bound. All promotions now start at once, so a slow machine keeps its share of the streams; two waves could move some, but were [slower on the fourth run's machines](#the-fourth-run-of-400).
   A promotion cannot move once its term is activated, and nothing measures a machine's speed before that.
2. **A switchover's CPU time** on both machines, which were 56 to 75% busy. Higher limits per machine gained nothing.
3. **`evacuate`'s survey,** 3.4 s: the read of the registry, and two rounds of timeouts that tell a lost machine from a slow one.
4. **A candidate's last copy,** which took 1.5 to 3 s in two of the misses. The probable cause is a WAL receiver that restarts at its segment's start.
