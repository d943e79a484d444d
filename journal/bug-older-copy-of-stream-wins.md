# Of two copies of a stream on one host, the older one won

**Found by** an independent model-run test of storage.

**Symptom.** A drained device was left out for a time, and a stream returned to another device of that host. After a
restart with both devices and the loss of the primary, the host used the old copy: 0 of 200 commits survived.

**Cause.** Copies were ranked by term and promised term. A move keeps the term, so they tied.

**Fix.** `CopyRank` orders by term, then by the claimed term for which a copy is synchronized, then by the end of the log.
The offline commands use the same order. Ranking by revision would be wrong: while the device with the log is absent, a
partial copy on another device adopts newer revisions.

That restart also needed `--trust-disk`, because the watermarks of a clean shutdown were matched to directories by
position. The `shutdown` record now has an optional list of `data_directories`.

**Tests.** `SecondCopyTest` and `ResumesAfterACleanShutdownWithOtherDirectoriesInFront` in `src/witness/host/data_directory_test.cc`.

**The ignored copy was never deleted**, as an independent model-run test of the move between devices found. It lowered the other
streams' caps, even after `stream delete`. Its log is now deleted once the stream is deleted, or the copy in use serves a primary
and lacks nothing that a replica or the archive needs. Until then it may be the only copy of that log. `SecondCopyTest` checks both.

**Cost.** If the stream leaves the host before that, the ignored copy keeps its space until the next start retires it.
