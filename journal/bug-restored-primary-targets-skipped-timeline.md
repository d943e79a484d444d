# A primary from a copy of the moment before its promotion never replayed again

**Found by** the simulator: PostgreSQL seed 15012 on ac2646d.

**Symptom.** `cannot follow timeline 17 from 16`. Its promotion failed after 10 s, and it stayed behind as a standby.

**Cause.** The copy had the files of the skipped IDs, so the server targeted the last of them. A witness lists those IDs as ancestors
only for the stream's replicas. The node was still the configured primary, got the real file, and never fetched it again.

**Fix.** The primary's name gets the same file as a replica's. The seed passes on ac2646d with only this change.

**Test.** `PrimaryFollowsItsTimelineFromACopyThatHasOnlySkippedIds`, on the model of the server.

**Cost.** None.
