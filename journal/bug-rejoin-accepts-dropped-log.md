# A rejoin accepted a standby with dropped commits

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A primary was restored from a disk snapshot and continued with `promote --allow-data-loss`, while its standby was
stopped. `rejoin` found that standby on the stream's history, and the next failover to it lost later commits.

**Causes.** A primary that stays keeps its timeline, and the rejoin compared only timelines. It then wrote the current term,
which tells a controller that the log is verified. A controller's comparison was unreliable too: the standby's WAL receiver
starts at the beginning of a segment, and overwrites log that the node has already replayed.

**Fix.** A standby that missed that term, and has log past its start on an older timeline, is off the history. A rejoin needs
`--discard-lost-commits` and takes a base backup, and a controller stops the node without a comparison.

**Tests.** `test_postgres_dropped_log.py`.

**Cost.** If the primary kept its timeline, a standby that was behind and unreachable during the override is stopped too,
once it streams past that position before a controller has seen it. Run `rejoin` before its start to avoid that base backup.
