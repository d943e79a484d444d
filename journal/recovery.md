# Recovery

## Problem

A witness must restart within 1 s and 2 GiB with 430 GB or 17 TB retained. It must also tell a torn
last write, which is harmless, from the loss of acknowledged data, which is not.

## What a restart reads

| Option | Cost at 17 TB | Source |
|---|---|---|
| Scan every segment | 17 TB of reads | Computed |
| Read each closed segment's index | One read for each of 63,330 segments | Computed |
| A manifest of extents, and a scan of the active segments | 406 MiB of reads | Measured |

The manifest has 24 bytes for each log and segment. Indexes are loaded when a segment is read, into
a bounded cache.

The first benchmark opened only the journal and its 40 logs, on the real disk, with empty files as
closed segments. The manifest was the worst case: every log in every segment, a tenth of the segments
in change records, and the head segment 97% full.

| Retained | Segments | Manifest copy | Read | Restart, three runs | Peak memory |
|---|---|---|---|---|---|
| 430 GB | 3,204 of 128 MiB | 4.1 MiB | 132 MiB | 166, 238, 144 ms | 29 MiB |
| 17 TB | 63,330 of 256 MiB | 80.9 MiB | 406 MiB | 971, 933, 893 ms | 137 MiB |

Of the 406 MiB, 248 are the head segment (computed), and the rest is both manifest copies. Smaller
segments would shorten the scan and lengthen the manifest. That trade-off was not measured.

## The whole witness on the simulated disk

Empty files could show neither that streams are served nor what reads do to memory.
`journal-benchmark restart` now runs the production witness on the simulated disk, with the same
worst case and closed segments that are computed on demand; docs/performance.md has the method and
the figures. Compaction keeps one extent for each source extent, so one stream that retains 430 GB
has as many extents as 40 streams that share it, and restarts as fast.

At 17 TB the first runs took 714, 1,027 and 904 ms, of which the disk model was 260. In a profile,
page faults were 434 of 771 ms of CPU time. The 55 MiB of the snapshot were touched three times: as
the read buffer, as decoded extents, and in the catalog.

| Change (three runs each, on a loaded machine) | CPU time, ms | Peak memory, MiB |
|---|---|---|
| None | 573, 603, 629 | 154 to 162 |
| Huge pages for a read buffer of 16 MiB or more | 457, 516, 663 | 156 to 163 |
| The snapshot is decoded and applied log by log | 526, 527, 616 | 127 |
| Both (chosen) | 376, 422, 575 | 127 |

Each change alone is within the noise. With both, the restart took 734, 585 and 675 ms on the quiet
machine. The CPU time includes the simulated disk's copies, which a real device does by DMA. Not
measured: a restart whose first record does not fit in the manifest, and which therefore
writes a snapshot before it serves.

## Torn or corrupt

A batch with a wrong checksum looks the same in both cases. It is corrupt if anything shows that it
was once durable: the manifest, the watermark on tmpfs, or `durable_sequence` in a later batch.
Otherwise it was never acknowledged, and is dropped. After a power loss the watermark is gone, so a
damaged last batch passes for a torn one; the new incarnation then keeps this witness from sealing
alone. The tests cut the last writes at every sector, and flip a bit in every byte of the last batch.

## Failures that tests found

- **Old manifest records came back.** The records after a snapshot shared its generation. When one
  was damaged and then rewritten, the stale records behind it were valid again. The simulator found
  this. Each record's generation now depends on its predecessor's checksum.
- **The capacity was exceeded after a power loss.** A growing manifest takes the space of free
  segments. Their removal was not synced, so a power loss restored them beside the larger manifest:
  2,547,712 bytes in use for a capacity of 2,097,152. The test that crashes at each step had passed
  until an unrelated change moved its random draws. The directory is now synced first.

## Superseded figures on the simulated disk

| Simulated disk | 430 GB, 40 streams | 430 GB, one compacted stream | 17 TB, 40 streams | Target |
|---|---|---|---|---|
| Restart, ms | 164 / 177 / 169 | 176 / 179 / 178 | 734 / 585 / 675 | 1 s: met |
| Of that, CPU, ms | 66 / 79 / 71 | 78 / 81 / 81 | 473 / 324 / 415 | |
| Of that, disk model, ms | 98 | 97 | 260 | |
| Reads | 42, of 152 MiB in all | 42, 152 MiB | 120, 431 MiB | |
| Writes and syncs | 44, of 0.9 MiB in all | 40, 0.9 MiB | 46, 1.4 MiB | |
| Peak memory of the restart, MiB | 20 | 26 | 128 | 2 GiB: met |
| Peak memory of the sweep, MiB | 394 | 378 | 538 | 2 GiB: met |
| Commit | cddea7a | cddea7a | fe24b73 | |

Memory is the highest of the three runs, above the 201 or 587 MiB that the process holds beforehand
for the simulated disk. One sweep of all 64,050 segments at 17 TB (`--reads 64051`) peaked at 553 MiB.
Steal time was under 0.1%.
