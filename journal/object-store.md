# A backlog in an object store

## Problem

A backlog on the commit device needs 17 TB per host for two hours, is lost with the host, and
[stalls commits](region-outage.md) once the log exceeds the device's sustained rate. That rate was a third to a half of what the same device
takes in a small ring. So a backlog must leave the device within seconds, and the ring must stay at a few GB.

This entry covers the witness. [The client](object-store-client.md) and [the controller's part](offload-handover.md) have their own, and
`docs/disk-format.md` has the keys and the object.

## Rules

| | Rule | Checked by | A mutant that fails |
|---|---|---|---|
| 1 | Only committed log is uploaded, and a key always has the same log | `forwarded_uncommitted`, `uploaded_uncommitted`, `object_changed` | `offload_only_committed` |
| 2 | Only log that lags is uploaded, from memory if possible | Unit tests | |
| 3 | Local log is released only after its object is stored and its run is durable | `run_without_object`, `released_unstored_log` | `offload_run_after_put`, `offload_release_after_run` |
| 4 | A commit never waits for the store | `commit_waits_for_store` | `offload_independent_commits` |
| 5 | The stream cap counts both tiers, and the host cap only the device | Unit tests | |
| 6 | Objects are deleted only below a floor that etcd holds, never if orphaned, and none leaks | `floor_above_replica`, `deleted_above_floor`, `deleted_orphan`, `leaked_object` | `offload_floor_below_slots`, `offload_deletion_below_floor`, `postgres_offload_overridden_objects`, `offload_deleted_stream` |
| 7 | Every block is verified. A lost one is repaired or breaks the slot | `diverged_log`, `intact_object_lost` | `offload_block_checksum`, `offload_marker_before_loss`, `offload_same_damage_twice` |

The checks are those of `walwitness-simulator --object-store`. Rules 2 and 5 have none there, because the simulator sees a slot only as it was last reported, and
a lag or a cap that was true a moment earlier is no violation.

## Runs

Objects lie on a grid of 16 MiB of LSNs, and their keys have the term that **wrote** the bytes. So a run `{term, begin_lsn, end_lsn}` determines its keys, 17 TB need no more
metadata than 16 MiB, and any history shows which part of a run is valid. With the uploader's term in the key, no object would have to end at a term's end, but a run from etcd could then not be
checked against a history that has dropped that term.

A run is only a claim that objects exist, so it may come from anywhere: an upload, the owner's slot table, a seal, etcd, or a listing. All are merged by one function, and rule 7 corrects a wrong claim.

The first design had a successor ask for the following keys until one is missing. One listing is simpler, and also finds the objects of a term that etcd never saw. Until it has
answered, the successor breaks no slot for the missing log. That must also hold until its watch has delivered the stream's records, which a test found only when its timing changed.

## The floor

The owner's floor is the position below which it has released log. It is durable before it is reported, and the owner uploads nothing below it, so a slot that moves back
cannot come to depend on an object that is about to be deleted. A mirror has no floor of its own: one that had given up a slot at its host cap would otherwise lose the owner's runs for good.

The controller creates `offload/STREAM` for every stream whose owner has a store, and not at the first upload. The key is thus the gate for the feature level, and an outage that also takes the controllers delays no upload.

The first design held the floor at the start of orphaned log. That would have kept all later objects until an operator acts. An object's key and the history show whether an override has dropped it, so the collector spares those objects instead.
It needs nothing but the two records and a listing, which lets any host clean up a deleted stream. The cost is that the WAL before the fork is not kept for an export.

## Caps

The obvious change, adding the offloaded bytes to the host cap, fails twice. Throttling starts at 3/4 of the cap, which is already behind the end of the log once the backlog is three times the host cap.
And the archive, which gives up only its excess, would shed offloaded log while the device fills. So a slot has two limits, each with its own base: the stream cap from its position, and the host cap from the end of the offloaded log.

## Wrong guesses

- **Three uploads that read the device at once.** They share one paced rate, so the oldest, which alone frees log, took three times as long. With a threshold of 32 MiB and 3.75 MB/s per stream, streams kept 70 MiB each,
  and 38 of 40 slots broke on a journal of 4 GiB when the store was down for 4 s. One upload reads at a time now, and a disconnected replica starts them at 8 MiB. At 1.5 times that rate, the same test broke none, and filled 47% of the journal.
- **Failing a read when the download budget is used up.** A promotion asks for a window of log, and so failed at every attempt (simulator). Reads now wait, and a sealed stream's ignore the budget.
- **Releasing all that is offloaded.** A standby restarts at its segment's start, and the primary's reconnection compares the end of the log, so both could have needed the store. Found by reading.
- **Reading from the store needs no pacing, since it spares the device.** See the table.

## Found from outside

An independent model-run campaign with real PostgreSQL found six faults that the simulator had not.

| Fault | Fix |
|---|---|
| **"One term has one content" is false for PostgreSQL.** A primary on an old disk writes other WAL below the start of its next term, and standbys got the abandoned branch from an object | `get_object_history` gives the replaced range to the new term. Without an override nothing records that range, so no object is adopted that continues beyond its term. The recorded runs also count as evidence of commits, so that such a start needs an override |
| No command could read the orphaned objects of a destroyed host, although `status` advised an export and a discard | `object-store export` |
| A put succeeded below the mount point of a directory that was unmounted meanwhile | The marker is checked after the write too |
| After an override below the floor, the new term offloaded nothing | Every reader cuts the floor at the next term's start. |
| After `registry recover --ignore`, a successor ignored the recorded slots, because the override term was above the active one | The comparison uses the lower of the two |
| A hung store showed only after its own timeout | The probe has one of 5 s |

One case remained, in which both members return on old disks; [a later entry](offload-safety.md) has its fix.

## Measurements

`scripts/measure-offload.py` at 400,000 commits/s (600 MB/s), with 40 synthetic primaries, 80 synthetic standbys and a directory store on tmpfs, all on 32 vCPUs. Three runs each, alternating with a control.

| Version | Streams | Control p99, ms | Outage p99, ms | Catch-up p99, ms | Catch-up, MB/s | Steal, % |
|---|---|---|---|---|---|---|
| Reads not paced; 14 GB, 6 GiB journal, store down 4 s | Equal | 2.4 / 2.1 / 2.3 | 10.0 / 9.4 / 8.9 | 28 / 37 / 44 | 2,722 / 2,804 / 2,849 | 1.1 / 0.4 / 0.3 |
| **Paced**; 43 GB, 4 GiB journal, store down 1.5 s | Zipf 0.5 | 310 (27% steal) / 3.0 / 2.4 | 5.4 / 5.2 / 4.9 | 7.3 / 6.8 / 6.4 | 1,236 / 1,248 / 1,250 | 0.2 / 0.3 / 0.2 |

No commit failed and no slot broke. The rows differ in their traffic too: equal streams complete their objects at the same moment, so 20 workers compress at once. That probably explains the lower p99 of the outage, which pacing cannot affect; it was not isolated.

The target of 1.5 times the control is missed. Over the outage and the catch-up the host needs 5 more cores, for zstd, the store's writes to tmpfs and the returning standbys, and the commit's tail follows the machine's total use of CPU. We took no profile.
The worst window is the first of the catch-up (10.5 to 56 ms), in which 40 standbys log in and 160 downloads start. Not tried: reusing the forwarder's frames, a cheaper codec for objects, a slow start of the downloads, and pacing by the commits' latency.
[The profile](outage-latency.md) later showed other causes.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

### Sizing

For one log host with 40 PostgreSQL streams at 60 MB/s each, and a region that is offline for two hours. The figures are computed;
Retention has the rule for the journal.

| | Without a store | With a store |
|---|---|---|
| Journal | 25 TB | 8 GB, plus 3.5 GB for each second that the store may be down |
| The disk writes | Each block once, at its sustained rate | The same few GB again and again, as in normal operation |
| Store | | 17 TB of WAL, compressed to 6 to 10 TB; 143 uploads per second |
| More memory | | Up to 2 GiB for uploads, and 1.5 GiB for downloads |
| More cores | | 1 to 4 to compress, and 2 to 3 for S3 |
| The log host is lost | Standbys that lag by more than `--primary-retention` must rejoin | They catch up from the store |

Each lagging stream keeps up to 32 MiB on the disk, plus its log during one upload. While the store is down, the disk takes the whole write rate,
until the host cap breaks the lagging slots. So a journal of 1 TB covers a store outage of about 5 minutes at that peak.

The witness deletes an object once no replica needs it and a controller has recorded that in etcd. That takes 10 s for a
short backlog, and a few minutes for a long one. Every hour it also removes what an interrupted upload has left. All objects
of a deleted stream are deleted.

For PostgreSQL it writes segment files, without history files. A native log, and WAL whose segment's start the term does not have, go to `log.bin`. At a gap the command
keeps the log before it, and fails with the `--start-lsn` of the rest.

`journal export` takes `--object-store` and `--object-store-endpoint`, and then includes the stream's offloaded log. `journal list` shows its ranges.
Without the flag, the export writes the local log, and fails with the range that it lacks. At a missing or damaged object it keeps the log before it, and fails with
the `--start-lsn` at which the stored log continues. A host that was replaced long ago can list objects that its successor has since deleted.

A request to a directory store fails after 60 s without progress, also on a mount that hangs.
