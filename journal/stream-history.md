# The history of a stream

## Problem

After the drill of a site's loss, nothing showed who had promoted 400 streams with `--allow-data-loss`, or that commits had been given up. The stream
record had only the cause of its active term.

The constraints were: no added round trip in a failover, one comparison and one write per etcd transaction (`--max-txn-ops 1`), no new grant during an
upgrade, and processes of 0.3.0 that rewrite a stream record without the fields that they do not know.

## Where an event is written

| Option | Why not, or why |
|---|---|
| A key per event, written by the actor after its change | A crash between the two writes loses exactly the override that matters, and a failover of 400 streams gets 400 more writes while it runs |
| All events in the stream record | Atomic, but every claim, heartbeat and activation then sends 100 events to every log host, and one command of 0.3.0 erases them |
| Controllers derive events from their watch | They cannot know the actor, and see nothing while they are down |
| **The event in the record, by the change's own compare-and-swap; controllers copy it to `history/STREAM` later** | Chosen. `StreamUpdate` is the only writer of stream records, so no change can omit its event |

A controller's write drops the stored events from the record, so a failover's record carries one or two. A command does not know what is stored, and keeps 16.

The copy is a union by (term, revision) under a compare-and-swap, so any controller may write it. The leader waits 1 s, or up to 15 s while a failover runs, and has four writes
in flight. A standby waits 15 s, which covers a leader of 0.3.0. For a change by 0.3.0, the third option is the fallback.

## The size of the key

A key outside `/walwitness/` would need a new grant for the controllers, which is a manual step of the upgrade. Inside it, every log host, `status` and `evacuate` read all
history keys. 100 events are about 22 kB of JSON by my estimate, or 9 MB for 400 streams. As one zstd frame in base64, 100 failovers with random times and positions
take under 4 KiB (a unit test asserts that), which is about the size of the 100 timelines that the stream record already has. The cost is that `etcdctl` cannot show them.

## The pause

My first plan was to let the attempt measure from its seal to the members' answers. That is exact for a switchover and wrong for everything else: it omits the detection, failed
attempts, the wait for an operator, and PostgreSQL's promotion after the answer. It also needs a second write by a command that is about to exit.

Controllers already poll every witness. `PauseMeter` takes the time between the last report that showed a term able to commit and the first that shows a later one, and subtracts
the primary's silence from the former. It is one rule for all causes and actors, also for those of 0.3.0. Its error is up to two polls, 0.4 s, which is large for a switchover of 0.1 s.
The unit tests compare it with the pause that simulated clients saw: in a failover, a switchover and a site's loss.

## The cost in a failover

`walwitness-simulator --fleet 400`, one run each, with events and with the two calls that record them removed. The times are simulated, and are those until all streams commit again.
The simulator does not charge for the larger records' JSON, so this shows only the effect of the additional writes.

| Fault | With events | Without |
|---|---|---|
| A log host with 40 streams | 2.0 s | 2.1 s |
| 40 primaries | 1.7 s | 1.6 s |
| The other 360 | 1.8 s | 1.8 s |

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

### Causes

| `cause` | Meaning |
|---|---|
| `create`, `delete`, `set`, `add_replica`, `remove_replica`, `promote`, `evacuate`, `move`, `drain`, `recover` | The operator's command of that name. A move is several edits. Patroni's promotions are `promote`, with a controller as the actor |
| `primary_failed`, `witness_failed` and the other causes of a term | A controller's decision |
| `maintenance` | A controller has updated an address or a setting, or has dropped a previous log host from the configuration |
| `edit` | `postgres attach` or `stream delete` has changed a setting, or release 0.3.0 made the edit |

### Pauses

Controllers poll each log host five times per `--failure-timeout`, by default every 200 ms. A term's pause runs from the last poll at which an
earlier term could commit to the first at which this one can. So it includes the time to detect a failure, the attempts that failed, and the wait for an operator.

- It is an upper bound, and normally up to two poll intervals too long.
- If a controller could not reach the log host before the term, that time counts too, even if the stream was committing.
- It appears about a second after the term serves. It stays `null` for a stream's first term, for a term that never served, and if no controller ran from before the pause until its end.
