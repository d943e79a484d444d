# One large record, or one downgraded replica, left a stream without a usable copy

**Found by** independent model-run tests of the clients, the recorded history and storage.

**A record above a replica's limit.** With logs of 1 GiB and 64 MiB, a value of 100 MiB was acknowledged. The replica stopped inside
the record for good, and no failover was possible. The primary checked only its own log. It now refuses a record above the limit that
any node last reported. A node that it has never reached cannot report one, so a replica also resyncs when a record exceeds its limit.

**Blocks for a downgraded replica.** A replica that returned as 0.1.0 resynced 337 times in 15 s, because the primary asked each
name only once whether it could apply blocks. `PeerMonitor` now serves both questions, and a primary repeats them every second.

**A record without space on the witness.** The witness closed the session with `kNoSpace`, and the primary resent the record forever.
Each reconnection looked like a sign of life, so neither `status` nor a controller noticed. `kNoSpace` now ends the writer's session
for the term, and a fenced writer no longer counts as a serving primary. The existing repair of a primary that does not serve does the
rest: a new term tries the same host, then the others, and at last drops the uncommitted record. A size limit from the witness was
rejected, because its free space can fall after the primary has logged the record.

**Tests.** `NodeRecordSizeTest`, `NodeBlockTest.WritesNoBlockWhileAReplicaCannotApplyIt` and `OversizedRecordTest`.

**Cost.** One status request per second from a primary to each replica, on a kept connection. After `kNoSpace`, commits resume only in a new
term, so they need a controller even if space has been freed. `DatabaseStatus` has one more optional field.
