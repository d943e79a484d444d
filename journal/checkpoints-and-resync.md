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
waits for as long as the write took, which adapts to the device without a rate setting.
