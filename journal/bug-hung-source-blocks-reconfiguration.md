# A source whose reads hung blocked every reconfiguration

**Found by** an independent model-run test of the core.

**Symptom.** A mirror's disk reads hung, and the primary then restarted. No new term started until the reads returned, although other nodes had the log.

**Cause.** The mirror answered probes, so the copy waited 30 s for each read. The attempt failed after 10 s without progress, and the next one began with the same source.

**Fix.** A copy of the end of the log moves to the next source after 3 s without a part. That is no failure of the source, and the interval doubles, so a slow link still finishes.
A shorter read timeout was rejected, because it would also fail paced backfills.

**Test.** `LogFetcherTest.LeavesASourceWhoseDiskHangsBeforeAReconfigurationTimesOut`. The case was not repeated on real processes.

**Cost.** Up to 16 MiB can be requested twice per change of the source. A copy into a gap of older log still waits 30 s.
