# The pauses that outlasted a plain failover

## Problem

A lost primary or log host pauses commits for 1.4 to 1.9 s. [Separate machines](separate-machines.md) showed six
events that took much longer.

## Method

Virtual machines in three sites, 30 ms apart, with traffic through tunnels on their own cores. The build before these
changes (`e1935c7`) and the one after alternated, three runs each. A loss is a silent partition of 9 s. The load
was 300 commits/s per stream. Every history passed the checker, and steal time stayed below 4%. "Simulated" figures are
from `pause_test.cc` and `scale_test.cc`.

## The lost machine has etcd's leader and the leading controller

The machine also had the primary, and was the first etcd URL of every server. With TLS and etcd's authentication:

| Controller and etcd client | etcd's election timeout | Pause (ms) |
|---|---|---|
| Before | 1 s | 6,308 / 5,603 / 5,277 |
| Before | 500 ms | 4,129 / 4,243 / 4,203 |
| After | 1 s | 2,316 / 2,160 / 2,789 |
| After | 500 ms, as packaged | 1,831 / 1,784 / 1,924 |

Three waits followed each other: etcd's election, the client's timeout of 2 s on the dead member, and the lease,
which a new etcd leader renews. Standbys already observed the streams.

| Option | Outcome |
|---|---|
| A shorter lease | etcd's minimum is 1.5 election timeouts, and it still starts anew after the election. Not built |
| The leader rewrites its key as a heartbeat | Stops during the election too, and every log host watches that key. Not built |
| Standbys repair what the leader leaves alone | Three controllers would each keep their own flapping backoff. Not built |
| Log hosts report how long the leader has not polled them | Chosen. Simulated with a lease of 5 s: 4,900 ms before, 1,400 after |
| A shorter request timeout | Fails requests to a slow etcd, and discards the token each time. Not built |
| Copies of an unanswered request go to the next members every 250 ms | Chosen, for lease renewals and writes that replace a revision |

A write that was sent twice can conflict with itself, so its conflict is reported as an unknown outcome. No copy is
sent while etcd answers earlier requests. The cost: a leader that stalls for 1 s, not 2 s, loses its key, and an etcd
leader that stalls for 0.5 s can be replaced. Neither pauses a commit.

## A slow disk

Only a device that completed no write for 5 s counted as failed. Now each stream reports how long its log has waited.
An idle host has no such figure, so while any stream is slow, the leader has every host time a small durable write.

| Disk | Before | Until the last stream has moved (ms) |
|---|---|---|
| 20 operations/s, 8 streams | Not moved in 9 s | 2,160 / **3,190** / 2,130 |
| Simulated: 60 ms per write | Not moved in 20 s | 1,728 |
| Simulated: 400 ms | Not moved in 20 s | 1,722 |
| Simulated: 4 s | 6,552 | 1,722 |

- In the slow run, the new host spent up to 1.2 s copying from the slow one. The slow witness is now left out like a
  silent one. That change was only simulated, where it saved 0.1 to 0.5 s.
- Nothing moves after one stall of 0.9 s, or when every disk takes 60 ms, 400 ms or 3 s. The cost: a stall of one host
  that lasts 1.25 s now moves its streams, as its silence would.
- A host with several devices tests only the first, so it can be chosen although another is slow.

**A saturated device** gives the same signal, and the rate at which it appeared becomes the host's limit for ten
minutes. In the test, each of two devices sustains fewer than 6 of 8 streams.

| Design | Moves | Streams per host |
|---|---|---|
| A target must stay within 80% of its limit | 19 in 20 s, all streams back and forth | 7 and 1 |
| Also: a choice reserves its target at once, the limit is the highest sampled rate, and a host that was saturated takes one stream per second | 12, and then none | 4 and 4 |

In the first design, all streams chose before any had reserved its target, and the averaged rates of slowed
streams were far too low. All 8 streams still leave in the first step, since nothing tells a slow device from a full one.

## A host with 1,000 streams

The streams had no replicas, and were idle, because the load generator was still connecting. Only the controller alternated.

| | From the fault to the last stream's activation (s) |
|---|---|
| Before | 6.4 / 5.1 / 5.6 |
| After | 2.2 / **2.6** / **2.6** |

Only 256 streams were reconfigured at once, and only 64 requests to etcd were in flight. The first limit is now 1,024,
and writes that have to wait share a transaction of up to 64 independent ones. The two were not measured apart. More
connections instead would each need a TLS handshake and a request through etcd's gateway, and were not tried.

Detection takes 1.3 s. In the slowest reconfigurations the two etcd writes took 0.7 to 0.8 s of the remaining 0.9 to
1.3 s, on members with 4 vCPUs. With an etcd that has only latency, the simulated figure is 1,580 ms.

`drain` of a dead host moved 8 streams at a time, and each group waited 1 s for that host. It now probes the host
once: 6,698 ms became 1,604 for 40 simulated streams.

## A primary reaches the controllers but no log host

| | Longest pause of 8 streams (ms) | Simulated |
|---|---|---|
| Before | 5,207 / 5,301 / 5,305 | 5,160 |
| After | 2,885 / 2,927 / 2,964 | 2,900 |

The controller checks the path to a new host, and then once more to the old one, before it promotes. Those checks
waited for 3 and 1.5 s.

| Design | Outcome |
|---|---|
| 0.7 s for each check | The figures on separate machines above. But the flapping-link test, which cuts a primary from its own zone's hosts for about 2.5 s, got a promotion |
| The first check also tries a host of each other zone, and both are short only if all fail | Chosen. The same waits for this failure, measured again only in simulation. A primary that reaches another zone survives an outage of 3.8 s |

The cost: if a primary reaches no zone, an outage of 1.8 s keeps it, but one of 2.5 to 4.5 s no longer does. A primary
that the controllers miss too is replaced after 1.3 s. PostgreSQL keeps the long timeouts, because its check is a login,
which a busy server delays. An operator's command that holds the stream still delays the failover.

## A lagging replica

Nothing was changed. The replica was paused while the primary wrote records of 1,500 B. It then resumed, in the
failovers at the moment at which the primary was killed. The lag excludes what its socket held. Rates are in MB/s.

| Link | One TCP connection | Catch-up | Lag (MB) | Failover (s) | Target (s) |
|---|---|---|---|---|---|
| 400 Mbit/s | 46 / 48 | 47 / 47 | 180 | 4.6 / 4.5 | 6.3 |
| No cap | 63 / 60 / 59 | 62 / 57 / 58 | 358 | 6.5 / 6.4 / 6.2 | 8.9 |
| No cap | 64 / 62 | 58 / 64 | 551 | 10.0 / 10.0 | 12.4 |

A catch-up gets 91 to 103% of what one connection carries, and 94% of the capped link. Eight connections carried 135
and 139 MB/s through the uncapped tunnel, so against that the catch-up gets 44%, and **misses 90%**. The limit is the
single connection. Several per replica were not built.
