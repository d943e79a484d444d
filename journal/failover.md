# How long a failover takes

## Problem

Commits must resume within 2.5 s of a failure and within 0.5 s of the decision, with 30 ms between
regions. A shorter failure timeout is the cheap way to get there, and it turns every hiccup into a
promotion across regions. The current figures are in [performance.md](../docs/performance.md#failover).

## Where the time goes

Detection takes 1 s of silence for a primary. A log host gets 1.25 s, so that a witness process can
restart (0.43 s) and keep its streams. Polls every 200 ms add to both. A refused connection is not taken
as proof of death, so a kill (1,228 to 1,367 ms) is hardly faster than a freeze (1,249 to 1,422 ms).

The procedure itself is round trips. This is the slowest of 40 killed primaries in one run:

| Step | Time | What it waits for |
|---|---|---|
| probe | 34 ms | The replicas' positions. Their connections were opened during the timeout |
| claim | 41 ms | One etcd write |
| seal | 35 ms | The old witness; 2 ms if the controller is in its region |
| synchronize | 70 ms | The new members copy the end of the log from the old region |
| activate | 35 ms | One etcd write |
| notify | 7 ms | Often overtaken by the nodes' own watches |

A registry write took 35 ms or 67 ms, depending on the run, which fits one or two round trips to etcd's
leader. A move pauses commits only from the seal to the activation, 80 to 129 ms.

## Experiments

| Question | Result |
|---|---|
| Do 40 failovers at once cost more than one? | Little: 218 to 291 ms from the decision, against 197 to 256 ms |
| Does a silent failure cost more than a kill? | For 40 primaries, yes: 345 to 380 ms, of which `synchronize` is 169 to 206 ms instead of 70 to 99 ms. The cause was not found. That workload has twice the streams, all on one host by then |
| Does 60 MB/s cost more than 1.5 MB/s? | No: 194 to 256 ms. It exposed a stale read instead; see [reconfiguration.md](reconfiguration.md) |
| Does a busy machine break the targets? | With a load average of 50 to 70 on 32 cores, single runs paused for at most 1,846 ms. A frozen host's slowest stream took 512 ms from the claim |
| Does a flapping link cause a storm? | Eight outages aimed at each new primary gave five reconfigurations. In one run they came 3.4, 2.4, 4.3 and 8.3 s apart |

## A wrong guess

The first flapping workload cut the link for 600 ms, below the timeout, and still got a failover. The
detector was right. Applying and healing a partition stretched each fault to about 1.1 s, the faults ran
back to back, and the clients saw a pause of 1.9 s. With 200 ms in the file, the pause is 0.7 s and
nothing is reconfigured.

## Not built

Every pause target was met at the first measurement, so the work went into the two bugs that the runs
and the simulator found. These remain, unmeasured:

- Sending the end of the log with the seal's response would save `synchronize` a connection and a round
  trip to the old region, about 60 ms, and add a second way to copy log.
- The other streams' p99 rose by 1.3x to 1.9x when their host took over 40 streams, when 40 primaries
  failed, and during planned changes. On one machine, the runs cannot separate the product's share from
  the shared disk and CPU.

## A primary that reaches no log host

A stall timeout of 1 s for the copy cut this failover from over 10 s to 2.8 to 4.5 s. But on a loaded
machine, repeated outages of 1.5 s then promoted a replica in another region, and the flapping-link
test failed twice. The timeout is now 3 s: a rare failure takes 2 s longer, and a short outage keeps the
primary. [separate-machines.md](separate-machines.md#a-primary-is-cut-off-from-every-log-host) has the pauses with the new value.

## Pauses before the blocking write path

The rows marked † in the next section were, in ms:

| Event | Runs 1, 2, 3 |
|---|---|
| Primary killed | 1,254 / 1,367 / 1,228 |
| Primary frozen | 1,249 / 1,422 / 1,266 |
| Primary cut off | 1,387 / 1,397 / 1,438 |
| 40 primaries killed | 1,513 / 1,419 / 1,398 |
| Log host with 40 streams destroyed | 1,396 / 1,442 / 1,463 |
| Witness process killed and started, 40 streams | 427 / 421 / 426 |
| Move | 83 / 80 / 90 |
| Switchover | 142 / 147 / 145 |
| Drain of 2 streams | 91 / 91 / 94 |

The later runs shared the machine with two idle labs.

## Superseded figures

| Event | Workload | Target (ms) | Pause in runs 1, 2, 3 (ms) |
|---|---|---|---|
| Primary killed † | `failover-primary` | 2,500 | 1,327 / 1,409 / 1,404 |
| Primary frozen † | `failover-primary` | 2,500 | 1,349 / 1,422 / 1,391 |
| Primary cut off † | `failover-primary` | 2,500 | 1,374 / 1,311 / 1,372 |
| Primary frozen at 40,000 commits/s | `failover-peak` | 2,500 | 1,291 / 1,368 / 1,302 |
| 40 primaries killed † | `failover-40-primaries` | 2,500 | 1,372 / 1,419 / 1,471 |
| 40 primaries frozen | `failover-silent` | 2,500 | 1,475 / 1,467 / 1,411 |
| Log host with 40 streams destroyed † | `failover-log-host` | 2,500 | 1,549 / 1,382 / 1,534 |
| Log host with 40 streams frozen | `failover-silent` | 2,500 | 1,462 / 1,423 / 1,373 |
| Witness process killed and started, 40 streams † | `witness-restart` | 1,000 | 457 / 403 / 438 |
| Move † | `planned-changes` | 250 | 46 / 90 / 81 |
| Move at 40,000 commits/s | `failover-peak` | 250 | 81 / 129 / 89 |
| Drain of 2 streams † | `planned-changes` | 250 | 59 / 85 / 89 |
| Switchover † | `planned-changes` | 500 | 118 / 143 / 140 |
| Switchover at 40,000 commits/s | `failover-peak` | 500 | 111 / 141 / 114 |

† Measured at 24df8d6, with 1.0% to 16.4% steal time. The others predate the blocking write path, and
had up to 13.4%.

| Event | Decision to serving (ms) | Claim to first commit (ms) |
|---|---|---|
| One primary, any of the three failures | 198 / 197 / 256 | 141 / 133 / 168 |
| 40 primaries killed | 291 / 223 / 218 | 218 / 164 / 161 |
| 40 primaries frozen | 345 / 362 / 380 | 249 / 265 / 282 |

| Event | Other streams' p99 before (ms) | During the event (ms) |
|---|---|---|
| One primary, worst of the three failures | 1.9 / 1.9 / 1.7 | 2.3 / 2.1 / 2.1 |
| Log host destroyed; the others' host takes its 40 streams | 7.9 / 5.2 / 5.0 | 10.5 / 7.5 / 9.0 |
| 40 primaries frozen, 7 s after their host had frozen | 5.3 / 4.3 / 4.8 | 7.2 / 5.8 / 9.2 |
| Worst of move, switchover and drain | 3.8 / 4.8 / 8.1 | 7.3 / 7.5 / 13.6 |

- **Flapping link** (`flapping-link`). Three outages with pauses of 0.7 s caused no failover. Eight
  longer ones in 20 s, each aimed at the current primary, caused five reconfigurations in every run.
  The delay between them doubles, up to 30 s, so the longest pause was 4.3 s.
- **No controller, then no etcd,** for 3 s each (`control-plane-loss`). No commit failed. The p99 was
  3.8, 5.7 and 10.4 ms before, and at most 5.4, 7.3 and 11.1 ms during the outages.

On a2ac676, `flapping-link` first ran three times on a machine with a load average of about 115. All three
runs were invalid: applying and healing a partition took so long that later faults found no target.
No commit failed, each run had five reconfigurations, and the longest pauses were 3,102, 3,257 and 3,051 ms.
Of three more, the first was valid. The load then rose again, and the others failed in the same way, with
longest pauses of 3,096 and 3,055 ms.
