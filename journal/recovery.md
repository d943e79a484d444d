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
worst case and closed segments that are computed on demand; [figures-0.1.0.md](figures-0.1.0.md) has the method and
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

## A truncated journal

`journal export` succeeded without up to 8 MB of acknowledged log if the newest segment was emptied, or
if both manifests were cut after 8 KiB. Both states looked like an earlier crash, and even a clean
shutdown left no record of the end.

| Evidence | Covers | Cost |
|---|---|---|
| An active segment has its full size, and each manifest record states the files' size | Any truncation | One `fstat` per active segment |
| The first batch of each segment, compared with the manifest | Manifests that are erased or old, also from 0.1.0 | One read per segment, so only offline and after a known loss |
| A manifest record every second and at a clean shutdown | An erased end of a segment | Two writes per second while batches are written |
| A record with every batch | The last second too | Not built: it doubles the writes of the commit path |

Erasing every trace of the last second before a crash gives the files of an earlier crash, so no
reader of the directory can detect it.

## A lost truncation

After a corrupt batch, each log is a prefix of its own mutations, but two logs can end at different
times. A witness keeps a stream's history in one log and its bytes in others. The simulator found a
run that had lost its truncation while the newer history survived, so that the witness forwarded an
abandoned branch ([the eighth run](simulation.md#the-eighth-run)).

| Option | Result |
|---|---|
| After a short recovery, cut at the first timeline start from the run's commit mark (442746e) | Wrong after an override, where a term starts below the mark |
| Also record the range that overrides discarded (b72e7c5) | Four defects, listed below |
| A term in every entry's marks | Not built. It adds 8 bytes to each entry on the commit path, and a term alone does not locate the divergence if the history forks, as it can after a recovery of the registry |
| The history in each run's own metadata (chosen) | One rule at every start: a run ends where its history diverges from the stream's |

`LostTruncationTest` corrupts each block of a term change in turn. On b72e7c5 it showed that:

- A former head that had only fetched log had no commit mark, and served its abandoned branch.
- Damage to another stream's batch cut acknowledged log above the commit mark: 5,000 of 25,000 bytes.
- If the configuration was lost and the run was not, bytes of the new term were served under the old
  history.
- The offline reader behind `journal export` repeated no truncation at all.

The history need not share a batch with the bytes: it precedes them in the same log, and
`control_count` ends that log at a lost metadata entry. A run records it only before it takes bytes of
a new history, so a term change does not write to the archive runs. The head does so when the term's
service starts, which is one small write for each term. Appends are unchanged.

Some acknowledged log can still be lost with the damaged batch. If that batch held the truncation, the
run's history or the stream's configuration, the witness keeps nothing of the new term. It is then not
intact, so only an override can start a term from it.

The stream's metadata also holds the run list, so its loss can make a former head the head again. If a
backfill had extended that run, it could end inside a record: a test got `flush_lsn` 22,500 from `Seal` for a
boundary at 22,000. A backfill now extends only a run that the same process created as an archive. That
costs one more run per restart or new head. A mark in the run's metadata would have avoided it, but has to
follow every truncation.

A database node has no such case, because its history and its records share one log. `NodeLogTest`
corrupts each batch of three terms to check that.

On 89c8c43, simulator seeds 1 to 10,000 passed, and all 22 mutations were detected. No mutation removes
this rule, since only one seed in a million had reached it; `LostTruncationTest` covers it.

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

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

| Found | Result | Incarnation |
|---|---|---|
| An incomplete batch that is not known durable | It is dropped as a torn write | Continues |
| The same, but with its header and entries, and without a watermark | It may be damaged instead, so its logs have an *uncertain end* | New |
| A damaged payload, or a missing closed segment | The range is fetched again | Continues, unless the range ends its log |
| A known durable batch is lost | A log that lost only bytes has a damaged range; any other ends there | New |
| An active segment or the manifest is too short | The end may be lost | New, unless the watermark is reached |
| The watermark is not reached | The end is lost | New |
| The watermark is missing or foreign | The journal opens as it is | New |
| Both manifests are lost | The journal is empty | New |

A damaged range at the end of one log leaves the other streams intact. After a loss, `is_recovered_short` stays set in the manifest until every stream has saved the loss in its metadata.
So does `uncertain_log_ids`. A log with an uncertain end suffices for a new term only once the other member has answered.

### Unreadable blocks

After a failed read, each block is tried three times by itself. The error can be transient, so nothing is discarded
because of it. A device that then can read neither manifest copy has failed. A log host also reads a manifest once per `stall_timeout`.
Once that has failed or hung for three times as long, the device's streams show as unprotected, and controllers move them.

| Unreadable | Result |
|---|---|
| An unused block, an index, or one manifest copy | None; the index is rebuilt, or the other copy is used |
| Log bytes | The range is fetched again, and reread until then. Its segment is not compacted |
| A free segment that cannot be opened | Another file replaces it. After 32 such files, the device has failed |
| A block that may hold an acknowledged batch which the manifest does not cover, or the only usable manifest | The start is refused, and `journal export` reports an uncertain end. Without a watermark, that includes the next block of each active segment |

Recovery rewrites the last
batches unless the watermark covers them, because after an I/O error they can be readable without being durable.

If a returned device holds a second copy of a stream, the host uses the copy with the highest term, and within a term the
one that ends last. It keeps the promises of both, and deletes the other's log once the first serves and lacks no older log.

A run records a new history before it takes bytes of it. A damaged journal can recover the
two from different terms, so each run ends where its history diverges from the stream's. For example, a run [0, 150)
of term 1 ends at 100 if the stream's term 2 starts there.
