# A rejoin accepted a standby with dropped commits

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A primary was restored from a disk snapshot and continued with `promote --allow-data-loss`, while its standby was
stopped. `rejoin` found that standby on the stream's history, and the next failover to it lost later commits.

**Causes.** A primary that stays keeps its timeline, and the rejoin compared only timelines. It then wrote the current term,
which tells a controller that the log is verified. A controller's comparison was unreliable too: the standby's WAL receiver
starts at the beginning of a segment, and overwrites log that the node has already replayed.

**Fix.** A standby that missed that term, and has log past its start on an older timeline, is off the history. A rejoin needs
`--discard-lost-commits` and takes a base backup. A controller stops the node, unless the witness shows that it was at or below
that position when it connected.

A first version lacked that exception. An independent model-run test showed that it stopped every standby which had only been
behind, because the WAL receiver always passes the position before a controller looks.

Another such test found that a standby with a replay backlog was verified by its replay position, before it had reached the dropped
log, and was then promoted. Until it has replayed its local WAL, it is now neither verified nor promoted. A third test showed that this
must hold up to the override's position, also if the standby had missed an earlier, ordinary term.

**Tests.** `test_postgres_dropped_log.py`.

**Cost.** `SlotStatus` has the optional field `resume_lsn`. A standby that was behind is still stopped if it passes the position
and reconnects before a controller has seen it. With a log host of 0.2.0, it stays unpromotable until that host's upgrade.

**Two tests failed now and then,** both in their set-up. One assumed that the override chooses the former log host; it now moves the
stream there. The other waited for all new log to arrive, but replay ends the WAL receiver at the first invalid record; it now waits
until the receiver has passed the replayed log.
