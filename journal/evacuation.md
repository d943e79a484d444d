# Evacuation

## Problem

After a site's loss, each of 400 streams needed its own `promote --allow-data-loss`. Each took 11 s, of which 9 were timeouts on the same dead machines,
and 40 at a time took two minutes. 400 planned `promote` commands took 26 to 33 s. The targets were 10 s and 15 s.

## Design

The command runs in the operator's process, because the site's controller can be dead too. It reads the registry once, surveys the nodes once, and then runs
the `ReconfigureCommand` of `promote` for each stream, on one shared `ClusterState` and under the controller's `Scheduler`. The survey's result goes into
`unreachable_nodes`, so no step waits for a dead node again.

The decision to give up commits is a pure function of the survey: `choose_members` must fail without the override, also without `--to-zone` and with the
primary as a candidate. The forced attempt then requires an answer from every node that answered the survey. Without that, one late probe of the most
advanced standby would have dropped log that survived. No override starts on a survey that is older than 10 s.

## The survey: what failed

| Option | Result |
|---|---|
| Probe all nodes at once, and repeat the failed probes until a round has no answer | 3.5 s for 400 simulated clusters with 4 cores. With a fifth of that CPU per login, all 80 live standbys of 40 streams timed out in every round, so 122 nodes counted as dead instead of 42. The guess that a round without answers has no load was wrong: a login that times out has still used its CPU |
| A TCP connection as the probe | Not built: a frozen server accepts connections, and so does a proxy |
| At most 128 logins at once to the nodes outside the failed primary's zone, and a control login to a known live node at the end of each later round. A round counts only if that succeeds; otherwise the timeout doubles | Chosen. 3.7 s, and the slow case finishes within 10 s (`FleetTest.EvacuatesALostZone`) |

A false "dead" is not only slow. With the log hosts lost and the primaries alive, it would have used the override on streams that needed none.

## Concurrency

`walwitness-simulator --fleet 400 --controller-cores 4 --evacuate N`: simulated time, 30 ms between zones, one run each. Times are from the start of the
command to a stream's first commit on its new primary.

| Concurrency | Planned: 50% / 90% / last | After the loss: 50% / 90% / last |
|---|---|---|
| 32 | 10.4 / 17.9 / 19.5 s | 8.9 / 16.8 / 17.7 s |
| 128 planned, 1,024 after a loss (the default) | 3.3 / 5.0 / 6.3 s | 3.5 / 3.6 / 3.6 s |
| 400 (with the first survey) | 2.8 / 3.1 / 3.2 s | 3.3 / 3.4 / 3.4 s |

One stream takes 1.2 to 1.5 s, so the duration is that times the number of waves, plus 2.5 s of survey after a loss. The planned default stays at 128,
although 400 is twice as fast here: a planned stream's commits pause while it waits for a shared resource after its seal, and a real promotion costs CPU and
disk that the model only draws. After a loss every stream already waits.

A lab of 24 idle PostgreSQL clusters (TLS, agents, tmpfs, load average 100 on 32 cores) took 1.8 s planned, 1.8 s back, and 4.5 s with every process of the
zone frozen. The dead member of etcd was first in `--etcd`.

## The way back

A former primary rejoins by itself only if its WAL beyond the fork is *known* to have no commit. A scan stops at damage exactly as at the end of the WAL,
so the end needs a proof: it lies above the last checkpoint, the rest of its page is unused, and so is every later page.

| Wrong guess | Found by |
|---|---|
| A record that runs into an unwritten page was never complete | Flipping each byte near the end: a damaged length makes a commit look like that, or lets another record cover it. Such a record now must be no commit, and must cover no link to itself |
| A page with an older address is recycled | The same test: one flipped bit of the address. The first such page now must have no link to the last record |
| An unused page is zero, or has the same offset in an older segment | The lab, where none of 24 nodes rejoined after a failback and a loss. A promotion fills the rest of the new timeline's first segment with copies of one page |
| A standby's WAL is what it had at the override | A check from outside. After an override that keeps the primary and its timeline, a reconnecting standby overwrites its segment, and the list named the wrong commits. Such a standby's WAL now counts as unreadable |

`pg_waldump` would list the transactions too, but its exit status does not tell the end of the WAL from damage either, and its text changes between versions.
