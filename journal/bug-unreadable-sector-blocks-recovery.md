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

**Two gaps in this fix**, found by an independent model-run test of it. `CheckpointDirectory` reported a failed read as
corruption, so a replica did not wait for another copy. It began a resync without a source, the witness released its
log, and after a transient error only 200 of 300 commits could be promoted. The error now keeps its code. Also, a node
never read its log again, so the only copy stayed unusable after a transient error, where 0.2.0 had exited and could be
restarted by its supervisor. It now retries. `tests/integration/test_unreadable_sectors.py` shows both.
