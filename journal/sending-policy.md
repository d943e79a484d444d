# Sending the log to two witnesses

## Problem

A commit needs either of [two witnesses](two-witnesses.md). The primary must use the faster one without ever waiting for the
other, in bounded memory. Sending everything to both doubles the disk writes, so a standby that gets log only while the first
witness is late might halve the number of hosts.

## A witness that lags

| Option | Result |
|---|---|
| Keep its log in memory until it answers | Unbounded, or it slows the commits |
| Read the missing log from the primary's disk | Not built. The primary may have released it, so a second mechanism is needed anyway, and the witness protects nothing until it has caught up |
| Keep 32 MiB, then let it skip to `commit_lsn` and backfill | Chosen. The backfill existed, and reads from the other witness or the primary. The witness can acknowledge again after one reconnection |

The first version kept the rule that a witness with a gap above the best slot acknowledges nothing. A benchmark froze the owner
just after the mirror had skipped, and that stream paused for the whole freeze, 1,511 ms. A promotion seals every listed witness,
so skipped log need only be on one of them. The rule now ignores a witness's own skips while another witness is listed.

The simulator found five more faults in 121,000 seeds. None lost a commit, but each could block a stream:

- A save named a new head run before that run was durable, so a crash left no log. Saves now wait for the run.
- A completed join was deleted as retired log before a delayed edit listed the host. Only its bytes are released now.
- An abandoned `Synchronize` restarted the log of a restarted, lagging witness, which then counted as damaged. It skips instead.
- An owner stopped at its cap below the snapshot of its only replica, and refused that replica for ever.
- A backfill waited an hour for a lost replica while the other one was connected.

One witness uses the same code. At 800,000 commits/s on tmpfs, alternating the client and witness of 58e4045 and c941e47, the p50
was 697/631/631 µs before and 713/590/680 µs after. Both used 8.0 to 8.1 cores on the host and 10.0 to 10.2 on the nodes.

## Mirrored against standby

Commit d3c431b has the standby policy: `walwitness-bench witness --witnesses 2 --hedge-delay 4ms`. It samples the first witness every
4 ms, and sends to both until 50 samples were on time. Controllers, the model and the simulator do not know it.

All runs had 40 streams of 1,500 B records, primaries without a disk, and one machine with one disk. They lasted only 4 s and were
made once or twice, so they rank the policies but are no published figures. No commit failed. Times are in ms.

**No fault, both hosts on the disk**, 400,000 commits/s, stream skew 1.0, one run:

| | p50 | p99 | Bytes written per byte | Hosts' cores | Steal (%) |
|---|---|---|---|---|---|
| One witness | 0.73 | 2.2 | 1.05 | 4.8 | 0.0 |
| Mirrored | 1.02 | 2.7 | 2.05 | 8.0 | 0.0 |
| Standby | 1.01 | 8.7 | 1.45 | 6.6 | 0.8 |

The guess was 1.05 bytes for the standby. A busy disk is 4 ms late often enough that the standby took 40% of the log.

**The owner fails for 1.5 s and returns**, 800,000 commits/s, stream skew 0.5, two alternating runs. The owner is on tmpfs and the
survivor on the disk, which is near its limit. No controller runs. "Slow" lets the process run for 5 of every 50 ms.

| Policy | Fault | Longest gap | p99 of that second | Worst later second | Steal (%) |
|---|---|---|---|---|---|
| Mirrored | None | 13 / 17 | 4.9 / 8.7 | 8.7 / 4.2 | 5.0 / 0.1 |
| | Kill | 31 / 30 | 6.1 / 11 | 130 / 87 | 0.4 / 0.3 |
| | Freeze | 21 / 11 | 3.7 / 14 | 105 / 67 | 0.5 / 0.1 |
| | Slow | 99 / 82 | 340 / 6.9 | 713 / 245 | 3.4 / 0.1 |
| Standby | None (one run) | 9.7 | 1.2 | 1.9 | 0.1 |
| | Kill | 190 / 38 | 1,225 / 4.9 | 1,342 / 38 | 0.1 / 0.0 |
| | Freeze | 19 / 27 | 9.4 / 12 | 48 / 15 | 0.5 / 0.0 |
| | Slow | 18 / 14 | 10 / 20 | 18 / 11 | 0.4 / 0.0 |

The later seconds include the owner's return, when the survivor also serves 1.8 GB of backfill. **There the mirrored policy was worse
in five of six pairs, and the cause was not found.** An earlier series with both hosts on one disk had later seconds of 0.1 to
1.8 s under both policies, with up to 11% steal time.

**With controllers**, `workloads/two-witnesses.toml` has 40 `walkv` streams on tmpfs at 40,000 commits/s in all, and three hosts on
one disk. In two runs of 20 s (steal 0.1% and 0.3%) a frozen host gave a longest gap of 14 and 29 ms, and a killed one 25 and 44 ms.
The p99 of each fault's first second was 2.8 to 3.4 ms, as without a fault. The next second, in which a host is replaced, had 7 to 16 ms,
and the worst one, after a killed host had returned, 40 ms.

## Decision

Mirrored. Its failure needs no decision and changes no host's write rate, and PostgreSQL can use it too. The standby saved 30% of the
writes instead of half, at three times the p99 without any fault, and it gives a cold host its full load in the moment of a failure,
which once cost 1.2 s. Its better recovery does not outweigh a second policy in the controller, the model and the simulator.

| For a total write rate W, and hosts that each sustain H | Hosts, with room for the loss of one | Space for a lagging replica |
|---|---|---|
| One witness | W / H + 1 | Once |
| Mirrored | 2 W / H + 1, and at least 3 to regain two witnesses | Twice |
| Standby | 1.0 to 1.4 W / H + 1, by how often the disks are late | Once, plus what was hedged |

Each primary also sends twice the bytes, and holds up to 32 MiB more while a witness lags.
