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

## The second design: checks run ahead

The [second run of 400](postgresql-fleet.md#planned-work) took 18 to 25 s planned, and more streams at once did not help. A profile of every process of a lab
(40 clusters, TLS, agents, tmpfs, load average 170) shows why. Milliseconds of CPU time per switchover, during the command and the next 8 s:

| Where | ms | For |
|---|---|---|
| New backends of the successor and the other standby | 760 | About 12 logins to each, by the command, log hosts, controllers and agents |
| The former primary | 800 | Its crash recovery, rewind and start, and its agent |
| Log hosts | 420 | Handshakes, and the current segment for each standby |
| `psql` on the standbys | 150 | The logins of three full checks |
| The command | 40 on 6 cores, 90 on 32 | On 32 cores, half is contention for OpenSSL 3.0's locks while libpq loads the key for each login |

Most of that follows a switchover, and competes with later ones. Of a switchover's 2.4 s between zones, 1.4 s are the logins and the readiness check, which pause no commit
but held one of the machine's 16 slots. With a choice of two machines, the scheduler also stopped at half of that limit.

| Change | Effect |
|---|---|
| Each committing stream first gets a dry run of its attempt, 128 at a time and apart from the switchovers. The switchover repeats the probe on open connections, and omits the check for 10 s | Simulator, 400 streams: 6.4 to 4.1 s, together with the next row. A slot is held for about 1 s |
| The target is the machine with the fewest unfinished streams. A switchover counts only on its own machine, with a limit of 20 | Not measured alone |
| The survey's logins overlap its rounds, and with `--allow-data-loss` the round for the log hosts alone is omitted | Simulator: 3.7 to 3.1 s after the loss |
| After a loss, a standby that lacks log counts as 8 more promotions on its machine | Not measured alone. Such a copy took 0.86 s in the lab, against 0.01 to 0.09 s without one |
| The registry's prefixes are read concurrently | Not measured alone. The root of 400 clusters has 3,200 keys in seven pages |

The overlap had a bug that only a lab showed. Refused connections ended four rounds before the first login had finished, so there was no control login, and no node counted as dead.

Omitting the check in favor of the controller's last finding was rejected. That finding can be two minutes old, and a switchover must not pause commits for a promotion that then fails.

**The dry run.** `--dry-run` had its own prediction from `choose_members`, and printed `loss=none` for a replica that needed log from a store that was down. It now is the same dry run of the attempt, so it also has the readiness check, the
archive's backlog and Patroni's leader key. Both runs count offloaded log only on a host that can read its store. A controller's failover does not, since it repeats until the store returns.

**Patroni.** A planned evacuation failed with the leader key's value, after trying every replica, and its dry run printed `loss=none`. Both now name `patronictl switchover`. An override works once the lost primary's key has expired.

That expiry also starts Patroni's election, whose winner's hook takes another term. The command first printed its own choice, which was wrong whenever the other standby won. It now follows the record until the primary
has left recovery, which only the holder of the leader key does. Writing Patroni's failover key would have steered most elections, but not one that has already ended. `promote` does not wait, because it can run as the hook.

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

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

| Flag | Meaning |
|---|---|
| `--zone ZONE` | The zone that the primaries leave |
| `--failure-domain NAME` | Only this domain. It needs `--zone`, or the form `ZONE/NAME`, if several zones have that name |
| `--to-zone ZONE` | Promotes only replicas there. Alone, it selects every stream that has a replica there and its primary elsewhere |
| `--concurrency N` | The most promotions at once. The default is 256 of streams that still commit, and 1,024 of the others. At most 20 and 40 of them go to one machine |
| `--dry-run` | Runs every step up to the claim of a term, including the readiness check, and changes nothing. The real run can choose another of several equal replicas |
| `--allow-data-loss` | Permits an override, but only for a stream that no node can continue with all its commits |

### Duration

From the start of the command to its end, with default flags and 30 ms between zones:

| Set-up | Planned | After the zone's loss |
|---|---|---|
| 400 PostgreSQL clusters on 44 virtual machines, at 4,000 commits/s | 17.9 to 24.5 s (four runs) | 15.4 s |
| 400 simulated PostgreSQL clusters: `walwitness-simulator --fleet 400 --controller-cores 4 --evacuate 0` | 6.4 s | 3.7 s |
| The same with `--concurrency 32` | 19.7 s | 18.0 s |
| A lab of 24 idle PostgreSQL clusters with TLS and agents, on tmpfs. The command's own links have no delay | 1.8 s | 4.5 s |

The simulator charges the round trips and CPU time of logins and queries, and draws 0.1 to 0.2 s for each promotion. Each figure without a range is one run.

## Fewer full checks during many claims

The leader runs 4 full checks instead of 32 while at least 16 streams have fresh claims. The simulator showed no difference. The [fourth run of 400](postgresql-fleet.md#the-fourth-run-of-400) had it, but not alone.
