# A backlog in an object store: the design

Nothing here is built or measured yet, except where it says so.

## Problem

A backlog on the commit device needs 17 TB per host for two hours, is lost with the host, and
[stalls commits](region-outage.md) once the log exceeds the device's sustained rate. That rate was a third to a half of what the same device
takes in a small ring. So a backlog must leave the device within seconds, before its blocks add up, and the ring must stay at a few GB.

## Rules

1. Only committed log is uploaded, in immutable objects. Safety depends neither on a conditional write nor on a listing.
2. Only log that a replica lags is uploaded, from memory if possible.
3. Local log is released only after its object is stored and its range is durable in the stream's metadata.
4. A commit never waits for the store.
5. The stream cap counts both tiers, and the host cap only the device.
6. Objects are deleted only below a floor that etcd holds. A successor uses them without a copy.
7. Every block is verified when it is read. A missing or damaged one is repaired or breaks the slot.

## Keys

```
PREFIX/cluster                                                       the cluster_id and a random store_id
PREFIX/v1/CLUSTER_ID/STREAM/SYSTEM_ID/TERM/BEGIN_LSN-END_LSN         numbers as 16 hexadecimal digits
```

Objects lie on a grid of 16 MiB of LSNs. One begins off the grid only at the start of a term or of a run, and ends off it only at the end of
a term. TERM is the term that **wrote** the bytes, not that of the uploader: committed log of one term has one content, also after a forced
promotion has dropped a part of it. So a range of the log determines its keys, no list of objects exists, and 17 TB need no more metadata than 16 MiB.

At 60 MB/s a stream makes 3.6 objects a second, and a host at its peak 143, against a limit of 3,500 per prefix. A quiet stream keeps under 16 MiB on the device.

## An object

```
u32 magic, u32 version, u64 cluster_id, u64 system_id, u64 term, u64 begin_lsn, u64 end_lsn, u32 block_count
block_count times: u32 log_bytes, u32 stored_bytes, u32 CRC-32C of the block's LSN and its log
u32 CRC-32C of all the above
the blocks: each one zstd frame of at most 1 MiB of log, or the log itself if stored_bytes equals log_bytes
```

We first required that two uploaders of a key write the same bytes. That needs fixed block boundaries and one version of zstd on every host,
and excludes the frames that the [forwarder has already made](wal-compression.md) for the current standby, which are cut by time. So two uploaders
write the same **log**, in objects that each describe themselves. A reader takes a whole object in one GET, and so never mixes two versions.
The uploader reuses the forwarder's frames, and recompresses only the one that crosses the grid. Native log is already compressed, and is stored as it is.

A PUT carries `Content-MD5`, because SeaweedFS checks no other sum, and its SHA-256 in the signature. It is repeated after any error or lost
reply, with backoff; a repetition is harmless. There is no multipart upload.

## Metadata

| Where | Field | Meaning |
|---|---|---|
| Stream metadata, `SealResponse`, `Synchronize`, `SlotReport` | `store_id`, and `offloaded_runs`: at most 1,024 of `{term, begin_lsn, end_lsn, stored_end_lsn}` | Every object of the run is stored. `stored_end_lsn` names the last key, and exceeds `end_lsn` only after a forced promotion; the rest is orphaned log |
| `StreamStatus` | The same runs, `offloaded_bytes`, `needed_lsn`, the last error | For the controller and for `status` |
| `NodeRecord` | `store_id` | Read from `PREFIX/cluster` at the start. The readiness check repeats that read |
| etcd, `offload/STREAM` | `system_id`, `store_id`, `term`, `floor_lsn`, `runs`, and `slots`: each `{replica, flush_lsn}` | Written only by the leading controller |

Uploads finish in any order, and a run grows only over a prefix without a gap. A run is saved with the slots, so it adds no write.

`offload/STREAM` is a key of its own, because a change of the stream record is a new revision for every node, and conflicts with an attempt.
The controller writes it at most every 10 s, and only while a stream has runs. Its one comparison is the `mod_revision` of `streams/STREAM`, which fits
`--max-txn-ops 1`, and it takes the values only from the owner of that record's term, while nothing is pending.

## The floor

`floor_lsn` is the lowest of: each unbroken slot's retained position, the archive's, the start of orphaned log, and the same on every mirror. It never falls.
A replica that is added later starts at or above it. The owner deletes the objects that end at or below the floor **that it has read from etcd**.
A deposed owner can therefore delete only what no successor needs. Before its first upload, a stream gets the key with the floor at its first
object's start, so every object that can exist lies at or above a recorded floor.

A restored etcd has a lower floor and older slots. That deletes less, and a slot whose objects are gone breaks by rule 7.

For leaks, the owner lists the stream's prefix after each new term and once a day, and deletes what is below the floor, or of a term that the history
has dropped and no run names. A late PUT of a deposed owner is found by the next listing. The tombstone of a deleted stream keeps `offload/STREAM`, with
the floor at the maximum, until a listing a day later is empty. A listing thus only ever frees space.

## A successor

With a seal, the runs and slots come in its response. If the former witness is destroyed, they come from `offload/STREAM`, up to 10 s old. An older
slot is safe, since it only retains more. The successor extends the last run by asking for the following keys until one is missing, and backfills the rest,
a few seconds of log, from the database nodes as it does today. If every replica lags, the primary must keep that rest, which its retention slot already does;
its position may then advance to the end of the **recorded** runs. A mirror copies the owner's runs with its slots, and releases its own log by them.

A host with another `store_id`, or none, can take a stream only by breaking the slots that need runs, so placement ranks it last, and readiness reports it if no other replica is usable.

## In the witness

- `StreamLog::find_gap` treats a run as stored. `Backfill`, `SlotTracker::can_take_over` and the caps then need no change of their own, except that the host cap uses the local bytes.
- `StreamLog::read` sends a range below the local start to an `ObjectReader`, which prefetches whole objects: three per reader, within a budget for the host.
  A failed verification removes that object from its run, which makes an ordinary gap for `Backfill`.
- An `Uploader` is one more reader of the forwarder's tail. It starts when a slot lags by 64 MiB or 5 s, and ends when none does. It reads the device only for what has
  left memory, at `kGuaranteed`. Its bytes in flight have a budget for the host (1 GiB), beyond which log simply stays on the device.
- `LifetimeEstimator` counts log that is being uploaded as transient, or it would leave the ring for the retained segments.
- `ObjectStore` has `put`, `get`, `list` and `remove`, on a thread of its own, with three implementations: libcurl's multi interface, a directory (write, `fsync`, rename,
  `fsync` of the directory), and the simulator's.

The ring then holds the upload's delay: 2.4 GB/s for about 1.5 s, or 4 GB. While the store is down the device's sustained rate applies again.

## Formats and versions

All new fields are trailing. A host of an older release would take a run for lost log and break slots, and would not serve a gap. So uploads start only once
every log host and controller has the feature level, and a downgrade needs `offloaded_bytes` to be 0. `journal export` takes `--object-store`, and reports a run that it cannot read as a gap.

## Order of work

1. The interface, the simulated store with its faults (slow, down, throttled, a lost reply, a lost or damaged object), and a checker for each rule.
2. Runs, the uploader and the reader on one witness, with the directory store. This alone shows whether the outage keeps the ring.
3. `offload/STREAM`, deletion, successors and mirrors; the floor goes into `spec/` first.
4. S3, its credentials, and the tests against MinIO and SeaweedFS.

Open: at the peak, zstd and the upload's TLS and SHA-256 need about 10 cores beside the commit path, unless the current standby's frames are reused.
