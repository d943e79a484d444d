# A log host whose reads hung fed no replica, and reported no problem

**Found by** an independent model-run test of storage, as a lead.

**Symptom.** With `preadv` blocked and writes working, a restarted replica never received the last commit. `status` showed the
stream as protected and the replica as promotable.

**Cause.** Only writes counted for `stall_timeout`.

**Fix.** The device is also stalled while a log's reader waits and a read of the device has taken six times `stall_timeout`.
Controllers then move its streams, and the new witness copies from the primary.

- The time of the reader's request is not used, because it includes the pacing of background reads.
- A hung read that no reader waits for is ignored. A stalled device refuses seals, so a scrub could block a failover.
- The block-by-block retries after an I/O error do not count, so a bad sector still costs only its bytes.

**Test.** `tests/integration/test_hung_reads.py`.

**Cost.** A replica waits 30 s by default. A database node whose reads hang still only shows a growing replay lag.
