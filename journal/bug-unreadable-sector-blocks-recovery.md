# One unreadable sector blocked a start and an export

**Found by** an independent model-run test of storage.

**Symptom.** With `EIO` on one sector of one manifest copy, or on a sector that was never used, a log host exited at
every start and `journal export` wrote nothing. A `walkv` node with one such sector in its log exited at every start.

**Cause.** Recovery reads megabytes ahead and returned any error of that read. A running journal failed its device at
any read error.

**Fix.** `BlockReader` falls back to single blocks, and records those that fail three times. The device fails only if
neither manifest copy is readable. Treating such a block like a checksum error would have been simpler, but recovery,
compaction and a replica all discard corrupt bytes for good, and `EIO` can be transient. So each keeps them:

Recovery refuses to start if the block may hide an acknowledged batch or the only usable manifest, and otherwise stores
no index for its segment and makes no hole. Compaction leaves the bytes where they are. A witness rereads its damaged
ranges, at intervals from 1 to 30 s. A replica discards its log or checkpoint only once `CopyFinder` has seen another
copy.

**Tests.** `src/journal/read_error_test.cc` makes each block and each file of a journal unreadable in turn, with and
without a watermark, and checks that the whole log is there once the error ends. See also `DamagedLogTest` and
`NodeReadErrorTest`.

**Cost.** No format changes. Without a watermark, which a database node never has, an unreadable block directly after
the last batch of an active segment still refuses the start: nothing shows that it is unused. A database node that holds
the only copy of a checkpoint needs a restart to read it again.

**Still open: the block behind the last write.** A batch can be one block, so a journal whose next block is unreadable has
the same readable bytes whether that block is unused or holds an acknowledged write. No rule on the directory can tell them apart.

| Option | Why not |
|---|---|
| Start as after a lost end | The next checkpoint forgets the block for good. A transient error would cost a commit that a later start recovers today |
| Give every batch a second block with a copy of its header | Doubles the bytes of small writes, and changes the format |
| Start once other nodes show that they hold every commit | Safe, but the process would have to run without its journal. It only automates emptying the directory, and does not help the only copy |

The refusal stays, and the runbook says how to start on a copy. `test_unused_sector_after_the_last_write_permits_a_start`
is expected to fail, and `test_only_copy_starts_after_the_dd_step_of_the_runbook` runs that step.

**Two gaps in this fix**, found by an independent model-run test of it. `CheckpointDirectory` reported a failed read as
corruption, so a replica did not wait for another copy. It began a resync without a source, the witness released its
log, and after a transient error only 200 of 300 commits could be promoted. The error now keeps its code. Also, a node
never read its log again, so the only copy stayed unusable after a transient error, where 0.2.0 had exited and could be
restarted by its supervisor. It now retries. `tests/integration/test_unreadable_sectors.py` shows both.
