# A log host whose reads hung fed no replica, and reported no problem

**Found by** an independent model-run test of storage, as a lead.

**Symptom.** With `preadv` blocked and writes working, a restarted replica never received the last commit. `status` showed the
stream as protected and the replica as promotable.

**Cause.** Only writes counted for `stall_timeout`.

**Tried, and undone.** The device also counted as stalled while a log's reader waited and a read had taken six times
`stall_timeout`. With a spare host, the stream then moved and the replica caught up. But a stalled device refuses seals, and an
independent model-run test of that change found two regressions. Without another host, one stream's hung read blocked the failover
of every stream on the device, which had taken 1.2 s. With a second device, it fenced a committing stream for 20 s.

**Fix.** A hung read has a report of its own, which changes no role, seal or vote. Once a read of the device has taken three times
`stall_timeout`, its streams show as unprotected, and a controller moves each with a planned move, to any host without that report.
Without such a host they keep committing where they are.

The new witness must not wait for the old one's reads. So an unsealed stream whose own read hangs refuses copies at once, and they
take another source. Refusing for the whole device would withhold log that is readable, and that only this host may have.

**Cost.** One optional field each in `StreamStatus` and `HostStatus`. A replica waits about 20 s by default. One sector that hangs moves
all streams of its device. With `--no-auto-failover`, the stream is only reported. A database node whose reads hang still only
shows a growing replay lag.

**Tests.** `tests/integration/test_hung_reads.py`.
