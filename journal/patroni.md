# Patroni

Patroni and the controller both want to promote, stop and repoint nodes. Each of those actions needs
one owner, and no mistake in Patroni's configuration may lose an acknowledged commit. The recipe is in
`docs/patroni.md`.

## The version

Patroni keeps a configured `synchronous_standby_names` only from 3.3.2, and Debian 12 has 3.0.2. No later
version could be installed where the tests ran. The requirement turned out not to apply: the name
changes with each term, so it is set with `ALTER SYSTEM`, and Patroni 3.0.2 removes only recovery settings
from `postgresql.auto.conf`.

## Who does what

| Action | Option | Result |
|---|---|---|
| Promotion | The hook calls `pg_promote()`, as the controller does | Rejected. Patroni's own `pg_ctl promote` then fails, and it skips `on_role_change`. A controller that resends the configuration could also promote a node that has lost the leader key |
| | The hook is the ordinary `promote`, which stops before `pg_promote()` | Chosen. It also creates the term's slot, so no second callback is needed |
| A stale hook, or an operator's `promote` | Trust the caller | Rejected. It loses nothing, but fences Patroni's leader until the next election |
| | Read Patroni's leader key before the claim | Chosen. It also keeps a controller from finishing the attempt of a node that no longer leads |
| Repointing | `ALTER SYSTEM` | Rejected. Patroni reverts it in its next cycle |
| | Standbys stream from the leader, and use the witness only in the hook | Rejected. They would show unacknowledged commits |
| | A member key with the witness's address, and the tag `replicatefrom` | Chosen. It requires one etcd for both |

With `use_slots`, Patroni would create a slot for that member which nothing advances. Without slots, the
witness identifies a standby by its `application_name`. The cost is that a standby's position no longer
counts as evidence of commits when both members have restarted from old disks.

## A former primary that needs no rewind

The driver treats a standby with a primary's slots as diverged, because `pg_rewind` removes slots. After
a switchover Patroni restarts the old primary without a rewind, so it could never lead again.

Dropping the slots of every standby is unsafe. A primary that dies before its first record is stored
shares its timeline ID with its successor, and Patroni then sees no reason to rewind it. Comparing WAL
bytes does not detect that, because its walreceiver overwrites the segment with the successor's. The
slots are dropped only if the node's term stored log, and it replays a timeline that began after that
term. The controller therefore resends the configuration to connected standbys too.

## A base backup that Patroni starts

The first recipe for a broken standby was `rejoin --no-start`. Its test never finished: Patroni 3.0.2
saw a control file that was `in production`, and ran single-user crash recovery. That wrote a checkpoint
on the primary's timeline, and the standby logged `record with incorrect prev-link` forever. `rejoin` now
refuses `--no-start` for such a stream, and Patroni adopts the running server.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

### Elections

| Event | What happens |
|---|---|
| The hook fails, which takes 3 s on a node that needs a rewind | Patroni releases the leader key. If no member takes it within `loop_wait` and 5 s, the controller names each usable node in turn in Patroni's failover key |
| A former primary still runs | The controller stops it, and Patroni rewinds it. Until then it reports itself as read-only, so Patroni rewinds no node to it |
| A former primary takes the leader key | The controller also requests a switchover to the stream's primary. Patroni 3.0.2 overwrites the key when a frozen server wakes, which costs a restart of the real primary |

While Patroni is paused, the controller writes no request.
