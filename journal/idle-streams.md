# Idle streams

## Problem

A log host with 1,000 idle streams, each with two replicas, used 0.73 cores; the target was 0.1. The figures are from
`walwitness-bench witness --streams 1 --rate 1 --idle-streams 1000 --idle-rate 0.001`, on a Xeon at 2.8 GHz. `perf` showed four causes:

- Replicas reported ten times per second, although their session needs once. That made 30,000 messages in and 12,000 out.
- That many messages made the lanes count as busy, so they polled.
- The host acknowledged ten times per second, and a send on loopback costs 13 to 25 µs with its wake-up.
- A stream's tick took 11 µs, mostly in cache misses, and a lane ran all 333 at once. That stopped its commits for over 3 ms in every 100.

## Changes

Each row adds to the one above. Runs lasted 2 to 9 s.

| Change | Cores |
|---|---|
| None | 0.73 |
| A replica reports every second, a witness acknowledges every 500 ms, and a lane ticks 16 streams at a time | 0.58 |
| A loop polls only while it writes (measured with `--poll-duration 0s`) | 0.32, 0.40, 0.41 |
| A stream whose slots are all at its end applies its retention policy once per second | **0.32, 0.36, 0.36** |
| Rejected: a client restarts its keepalive timer at the witness's message, so that keepalives arrive in groups | 0.40, 0.43, 0.42 |

The rejected change was one line in `WitnessSession::receive_frame`. It also nearly tripled the clients' CPU, which is unexplained.

At 800,000 commits/s, 960 further streams with a commit per second raised the busy streams' median from 1.1 to 1.8 ms, and their
p99 from 5.7 to 14.5 ms. Afterwards: from 1.0 to 1.2 ms, and from 4.3 to 5.4 ms (one pair of 4 s runs each).

Failure detection is no slower. A primary still sends every 100 ms, and a silence is measured from the last message. A rarer
acknowledgement could only make the primary overstate its witness's silence, so a primary that a controller probes asks
the witness for one.

## The limit

A program of 20 lines, with three `epoll` threads that only receive and send the remaining 12,000 and 4,000 messages per
second, uses 0.16 cores on this machine (two runs). So 0.1 needs rarer keepalives from the primary. A controller's
`failure_timeout` can be 200 ms, and primaries do not know it, so they keep their interval.

Not measured: each controller, standbys included, collects the status of every stream five times per second.
