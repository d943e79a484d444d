# The fleet: 400 primaries, 800 replicas and 12 log hosts

## Problem

Nothing above 80 streams had run with real processes. Streams share only etcd and the controllers, so
throughput should grow with the number of log hosts. The doubt was the control plane: 1,200 watches
on etcd's JSON gateway, and 40 reconfigurations at once among 400 streams.

## One machine

`walwitness-bench run workloads/fleet.toml` on 32 vCPUs, databases on tmpfs, 20,000 commits/s.

| Run | Machine | Start of the lab | Log host lost: pause, claim to commit | 40 primaries lost | Steal | Checker |
|---|---|---|---|---|---|---|
| 1, `bcde70d` | alone | 60 s | interrupted by a time limit; single reconfigurations took 0.9 to 1.4 s | 1.2 to 2.6 s each | not read | not reached |
| 2, same build | shared with compilers, 1% idle | 39 s | 1,934 ms, 438 ms | 3,120 ms, 1,742 ms | 1.4% | clean |
| 3, `2d9b1a3` | alone | 38 s | 1,977 ms, 423 ms | 1,944 ms, 420 ms | 3.8% | clean |

Run 1 used 31 GB of memory, 25 GB of it tmpfs. Under the load of run 2, the 1,200 `walkv` processes
took 10.4 cores, the witnesses 4.1, the delay proxy 1.2, the generator 1.0 and etcd 0.7.

- Wrong guess: etcd logged thousands of slow reads in run 1, and each database node probes its watch
  every 2 s, so those probes seemed to be the cause. In an idle fleet the three members together use
  1.1 cores, and 0.2 to 0.3 cores each on separate machines. Most of the slow reads waited for Raft
  agreement across regions. The probe interval was left alone. Why run 1 was slower than run 3 was not
  established.
- Creating 96 streams at a time instead of 32 started the lab in 38 s, against 34 and 39 s. Not kept.

## Separate machines

Commit `852dbc0`, no TLS. 91 virtual machines, 30 ms between three sites:

| Machines | vCPUs each | Run |
|---|---|---|
| 12 in `home` | 8 | One log host each, with 33 or 34 streams |
| 2 each in `east` and `west` | 4 | Log hosts for promoted replicas |
| 20 per site | 4 | 20 `walkv` nodes each, on disk |
| 1 per site | 4 | etcd and a controller |
| 12 | 4 | One `walwitness-bench run --etcd` per log host |

Traffic passes through tunnels that use the machines' own cores, with a round trip of at least 2 ms.
Processors differ by up to 2x between machines. Creating the 400 streams, 16 at a time, took 23 s.

### Scaling

Closed loop, 128 outstanding commits of 1,500 B per stream, 5 s after a warm-up of 3 s.

The first attempt, with 32 outstanding commits, gave 65,901 commits/s for one host and 875,046 for 12.
That 1.11x of linear meant nothing: latency bounded the rate, and the hosts ranged from 41,395 to
101,050. So the baseline became each of the 12 hosts alone, alternating with runs of all of them.

| Log hosts | Commits/s | The same hosts, one at a time | Ratio | Highest steal on a client |
|---|---|---|---|---|
| 2 | 179,321 | 177,350 | 1.01 | 9% |
| 4 | 345,559 | 351,206 | 0.98 | 8% |
| 8 | 682,009 | 696,605 | 0.98 | 44% |
| 12 | 1,189,091 | 1,103,789 | 1.08 | 11% |
| 12 | 1,212,735 | | 1.10 | 8% |
| 12 | 1,072,106 | | 0.97 | 8% |

One host alone reached 80,671 to 125,582. Ratios above 1 are noise: single hosts varied by up to 2.3x
between runs. No commit failed, and every history was clean.

These rates are a peak, not a steady state. A host takes in 120 to 190 MB/s and must send twice as
much. On nine of the 12 hosts the replicas fell behind, by 0.3 to 3.8 s at p99. That fits a limit
in the log host's link, since the rate per host did not fall when the database machines carried 12 times
the load. Link and disk were not measured apart.

Open loop, Zipf 0.5 over streams, alternating:

| Offered per host | Hosts | Commits/s | Worst p99 | Worst replica lag p99 |
|---|---|---|---|---|
| 15,000 | 12 | 179,999 | 50 ms | 49 ms |
| 50,000 | 1 | 50,165 / 49,570 / 50,218 | 365 / 159 / 164 ms | 780 / 1,493 / 847 ms |
| 50,000 | 12 | 583,149 / 591,455 / 589,796 | infinite | 499 / 415 / 1,208 ms |

The last row is flawed. Two of the 12 clients started 5 s late, and one client machine had 39 to 50%
steal time; 37,485, 8,323 and 12,724 commits failed. The p99 target of 2 ms cannot be tested on this
network.

### Failover

One run of 88 s at 30,000 commits/s per host (360,000 in all), with six faults in turn. Lost log hosts
did not return. 32,340,797 acknowledged writes, 562,292 reads and 1,200 final states: no violation.

| Fault | Streams | Pause, median and longest (ms) | Claim to commit, longest (ms) | Other streams' p99 (ms) |
|---|---|---|---|---|
| Log host destroyed | 34 | 1,625, 2,124 | 784 | 48 |
| 40 primaries cut off, later wiped | 40 | 1,418, 1,673 | 342 | 45 |
| Log host destroyed | 33 | 1,633, 1,801 | 500 | 48 |
| 40 primaries lose power, 20 and then 20 more 0.7 s later | 40 | 1,501 and 1,471, 1,617 | 376 | 55 and 49 |
| Log host loses power | 33 | 1,644, 1,963 | 568 | 44 |
| 40 primaries cut off | 40 | 1,421, 1,591 | 339 | 161 |

The last column is the median over 11 clients, and was 44 ms before the first fault. The twelfth
client had 44% steal time and could not send its load: 577,781 of its commits failed, and its p99 was
5 s or more during every fault. Its streams are included in the other columns. The other clients lost
12,250 to 15,104 commits each, about what is sent to the lost primaries before they are replaced.

The 161 ms came when 80 promoted primaries already ran on the two small log hosts of `east`. All 120
promotions chose that site, and `west` stayed idle. Promotion
ranks replicas by their log, not by the load of their site's log hosts.

No stream was reconfigured without a fault, in the saturated runs too, and no product change was
needed for this size.

## The same machine types at `524aa5d`

The layout and workloads were unchanged, on new machines. Creating the streams took 27 s. This time each of
three rounds ran every host alone, with a run of 12, 2, 4 or 8 hosts after every third, so each ratio has its
own round's baseline. No commit of the 93,649,254 failed, and every history was clean.

| Log hosts | Peak commits/s, closed loop | Ratio to the same hosts, each alone (target 0.9: met) | Highest steal time on a client (%) |
|---|---|---|---|
| 1, the slowest host | 79,283 / 82,343 / 84,902 | | 4 / 26 / 7, of all 12 hosts' runs |
| 1, the fastest host | 162,571 / 136,080 / 147,606 | | The same |
| 2 | 217,920 / 207,088 / 202,892 | 1.04 / 1.00 / 1.04 | 1 / 7 / 3 |
| 4 | 421,690 / 421,384 / 400,750 | 0.97 / 1.05 / 0.98 | 3 / 12 / 2 |
| 8 | 817,315 / 853,398 / 792,117 | 0.90 / 1.04 / 0.93 | 10 / 10 / 4 |
| 12 | 1,205,982 / 1,199,602 / 1,196,848 | 0.95 / 1.00 / 0.95 | 8 / 25 / 7 |

The failover run had 32,607,582 acknowledged writes, 551,919 reads and 1,200 final states, with no violation.
176,883 commits failed. All 12 clients could send their load, and the cut-off primaries were not wiped.

| Fault | Streams | Pause, median and longest (ms) | Claim to commit, longest (ms) | Other streams' p99, median over clients (ms) |
|---|---|---|---|---|
| None | | | | 50 |
| Log host destroyed | 34 | 1,534, 1,889 | 579 | 53 |
| 40 primaries cut off | 40 | 1,543, 1,753 | 477 | 48 |
| Log host destroyed | 33 | 1,501, 1,721 | 435 | 52 |
| 40 primaries lose power at once | 40 | 1,566, 1,743 | 518 | 54 |
| Log host loses power | 33 | 1,511, 1,686 | 407 | 97 |
| 40 primaries cut off | 40 | 1,973, 2,270 | 1,129 | 308 |

- **The time from claim to commit is longer than at `852dbc0`,** where it was 339 to 376 ms for 40 primaries.
  The runs were not alternated and used different machines, so this does not separate the code from the
  hardware. In the last fault's slow reconfigurations that we read, `synchronize` took 545 and 643 ms.
- **All 120 promotions again chose `east`,** and this time its two log hosts were overloaded. On four
  clients examined, the p99 was 0.9 to 2.9 s in the last 6 s. About 15 s after the last promotions, the controller moved
  four streams from one of those hosts to the other with `cause=link_failed`. Promotion still ignores the load
  of a site's log hosts, so each replica zone must be sized for every stream that may be promoted there.
- One client's p99 was 1.5 s in the interval before the first fault. That interval ends 1 s before its own
  log host was destroyed; the value was not examined.

## The same machine types at `676e3fe`

New machines again, and the same layout. Creating the streams took 18 s. The warm-up was 2 s instead of 3 s, and a host's run alone
could begin its warm-up while the previous host's client read the final states. [figures-0.1.0.md](figures-0.1.0.md) has the rates. No commit of
the 74,800,705 failed, and every history was clean. One host was much slower than the rest: 40,000 to 55,000 commits/s alone, against at least 73,000.

The failover run had 32,567,851 acknowledged writes, 551,419 reads and 1,200 final states, with no violation. 207,719 commits failed.
No stream was reconfigured without a fault. 118 promotions chose `east`, and two `west`.

| Fault | Streams | Pause, median and longest (ms) | Claim to commit, longest (ms) | Other streams' p99, median over clients (ms) |
|---|---|---|---|---|
| None | | | | 73 |
| Log host destroyed | 34 | 1,698, 2,267 | 876 | 87 |
| 40 primaries cut off | 40 | 1,526, 2,133 | 767 | 71 |
| Log host destroyed | 33 | 1,790, 2,399 | 995 | 66 |
| 40 primaries lose power at once | 40 | 1,553, **14,519** | 13,178 | 68 |
| Log host loses power | 33 | 1,539, 1,784 | 621 | 71 |
| 40 primaries cut off | 40 | 1,621, **15,097** | 13,743 | 156 |

- **Four streams of the slow host paused for 14.5, 15.1, 10.1 and 4.9 s.** That host could not serve its replicas at 30,000 commits/s: their lag
  reached 24 s at p99. The first stream's new primary copied 76 MiB at about 6 MiB/s. The other three waited for 0.2 to 20 MiB, and one of
  those copies made no progress for 10 s and started again on another host. That fits [the pacing of reads](retention.md#a-failover-behind-the-budget),
  but the fleet did not run with the experimental change, so the pacing is not separated from that host's disk and link.
- One client's p99 before the first fault was again high, 1.6 s. Its four windows of 2 s before that fault had 57 to 73 ms, so the
  interval probably includes commits that the loss of its own log host delayed.
- One client reported an infinite `longest_commit_gap_us`, which the benchmark does when a stream has an unanswered or failed commit after its last
  acknowledgement. No commit that it scheduled in the last 12 s failed, and its history shows no pause over 1.7 s during a fault. The suspected
  cause is an earlier write to a deposed primary that ended only with the run; this was not confirmed.

## One witness and two

59 machines: 12 log hosts in `home` and 3 in each other site (4 vCPUs), 10 database machines per site with 40 `walkv`
nodes each (6 vCPUs), etcd and a controller per site, and 8 clients. The open-loop load was 120,000 commits/s of 1,500 B,
Zipf 0.5 over streams, for 75 s, without TLS. Every fault was a silent partition. There was one run of each kind.
[The plot](../docs/fleet-p99.svg) has the p99 against time.

The median machine was above 80% of its CPU, and the busiest log hosts at 100%, tunnels and polling included. So the
windows' p99 was 55 to 150 ms before the first fault. A gap counts from when a commit was waiting. Gaps below 25 ms count as 0.

| | One witness | Two witnesses |
|---|---|---|
| No fault: median and longest gap (ms) | 30, 83 | 27, 93 |
| Log host lost: its 33 or 66 streams | 1,561, 1,813 | 36, 101 |
| The other streams meanwhile | 34, 76 | 33, 151 |
| Its streams per remaining host | 2 to 4 | 5 to 7, all within 2.7 s |
| `west` lost for 11 s, with the leading controller | 31, 120 | 32, 202 |
| `west` returns and catches up | 79, 220 | 39, 157 |
| 40 primaries lost | 1,569, 1,683 | 1,828, **5,704** |
| Promotions in `east` and `west` | 27 and 13 | 29 and 11 |
| Their witnesses on the six hosts there | 10, 9, 8 and 10, 3, 0 | 18, 17, 14 and 11, 11, 9 |
| Acknowledged writes, reads, final states | 9,194,191, 92,332, 1,200 | 9,171,870, 92,261, 1,200 |
| Violations | 0 | 0 |
| Failed commits | 45,125 | 66,774 |
| Highest steal time on a client | 11.6% | 3.2% |

- The failed commits are about those that were sent to the lost primaries.
- Promotions no longer all choose one site. `west` got fewer, and had returned only 14 s earlier.
- **With two witnesses, nine failovers took 1.6 to 4.5 s from the decision.** All of the excess was `synchronize`. In the slowest, the
  new host copied 12 MiB, presumably for the replica that still lagged, and made almost no progress for 3 s. [Priority inversion](bug-paced-copy-stalls-replicas.md) is the likely cause.
- In the next 6 s, newly added witnesses of promoted streams were removed as slow 24 times. That looks like a defect fixed in `b433e4d`, after this build.
- With one witness, no stream was reconfigured without a fault, and no host was taken for slow.
