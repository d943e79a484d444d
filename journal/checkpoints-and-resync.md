# Checkpoints and resync

## Problem

A resync must work under full write load and survive a crash of either side. A checkpoint must not
stall the loop or delay the log's writes on the same device.

## What the donor sends

| Option | Consequence |
|---|---|
| Its last checkpoint file | Resumable, and no snapshot is held in memory. But the file can be far below the position that the witness can pin, so the donor would also have to serve and retain the log in between |
| A fresh snapshot (chosen) | Always at or above the pinned position. The transfer restarts after a crash, and the donor holds a `Snapshot` while it runs |

The snapshot uses the checkpoint format, so one parser verifies both, and the receiver writes the
bytes to disk unchanged.

## When the old state is destroyed

Restoring chunks as they arrive would save one pass over the file. But the node would have no
database during the whole transfer, and if the donor dies, the old state can be the last copy. The
node downloads first, renames the file, resets the log and only then clears the state. A crash
between the rename and the reset needs no marker: recovery accepts any checkpoint that lies on the
log's history, and resets a log that ends below it.

For the same reason a node that awaits a resync accepts a claimed `Synchronize` if its old state is
consistent. Otherwise `walwitness resync` on the last replica, followed by the loss of the primary,
would leave a complete database that nothing can promote.

All checkpoint file operations go through one queue. Without it, the rename of an abandoned local
checkpoint could run after the rename of the snapshot.

## Pacing

A buffered write followed by one `fsync` sends the whole checkpoint to the device in a burst. Direct
writes of 256 KiB, one at a time, bound what a commit can queue behind. After each write the node
waits for a multiple of the time that the part took, which adapts to the device without a rate setting.

The multiple was 1, and did not count the encoding. `perf` showed that a part costs the loop about 0.5 ms in copies and page
faults, so a primary at 40,000 commits/s was saturated during each checkpoint. It is now 7, and 1 once the checkpoint falls
behind. `workloads/single-primary.toml` with **all data on tmpfs**, which leaves only the loop's share; alternating runs of 9 s:

| Part, multiple | p99 (ms) | p99.9 (ms) |
|---|---|---|
| 256 KiB, 1 | 2.3, 1.1 | 8.1, 12.3 |
| 256 KiB, 7 (chosen) | 0.6 | 5.9 |
| 64 KiB, 7 | 1.0, 0.5 | 9.8, 3.1 |

Smaller parts gain nothing measurable, and would limit a checkpoint on a disk with slow flushes.

On that machine's disk the target of 1.5 and 3 ms is missed with every variant, and also **without any checkpoint**: 2.6 and 7.4 ms,
against 3.7 and 11.5 ms (256 KiB, 1), 5.0 and 11.7 ms (256 KiB, 7), and 4.2 and 9.8 ms (64 KiB, 7). A further run of the last had two
unexplained stalls of about 0.1 s. Other jobs' preprocessors and file deletions ran meanwhile. In a block trace, the only long device
operation was the discard of the previous checkpoint, 6 to 8 ms for 30 MB, because ext4 was mounted with `discard`. Overwriting
a recycled file would avoid it, but needs an atomic exchange of two names, and was not built.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

| At its start, the node finds | It then |
|---|---|
| The directory of another or a deleted stream | Refuses it, and keeps its records |
| An older record in etcd than in the directory | Waits for `registry recover` |
| An old copy of the directory | Catches up before it serves |
| No usable checkpoint | Replays the log if that starts at 0, and otherwise resyncs. After an I/O error, it first waits until another database node has the data |
| Unreadable log | Reads those bytes from another member. While none has them, it reports an `unusable_reason`, and tries again every 2 s |

A replica discards its log only once another database node has applied it, or for `promote --allow-data-loss`.

A checkpoint starts when the log since the last one exceeds both `checkpoint_interval_bytes` and that checkpoint's size, or
a quarter of the log's space. Damage in applied log starts one too. It normally takes an eighth of the time of the event
loop and the disk, and more if it falls behind. The log shrinks to leave room for a checkpoint or a resync.

A node keeps log for the slowest replica in up to half of its space, so that it can supply a new witness. A primary never
releases log that no active replica has, and stops accepting writes at 7/8 of its space.

A node serves four snapshots at a time, and drops one that is not read for 10 s. After a crash of either side, the
transfer starts again.
