# Offloaded log after a double failure

An independent model-run [history check](history-check-0.4.0.md) left one wrong answer and three lost backlogs. Each fix has a test that failed before it.

## Objects of a lost branch

A PostgreSQL primary and its witness return on old disks. The primary writes WAL without a term, so it soon passes the end of an object of the lost branch. The next term starts above
that object, whose key then names log that is in the history. In the simulator, no standby got past it, in 16 of 16 runs.

| Option | Outcome |
|---|---|
| Require an override when a recorded run ends above the witness's log | etcd's record is up to 10 s old, and the successor finds newer objects by listing |
| Compare the last object with the primary's WAL | The seal would need the store, and a successor would already have overwritten some keys of the lost branch |
| Start the term where the verified log ends | A term's start also means "committed", for every node and for release 0.3.0 |
| **Give all unverified log to the next term in objects' keys** | Chosen. Overrides already did that, so their special case in `add_runs` is gone |

`find_verified_lsn` is the highest position at which another node has matched the restarted primary. It is not stable: an attempt that fails after its copy leaves the unverified log on the
witness, which then verifies it. So each claim stores the lowest value so far (`CLAIMED_BOUND` in `spec/offload_fork.pml`).

After a power loss of both, the witness's log covers every object, and nothing changes. If the witness's disk is empty, a current primary looks like an old one, and objects above its slot's position
become orphaned log for no reason. The primary still has that WAL, so no backlog is lost. The setting keeps 8 ranges. The oldest is dropped once it is below the floor, and otherwise merged with the next.

My first simulator test passed without the fix: its whole backlog was within one WAL segment, which a witness keeps on its device.

## An override that keeps the store's log

[The first design](offload-handover.md) ended the log at the best replica. Now the next witness lists the objects after the seal, and scans them from the candidate's position. It ends its own log at the last
complete record, and is then sealed like any other node, so `decide_log_end` is unchanged. Its log never counts as complete, and a later attempt still needs the override.

| Option | Outcome |
|---|---|
| The candidate copies before the claim, until it stalls | It needs no scan, but each promotion would wait for a timeout |
| Scan only the last object | PostgreSQL's pages allow that, and native blocks do not. A damaged object would fail the promotion after its end is fixed |
| **Scan the whole backlog** | Chosen. It reads the backlog twice, and ends before the first lost object |

The first version lost all stored log if the scan met damage inside an object, because the whole object then left its run, with the chosen record boundary. An independent model-run test found that;
the simulator's objects are verified in one step. With real PostgreSQL, that test's evacuation of a destroyed site kept 416 MiB that it gave up before.

The store has no history files. So a standby that has not reached the last promotion's timeline gets only the rest of its own term.

## Slots after an override or a restored registry

A record from before an override was ignored as a whole, until the controller's next write. `clip_record` now keeps what lies below the fork. `registry recover` writes the witness's runs and slots
itself, before it permits reconfigurations. An earlier write by the controller would only have shortened both windows.

## Missing and damaged objects

The collector already lists a stream's objects on the control loop. It now does so while the record has runs, at most once per 10 ms per object, and passes each recorded object that a listing omits to the stream.
That reads it as a replica would, so a wrong listing costs one download. Scrubbing for damage would download the whole backlog again, and is not built.

With the simulator's damaged downloads restored, two of them in a row broke a slot. An object now counts as damaged only if both downloads have the same checksum. The mutant `offload_marker_before_loss` had survived
because no check knew which objects were intact; `intact_object_lost` does. In 1 of 2,500 seeds it found a store that looked empty at both attempts and had its marker in between, so the marker is now read after each.

## The model of the floor

With the floor cut at an override's fork, `UPLOAD_ABOVE_FLOOR` and `OWNER_VIEW` had no counterexample any more. They matter when a replica whose slot was broken continues from the primary's log, so the model has
that case now, in 4.9 million states. It excludes one race, which I found by reasoning: a delayed write lowers the floor, and the deposed owner deletes what its successor has uploaded again. That breaks a slot which had been broken before.

## An override while the store is down

The override continued at the best replica if the load stalled for 10 s, and `evacuate` exited with 0. Reading the code found six more ways to the same loss:

- The load was skipped while etcd recorded no runs and the next witness could not read the store. A witness also uploads while no controller records that.
- A store that looked empty had an empty listing.
- The next witness's second seal failed.
- The primary's copy failed twice, so the last attempt kept the primary's own log.
- The same happened with a surviving witness that could not read the store.
- A member with an old disk had some log, so the store was not read.

| Option | Outcome |
|---|---|
| Continue, and print what was dropped | The operator learns of the loss when it cannot be undone |
| Wait for the store without a limit | A store that was lost with the site would block every stream |
| Refuse only if etcd records runs | It misses a site that was cut off from etcd before it failed, which is the usual order |
| **Refuse whenever the stream may have uploaded, unless `--allow-store-loss` is given** | Chosen. The cost is a second flag after the loss of a site with its store, also for streams without a backlog |

The flag is a permission: a store that works is still read. `offload_rules` refuses before the claim if no host can read the store, so a dry run shows it too, and again after the seal. No message or format changed, and the models
do not change, because each new path only ends an attempt. A member's old disk is not combined with the store, because a PostgreSQL primary can have written other WAL at those positions. The error asks the operator to stop that member.
