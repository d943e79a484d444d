# A log host whose reads hung fed no replica, and reported no problem

**Found by** an independent model-run test of storage, as a lead.

**Symptom.** With `preadv` blocked and writes working, a restarted replica never received the last commit. `status` showed the
stream as protected and the replica as promotable.

**Cause.** Only writes counted for `stall_timeout`.

**Tried, and undone.** The device also counted as stalled while a log's reader waited and a read had taken six times
`stall_timeout`. With a spare host, the stream then moved and the replica caught up. But a stalled device refuses seals, and an
independent model-run test of that change found two regressions. Without another host, one stream's hung read blocked the failover
of every stream on the device, which had taken 1.2 s. With a second device, it fenced a committing stream for 20 s.

**Still open.** A hung read needs a report of its own, which asks for a planned move and leaves seals and votes alone.

**Cost.** None, since the change is undone.

**Test.** `tests/integration/test_hung_reads.py`, which is expected to fail.
