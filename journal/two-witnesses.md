# Two witnesses

## Problem

With one witness, the loss of a log host stopped its 40 databases for 1.4 to 2.8 s, because a controller has to notice it
and etcd has to commit twice. A planned move stopped them for 45 to 125 ms, for the same two writes. No tuning removes
either pause: while one host is the only one that may acknowledge, replacing it needs a fence.

## Decision

A commit needs the primary's disk and any one *counted* witness. Membership changes by edits within the term.
[Architecture](../docs/architecture.md#two-witnesses) has the steps, and `spec/` the model. The choices below were made
by reasoning and by counterexamples, not by building both sides, unless a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who feeds the replicas and breaks slots | One owner. Mirrors poll its slot table | Both, with a protocol for breaking slots: each could break one slot by relying on the other. Relaying the table through the primary: PostgreSQL cannot carry it |
| When the owner changes | Only at its drop, after the barrier | At the `leaving` edit, which feeds the replicas sooner. The new owner could then lack log that a replica has applied, and a restarted replica would need a read floor from every witness or from the primary |
| What a leaving witness receives | Nothing | Log that is not counted, so that the removal can be canceled. It would forward past the barrier, with the same cost for the read floor. A removal that stays blocked for 2 s takes a new term instead |
| Witnesses of a new term | One; the second joins by the ordinary add | Both. Claims, superseded claims, synchronization and escalation would all need lists, for a second of protection after a failover |
| What a host holds when it is listed | The log from the most advanced active slot, unless that is under 16 MiB | Nothing, with a backfill afterwards. Every seal needs a listed host, so a backlog of hours would widen the window in which two failures block a promotion |
| `commit_lsn` on a lagging witness | The primary sends it at most what it has acknowledged | A `commit_lsn` above `flush_lsn`, which four places on the witness read as data loss |
| Format | `witness` stays, and `mirrors` is added | One list, which would have rewritten every record and message of streams that never use it |

`WitnessChange` derives its next step from the record, so a controller resumes a command that died. It shares its
actions and their runner with `Attempt`. A failure that needs a new term simply destroys a running change.

## Failure detection

Removal is safe whatever the reason, so the monitor only compares the two hosts' reports, and needs no probe of the
primary. Each verdict needs the other witness to have been healthy for the whole timeout. Without that, a primary that
resumes after a pause is heard by one host first, and loses the other. Lag is measured in time: a witness is slow if it
has not reached, after 1 s, the position that the other one reported. A limit in bytes would suit neither an idle stream
nor one of 60 MB/s.

## What was wrong at first

- **A rolled-back etcd.** Marks were stored on the log hosts only at a claim, but now a revision changes whom a seal
  needs: restore a record from before an add, cut off the primary and the mirror, and the owner alone is sealed. Hence
  the `joining` state, whose mark is stored before the witness counts. The model then showed that a revision is not
  enough, because any edit lifts a restored record over the mark. The `joining` and `leaving` edits therefore consume a
  `claimed_term`, with a poll before and after. The visible cost is that terms skip numbers. The simulator then found
  that four `stream set` edits of a restored record still overtook the lost *revision*, so that `registry recover` chose
  the fork without the mirror and lost commits (seed 153833). Both edits now also skip 1,000 revisions. Polling before
  every edit would need no such limit, but would make each setting depend on the log hosts' votes.
- **A stale slot table.** The model found a mirror that took over with a copy in which the only intact replica was still
  broken, and told it to resync. A leaving owner now freezes its slots, and without a frozen copy a broken slot becomes
  one of unknown position.
- **A crash in 5% of simulated runs.** Ending a running change released its host reservation, while the controller
  iterated over that host's streams.
- **A surplus that never went away.** With automatic failover off, the controller kept trying to remove the healthy
  owner of an interrupted move, whose target had failed. One seed in 72,000 showed it.
- **An addition that could not be undone.** A PostgreSQL primary that ignored reloads, or whose control lock was held,
  got a listed witness that it never used, and the blocked removal then cost a term. An addition now requires the whole
  readiness check, and runs the barrier once before it changes anything.
- **No second witness for replicas that lag steadily.** They outran every copy of their backlog, and a witness that joined
  with a gap was removed as slow before they had passed it. After one such copy the host now joins at `commit_lsn`, and
  a gap counts as lag only if the witness skips again.
- **A drop with no active slot.** A mirror whose copy still showed the only replica as resyncing passed the check for
  gaps, although it had skipped that replica's log (seed 621). Without an active slot, the lowest resyncing one now counts.

## Pause of a move

Four streams at 20,000 commits/s of 1,500 B in all, each moved at once to another of three hosts, with
`walwitness-bench run` and the fault `move`. All nodes ran on one machine with their data on tmpfs, and etcd's members
were 30 ms apart. The versions alternated. Each run lasted 3 s, and no commit failed. The cells give the longest gap
between commits around the move, and the run's CPU steal time.

| Version | Run 1 | Run 2 | Run 3 | Duration of the moves |
|---|---|---|---|---|
| 0.1.0 | 88 ms (0.1%) | 106 ms (1.3%) | 98 ms (26%) | 0.40 to 0.44 s |
| One witness | 4.4 ms (0.8%) | 14 ms (5.4%) | 13 ms (16%) | 0.27 to 0.46 s |
| Two witnesses | 13 ms (16%) | 12 ms (28%) | 5.1 ms (1.1%) | 0.44 to 0.73 s |

The remaining gaps follow the steal time. A move now costs four writes to etcd instead of two. The replicas get no log from
the `leaving` edit until the drop, which is one write and two round trips.

## Priority of a backfill

When the owner was killed for 1.5 s under high load, with no controller, its replicas waited over 10 s behind the paced backfill of the gap.
37a45bb gave that copy the priority of a catch-up, and 8dcb3fd only its floor. The commits' p99 rose in each of three comparisons: from 3.4 to
168 ms, from 14.4 to 3,590, and from 7.3 to 55.6. Commits come first, so 0d0f0fb paces the copy again, and the replicas' lag remained
until [the copy was read in order](bug-paced-copy-stalls-replicas.md).

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

### Two witnesses

Each host needs the space and the write rate for the whole stream. Only the owner breaks slots. Past its own cap, the mirror
just stops keeping that slot's log.

A native primary buffers up to 32 MiB (`writer.max_lag_bytes`) for the slower witness. Beyond that, the witness skips ahead
and backfills the gap. Replicas wait while the owner lags. With `--no-require-replica`, a slow owner is removed even if that
breaks slots.

A term starts with one witness. Adding and removing one are edits that pause nothing, and any process can resume them:

| Add | Remove |
|---|---|
| 1. The host copies the log from the most advanced active slot | 1. An edit lists it as `leaving`. An owner then freezes its slots |
| 2. An edit lists it as `joining`, so that every seal includes it | 2. The primary stops sending to it, and reports its `commit_lsn` |
| 3. Once it serves, an edit makes it `counted`, and the primary connects | 3. Another witness holds the log up to there, without a gap |
| | 4. An edit drops it, and passes on the ownership |

`move` and `drain` are an add and a remove, also with one witness. They take a new term instead if the stream does not
serve, if no controller leads, or if a step stays blocked.
