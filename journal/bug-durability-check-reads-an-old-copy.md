# The simulator's durability check read an old copy of a stream

**Found by** an independent model-run test of the simulator: `--seed 315852` on 7ffba72.

**Symptom.** `commit_not_durable` at an activation, after write errors had moved a stream from one device of its log host to the other and back.

**Cause.** The defect was the check's. The first device's journal held two copies of the stream, and the check read whichever had the lower
random ID: here the empty one of term 1. The copy that the witness had synchronized and flushed was beside it. A starting witness uses the
copy with the highest `CopyRank`.

**Fix.** The check reads the copy with the highest rank in each journal. Taking the longest one would let an old copy hide a missing flush.

**Test.** `DurableLogTest.ReturnsTheNewestOfTwoCopiesInOneJournal`.

**Cost.** None. The product is unchanged.
