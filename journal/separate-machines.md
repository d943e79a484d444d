# Faults on separate machines

## Problem

The lab kills processes, and the simulator models disks and networks. Neither loses a real page cache,
or leaves a peer with a TCP connection to a machine that has rebooted.

## Method

19 virtual machines. Each of three sites, 30 ms apart, had one machine for etcd and a controller, two
log hosts and three database machines, with 2 vCPUs each. 36 streams had a node in every site. A client
machine ran `walwitness-bench run --etcd`: about 7,800 commits/s of 100 B to 200 kB, skewed, bursty and
serial, and 30 reads/s on every node. It kept reaching cut-off primaries, and no fault stopped it.

Faults were drawn at random, a few seconds apart, without waiting for recovery. Only the first nine
of round 3 were scheduled. After each round, every stream had to commit and every replica to reach the
primary's state, with no operator, and no server was to have exited by itself.

`run --etcd` alone cannot check that nothing commits without the witness, because it does not know
when the witness was down. Two ways to tell it:

| Option | Result |
|---|---|
| The benchmark applies the faults through hooks | Ties it to one way of controlling machines. Not built |
| A fault log, applied afterwards by `check --fault-log` | Chosen. The run records until when a linearizable read showed each term, since a watch may be late |

The power loss discards the page cache, but keeps `O_DIRECT` writes and tears no block. It tests
checkpoints, other buffered files and etcd. It cannot show that the journal's direct writes
need `O_DSYNC`; only the simulated disk does. PostgreSQL has [rounds of its own](unattended-postgresql.md).

## Rounds

| Round | Commit | Faults | Power losses among them | Acknowledged writes | Reads | Steal | Notes; seeds of the faults and the load |
|---|---|---|---|---|---|---|---|
| 1 | `bcde70d`, with the benchmark of `c579d35` | 43 | | 2,536,113 | 1,048,266 | 14.8% | |
| 2 | The same | 48 | | 2,671,267 | 1,076,240 | 10.8% | Whole sites and roles |
| 3 | `d6aa7a8` | 20 | | 3,473,307 | 1,245,456 | 7.0% | Up to five machines destroyed at once |
| 4 | `c63ace9` | 48 | | 2,644,632 | 1,051,841 | 4.0% | Mutual TLS, etcd authentication |
| 5 | `154a347` | 50 | | 2,799,974 | 1,131,787 | 4.2% | |
| 6 | `e82993d` | 44 | | 2,730,428 | 1,098,795 | 4.9% | |
| 1 to 6 | | 253 | | 16,855,721 | 6,652,385 | | |
| 7 | `853c8e0` | 45 | 24 | 2,689,981 | 1,073,702 | 2.4% | From here on, no machine was destroyed |
| 8 | `48dd823` | 46 | 29 | 2,651,364 | 1,068,055 | 15.0% | |
| 9 | `c2c24f7` | 49 | 28 | 2,816,390 | 1,124,798 | 10.1% | Rollback detection, with new registry and wire formats; 104409, 943896510 |
| 10 | `c2c24f7` | 45 | 23 | 2,846,513 | 1,140,232 | 1.1% | Mutual TLS; 105310, 961147601 |
| 11 | `a7b0e3e` | 46 | 21 | 2,801,833 | 1,134,752 | 12.0% | 111611, 73574609 |
| 12 | `175d4e4` | 37 | 15 | 2,772,786 | 1,102,254 | 1.1% | The fix of the stall timeout; 113412, 269940201 |
| 13 | `676e3fe` | 33 | 10 | 2,778,241 | 1,117,475 | 1.4% | Mutual TLS, a revocation list on every node; 134513, 33492734 |

No write was lost, no read was wrong, no server crashed, and every stream and replica recovered in every round. The one
report of the checker was [a clock error](#a-clock-error-in-the-fault-log).

| Rounds | Stream-seconds of proven outage | Concurrent `promote` and `move` commands that succeeded |
|---|---|---|
| 1 to 6 | 1,403 | 3,064, many of them during a fault |
| 7 and 8 | 425 | |
| 9 to 11 | 717 | 1,810 of 1,818 |
| 12 | 330 | 611 of 621 |
| 13 | 535, or 557 without a margin | 462 of 466 |

The other commands reported an error. They were added because **most faults of round 1 hit nothing**: only 8 of 43
reached a primary or a witness, since failovers had collected those on a few machines. From round 2, two loops of random
commands spread them again.

Rounds 1 to 6 had these faults:

| Fault | Database machine | Log host | etcd and controller | Whole site |
|---|---|---|---|---|
| Power loss, tmpfs cleared | 22 | 24 | 4 | 17 |
| Power loss, tmpfs kept | | 14 | | 3 |
| Power loss of every machine of the role | 5 | 3 | 8 | |
| Power loss, back with an empty disk | 16 | 10 | | |
| Destroyed, and replaced by a new machine | 3 | 2 | 1 | |
| Pause | 17 | 19 | 8 | |
| Partition | 22 | 14 | 5 | 4 |
| One-way partition | 16 | 4 | | 2 |
| 30% packet loss | 4 | | | |
| Disk limited to 20 operations/s | | 3 | | |
| SIGTERM, then tmpfs cleared | | 3 | | |

In rounds 12 and 13, the partition of a database machine from every log host had six times its usual weight. Round 13
drew only one power loss of a database machine outside a whole site's, and none that emptied a database's disk.

## Pauses

The target for one failure is 2.5 s.

### One machine fails

The loss of one database machine or log host typically paused its streams for 1.4 to 1.6 s. A log host
that restarted at once with its tmpfs paused them for about 1 s, of which the restart took most.

| Rounds | Fault | Count | Longest pause of each (s) | Target |
|---|---|---|---|---|
| 7 and 8 | Loss of one machine | | At most 1.8 | Met |
| 9 to 11 | Power loss, pause or other partition of one database machine or log host | 85 | At most 2.44 | Met |
| 9 to 11 | Pause or power loss of one machine with etcd and a controller | 21 | No stream's member was affected | |
| 12 | Power loss, pause or other partition of one database machine or log host | 22 | At most 1.72 in 21; 11.1 | **Missed** in one |
| 12 | Pause or power loss of one machine with etcd and a controller | 2 | No stream's member was affected | |
| 13 | Power loss or pause of one database machine or log host | 8 | 1.48 to 1.89 in seven; one had no primary | Met |
| 13 | Pause or power loss of one machine with etcd and a controller | 5 | No stream's member was affected | |

- **In round 12, one power loss of a database machine paused three of its nine streams for 10.4 to 11.1 s,** and a
  fourth for 5.8 s. It came 2 s after the end of such a partition of another machine. One of the three had a `move`, and
  two had no command. In all three, the term was sealed within 0.2 s of the decision, and the new primary or log host
  then took 7 to 10 s to copy a few MiB at most, with the old witness on the same host. The partition had left a replica
  of each of the four behind. Such a pause was later reproduced, and traced to
  [the pacing of reads](retention.md#a-failover-behind-the-budget).

### A primary is cut off from every log host

- **A primary that reaches the controllers but no log host** stalled a stream for all of a 10 s
  partition. The controller kept the primary, whose log ends beyond the witness's, and each new host
  spent 5.2 s failing to copy that end. Two hosts had to fail before a promotion. Now the witness whose
  link failed counts as the first, and the copy may stall for 1 s (`e82993d`). In the simulated test,
  8.2 s became less than 3.5 s. In round 6, 26 of 32 such pauses took 2.8 to 4.5 s, which still misses
  the target. One took 0.6 s and one 6.5 s; neither was examined. The other four took 9 to 13 s:
  an operator's `promote` or `move` that needed the cut-off node held the stream meanwhile. That remains.

| Rounds | Fault | Count | Longest pause of each (s) | Target |
|---|---|---|---|---|
| 7 and 8 | Database machine cut off from every log host | 6 | 6.7 to 6.8 in four; 9.5, 11.3 | **Missed** |
| 9 to 11 | Database machine cut off from every log host for 10 s | 13 | Round 9: 7.0, 7.1, 6.9, 6.5. Round 10: 10.6, 7.0, 7.0, 6.7, and one without a primary. Round 11: 11.2, 10.7, 11.5, 7.1 | **Missed** |
| 12 | Database machine cut off from every log host for 10 s | 9 | 10.5, 6.9, 13.1, 6.9, 10.9, 7.0, 6.9, 10.4, 4.8 | **Missed** |
| 13 | Database machine cut off from every log host for 10 s | 16 | 8.6, 9.1, 6.8, 10.2, 6.9, 7.0, 10.7, 7.0, 10.2, 8.9, 10.1, 7.1, 6.6, 5.0, 8.2, 5.5 | **Missed** |

- In the one partition of rounds 7 and 8 that was examined, two of three streams failed over 3.7 s after the decision,
  and the third's new host waited 5 s for the cut-off primary.
- **The stall timeout of the copy does not always expire.** In the pauses of 11.2 and 11.5 s, no command was involved.
  The new host copied the part that other nodes had, failed at the cut-off primary's part, and started again. Its
  `flush_lsn` thus alternated between two values, and `LogCopy` counts every change as progress. The copy lasted 9.6 and
  9.5 s, until about the end of the partition. `LogCopy` now counts only a new maximum.
- In the pauses of 10.6 and 10.7 s, a `move` or `promote` held the stream until the partition ended.
  In the first, a command claimed a term between two attempts of the controller, whose warning then wrongly suggested
  that etcd might have been restored. It detected no rollback, and the next `move` succeeded.
- **No partition of round 12 paused a stream for over 7.0 s without a command.** The nine partitions affected 38
  streams. The five of them that paused for over 10 s each had a concurrent `move` (four) or `promote` (one), which
  lasted 6.0 to 10.4 s. The controller logged 12 stall timeouts, each after 3.0 or 3.1 s. Only 2 of the 12 earlier
  partitions had shown the defect, so nine without it are weak evidence; `LogCopyTest` is the direct test.

The 16 partitions of round 13 affected 72 streams. The four that paused for over 10 s each had a concurrent `move`
(three) or `promote` (one). **Round 12's bound of 7.0 s without a command did not hold.** Seven streams without one
paused for 7.8 to 9.1 s, in two ways:

- In three, the failed attempt to copy the primary's log lasted 6.8 to 7.3 s. The promotion then took 0.4 s.
- In four, three changes of the log host succeeded in turn, at the same `start_lsn`, and the primary reached none of the
  hosts. The delay between reconfigurations doubles, so the promotion came 8 s after the first change.

### A site fails

| Rounds | Fault | Count | Longest pause of each (s) | Target |
|---|---|---|---|---|
| 7 and 8 | Power loss of a site | | At most 5.6 | None |
| 9 to 11 | One site cannot send to the others for 4 s | 11 | 1.3 to 2.3 in six; 3.5 to 4.6 in five | **Missed** in five |
| 9 to 11 | Power loss of a site, restarted after 2 s | 10 | 3.2 to 4.1 in nine; 8.3 | None: the streams wait for the site |
| 12 | One site cannot send to the others for 4 s | 3 | 4.5, 2.2, 2.3 | **Missed** in one |
| 12 | Power loss of a site, restarted after 2 s | 1 | 3.9 | None |
| 13 | Power loss of a site, restarted after 2 s | 3 | 6.5, 4.5, 7.9 | None |
| 13 | One-way partition of a database machine for 3 s | 1 | The same 7.9: it began 2 s after that site's restart, and its streams had not resumed | |

- **A site's power loss** pauses its streams until it returns, as designed. If it held the acting
  controller, another took over only after about 5 s, although the lease lasts 2 s.
- **Pauses of 15 to 17 s in round 2 were the client's.** Only serial streams had them. Their one request was
  on a connection to a machine that had rebooted, and they sent nothing that could draw a reset. They
  now send `PING` when the term changes, and no later site power loss paused a stream for over 5.3 s.
- In the three long one-way partitions of rounds 9 and 10, the site had the acting controller, and another took over.
  The two of round 11 were not examined.
- In the pause of 8.3 s of rounds 9 to 11, a restarted log host took 2.7 s to start, and the claim of the new
  term then took 2.3 s. The next fault had paused one of the three etcd members.

## A clock error in the fault log

- **73 `commit_without_witness` in round 2 were a clock error in the fault log.** All belong to one
  stream and one pause of 1.3 s. The client saw the stall last 1.3 s with no acknowledgement inside it,
  but begin before the pause was ordered, and end 0.1 s before the order to resume. The log had allowed
  0.1 s for clock error. Rounds 3 to 6 allow 0.25 s at each end.

**The test was wrong, but the wider margin is less strict.** Round 2's histories no longer exist, so
it could not be checked again. Its server logs do, and they show:

- The paused machine held the stream's primary, not its witness. A frozen process acknowledges nothing,
  whatever its code, so the logged interval cannot have been right.
- That machine's processes logged again at 57.089 s, and the witness sealed the term at 57.125 s. So the primary had
  36 ms to commit its backlog legitimately. The log ended the outage at 57.0 s, so the client's times
  were at least 0.09 s behind the servers'. The cause of that offset is not known.
- The witness sealed the term at the primary's `applied_lsn`, 76969831, and no acknowledged write was missing.

In round 7, a margin of 0.25 s checks 192 stream-seconds of outage, 0.1 s checks 224 and none checks 245.
The wider margin thus hides 14% of what was checked before, including the first 0.25 s of every outage.
Rounds 3 to 6 keep that gap. The later rounds were checked with the original margin and with none,
and found nothing. In round 7, a process on each machine also timed the 11 pauses by the machine's own clock: each
began and ended within 0.11 s of the fault log. Use 0.1 s, and explain any report from the servers' logs.

## The deployment guide on three machines

The guide was followed three times, each with the command blocks of the installed package and only their placeholders
filled in. The virtual machines do not boot systemd, so each ran a minimal Debian 12 from `debootstrap` under
`systemd-nspawn --boot`, on the machine's network. The units have therefore run under systemd 252 as PID 1 of a
container, but not of a machine. One machine was 30 ms away.

| Package | Machines and load |
|---|---|
| `5a7b7d5`, with the first fix below | The balance was read after each failover and restart, and was right |
| `c2c24f7`, after rehearsals on `de1ec7c` and `93af7ad` | 4 vCPUs, wiped, with `/var/lib` on the disk that a power loss affects. Eight clients wrote unique keys throughout |
| `8f9d68a` | 2 vCPUs. Eight closed-loop clients on a fourth machine wrote unique keys over TLS, and tried the next node after an error or a timeout of 250 to 460 ms. Power losses replaced the guide's `systemctl stop` |

In the last two, every acknowledged key was read from all three nodes. A key that was never written served as the
control, and was reported each time. A pause is the longest time without any acknowledgement, so it includes the
clients' search for the primary.

### Steps

Every command of the guide worked at the first attempt with each package. With `5a7b7d5`, so did: killing the primary's
container and booting it again; the guide's `systemctl stop` variant; `reload`; `SIGKILL` and the automatic restart; a
shutdown and boot of all three; `drain`; reinstalling (no restart); a bad configuration (no restart loop); and `purge`
(stops the units, keeps the data). With `c2c24f7`:

| Step | Result |
|---|---|
| Install, certificates, etcd, access, servers, stream, `status` | Every command succeeded |
| `/healthz`, `/readyz` and `/metrics` of six servers, as `monitor` | Status 200 |
| Power loss of the primary's machine, which also had etcd's leader | Commits paused for 4.15 s |
| Its boot, `replica wait` and the switchover back | Paused for 0.13 s. None of 18,740 writes was missing |
| Restore of a snapshot from term 1 in term 3, `registry recover` and a switchover | All six servers detected it. Only the switchover paused commits, for 0.32 s |
| Power loss of the log host's machine, and its return with empty data directories for etcd, the journal and `walkv` | Paused for 1.35 s. None of 28,407 more writes was missing |

With `8f9d68a`:

| Step, with writes running | Result |
|---|---|
| Renewal of the ten certificates of the servers and etcd, and reload | All 21 listeners presented the new certificate. No write failed, and no pause reached 0.1 s |
| Revocation of the primary's identity, and reload | A client with that certificate was refused. No write failed |
| `promote` away from the revoked primary | Paused for 0.34 s. That node could not reconnect, nor start again |
| A new key for it, `access grant` and a restart | It rejoined and became the primary. The old certificate was still refused |
| A new key for a controller, with only a reload | It then won an election |

On one machine, also at `c2c24f7`, both demos and the README's failover by hand worked in a fresh clone. So did the
PostgreSQL guide, with the package, two Debian clusters of version 15 and `verify-full`, but in a `chroot` without
systemd: attach, detach, attach, failover, rejoin, switchover, rejoin and detach. No insert failed during an attach or a
detach, and both nodes had all 262 acknowledged rows. Both demos and the README's failover also worked in a fresh clone
of `3d99310`.

### Failovers that also lose a leader

The two rehearsals paused for 4.12 and 3.85 s at the first power loss, and had also lost etcd's leader. In them and with
`c2c24f7`, the claim of the new term took 2.4 s.

With `8f9d68a`, the primary's machine lost power 16 times. Each time it booted, rejoined and became the primary again,
and the leaderships were moved for the next case. A machine that is back at once resets its peers' connections. In the
silent cases it was cut off 0.1 s before the power loss, and for 11 s or more, as a machine that stays off would be.

| Also on the primary's machine | Failure | Pause (s) | Claim of the new term (s) |
|---|---|---|---|
| No leader | Reset | 1.52 | 0.11 |
| No leader | Silent | 1.58 / 1.56 / 1.46 | 0.07 / 0.08 / 0.07 |
| etcd's leader | Reset | 1.58 / 1.62 / 4.19 | 0.14 / 0.09 / 2.4 |
| etcd's leader | Silent | 3.80 / 4.70 / 3.62 | 2.4 / 3.3 / 2.2 |
| The leading controller | Silent | 2.57 / 2.92 / 2.94 | 0.04 / 0.04 / 0.04 |
| Both leaders | Silent | 5.13 / 5.13 / 6.52 | 0.07 / 0.07 / 0.07 |

Steal time over the whole run was 1.3, 0.7 and 1.7% on the three machines. Switchovers paused commits for at most 0.34
s. None of the 143,374 acknowledged keys was missing.

The earlier figure of 4.15 s was not the worst case. With both leaders lost, the next controller took over 4.6 to 6.1 s
after the failure. In two of those runs a controller's watch was refused with `user name is empty`, and retried. Whether
that delayed the election was not examined.

### Stumbles

| Package | Stumble | Fix |
|---|---|---|
| `5a7b7d5` | The guide said to wait until a replica is `active`, but `status` also showed that for a machine that is powered off. A rolling restart would take down the next node too early | The guide asks for `active` and connected, or `replica wait` |
| `c2c24f7`, mostly its first rehearsal | After a restore and a successful recovery, the running controllers [hung on their old etcd tokens](registry-rollback.md). A failed log host was not replaced, and the stream stayed down | `4573d78`. Its test fails on the earlier binaries |
| `c2c24f7`, mostly its first rehearsal | The runbook needs `etcdctl`, which `etcd-server` does not install | The guide installs `etcd-client` |
| `c2c24f7`, mostly its first rehearsal | The restore had no commands to move the data directory and start etcd, and no link to `etcdctl`'s credentials | Added |
| `c2c24f7`, mostly its first rehearsal | The README gave only the 1.5 s of a failover that keeps etcd's leader | It gives both figures |
| `c2c24f7`, mostly its first rehearsal | The PostgreSQL guide did not say that a detach leaves the standbys without slots | It does now |
| `8f9d68a` | `systemctl reload etcd` fails, since its unit has no reload | etcd needs none, and presented the new certificate at once |
| `8f9d68a` | A new key that was moved into `/etc/walwitness` belonged to root, and the node did not start | The renewal has commands, with `install -o walwitness` |
| `8f9d68a` | The revoked primary refused the reload, while `systemctl reload` succeeded, and it continued to commit | Check the log after a reload, and `promote` after revoking a primary |
| `8f9d68a` | The first `status` showed the distant replica as `resyncing` | The guide says so |

Checking only `status` after the recovery would have missed the hanging controllers: it showed a healthy stream, and an
operator's `promote` worked, because each command logs in anew. The next failure exposed it.

A node with a revoked certificate or an unreadable key exits with status 1, so systemd restarts it until the files are
repaired.

## Catch-up over one connection

At `74c51bb`, a replica caught up at 69 to 85 MB/s over 30 ms and at 27 MB/s over 100 ms. One `iperf3`
connection did little better (107 to 109, and 31 to 32), and eight carried 3 to 8 times as much, so
the limit was the kernel's 4 MiB send buffer.

| Option | Result |
|---|---|
| `SO_SNDBUF` | Not tried: it turns autotuning off, and `net.core.wmem_max` caps it, so it needs a sysctl too |
| Several connections per replica | Not built. It would also help against packet loss, but needs reordering in the reader |
| 64 MiB maxima for `tcp_wmem` and `tcp_rmem`, in the package | Chosen: 135 to 171 and 113 to 129 MB/s |

The test kernel's `tcp_rmem` maximum was already 32 MiB, so the gain is probably that of `tcp_wmem` alone.
The runs were not alternated: all runs with the kernel's limits came first. Afterwards `ss` showed 7 to
15 MB unsent in the witness's socket and 79 MB retransmitted of 926 MB, so the link limits the rate, not the
witness or the replica. The cost is kernel memory: that socket held up to 24 MB during the catch-up.

### Repeated with alternating runs

One stream had a replica at 30 ms and one at 100 ms, which were paused together and resumed in turn. The limits
alternated, and the replicas restarted after each change, so that no connection kept its old buffers. Rates are in MB/s.

| Commit | Round trip | Limits | Replica | `iperf3`, 1 connection | `iperf3`, 8 connections | Highest steal (%) |
|---|---|---|---|---|---|---|
| `74c51bb`, above | 30 ms | Kernel | 85 / 69 / 72 | 109 / 109 / 107 | 328 / 351 / 337 | 3.9 in all |
| | 30 ms | Package | 135 / 167 / 171 | 221 / 218 / 212 | 411 / 394 / 381 | |
| | 100 ms | Kernel | 27 / 27 / 27 | 31 / 31 / 32 | 212 / 236 / 254 | |
| | 100 ms | Package | 115 / 129 / 113 | 152 / 142 / 170 | 302 / 306 / 272 | |
| `c2c24f7` | 30 ms | Kernel | 85 / 93 / 92 | 91 / 106 / 106 | 295 / 398 / 374 | 12.6 / 0.7 / 0.8 |
| | 30 ms | Package | 168 / 184 / 207 | 252 / 231 / 254 | 406 / 413 / 418 | 6.1 / 2.0 / 0.4 |
| | 100 ms | Kernel | 27 / 28 / 27 | 31 / 31 / 31 | 240 / 230 / 204 | 0.6 / 1.6 / 1.4 |
| | 100 ms | Package | 123 / 105 / 120 | 4 / 122 / 180 | 306 / 245 / 296 | 1.9 / 12.1 / 2.2 |
| `524aa5d` | 30 ms | Kernel | 79 / 72 / 69 | 76 / 101 / 100 | 211 / 195 / 208 | 17.3 / 4.4 / 3.4 |
| | 30 ms | Package | 90 / 105 / 120 | 113 / 112 / 132 | 244 / 227 / 231 | 2.7 / 1.5 / 2.5 |
| | 100 ms | Kernel | 27 / 28 / 27 | 35 / 31 / 31 | 163 / 156 / 168 | 1.8 / 0.9 / 1.5 |
| | 100 ms | Package | 84 / 80 / 89 | 54 / 108 / 116 | 182 / 109 / 210 | 2.7 / 4.6 / 1.0 |

The runs at `524aa5d` were on other machines, while a fleet ran beside them.
The replica reached only 90 to 120 MB/s at 30 ms there, but one `iperf3` connection fell as much, to 112 to 132, and
eight to 227 to 244. So the link was slower, and these two runs cannot show the effect of `23240db`, which
changed the throttling of a catch-up between them. The `iperf3` run of 4 MB/s was not examined.

[figures-0.1.0.md](figures-0.1.0.md) has the measurement at `676e3fe`, again on other machines, beside round 13. Its
primary wrote only 29,000 to 37,000 commits/s, against 103,000 to 129,000 at `524aa5d`. That looked like a regression,
so both commits then wrote 200,000 commits in turn on those machines. The earlier one was no faster, so the machines
explain the difference.

| Commit | Primary's commits/s | Steal on the primary (%) |
|---|---|---|
| `524aa5d` | 15,384 / 26,186 / 17,461 | 8.8 / 3.1 / 5.9 |
| `676e3fe` | 19,959 / 25,848 / 23,001 | 5.0 / 3.9 / 5.9 |

## Simulator

| Commit | Seeds | Failed | CPU time |
|---|---|---|---|
| `d6aa7a8` | 925,000 in the ranges that finished | 1,210, and 125 in 75,000 unfinished seeds | 29 h |
| `e82993d` | 1,551,000 | 33: 31 `no_progress`, 1 `no_failover`, 1 `last_replica_broken` | 39 h |
| `5a7b7d5` | 609,000 | 3 `no_progress`: 1202523, 1602113, 1716356 | 16 h |
| `853c8e0` | 1,227,000 | 3 `no_progress`: 1027836, 1602113, 2926688 | 31 h |
| `c2c24f7` | 1,188,000 | 1 `no_progress`, which was a loss of data: 530221 | 30 h |
| `a7b0e3e` | 1,135,000, all new | 1 `no_failover`, 12230797, and 1 `last_replica_broken`, 12602701 | 28 h |
| `175d4e4` | 1,020,500, all new | **1 `diverged_log`, 22531121**; 2 `no_failover`, 20514495 and 23013170; 1 `no_progress`, 21305549 | 25 h |

[simulation.md](simulation.md) has the causes. Equal seed ranges left three slow machines running after
the other 37 had finished, so the second run gave every machine 385 s instead.
