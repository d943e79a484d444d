# A stream showed as protected while its witness's device could read nothing

**Found by** an independent model-run test of the core.

**Symptom.** Every `preadv` of a log host failed or hung, and its writes succeeded. `status` showed the stream as protected. After the
primary's loss there was no failover, because the candidate needed the last record from that device.

**Cause.** A host with current replicas never read its device: it forwards from memory, and the scrub had no closed segment with live
bytes. Both a failed device and a [hung read](bug-hung-reads-are-not-detected.md) were detected only after a read.

**Fix.** Once per `stall_timeout` (5 s by default), a log host's journal runs the check that already followed a failed read: it reads the first block of a manifest copy,
and of the other if that fails. Once neither has been readable, or the read has hung, for three times that timeout, the report of a hung read moves the streams.
The next check begins with the other copy after a failure, because a bad sector can take seconds to fail. Database nodes do not run the check, since it would end a primary that serves from memory.

**Tried.** The first version failed the device. An independent model-run test of it gave every host 6 s of read errors, and commits stopped until they were restarted.
The second reported at once. Another such test showed that the move's reads of a backlog then failed each device in turn.

**Rejected.** Serving a sealed stream from memory helps only while the tail covers the candidate's gap, and leaves `status` wrong.

**Cost.** One read of 4 KiB per device every 5 s. If the checked sector hangs, the streams move. Read errors on every host that outlast the report's delay can still fail each
device in turn, as a replica's catch-up would fail one; that was not run.

**Limits.** The stream shows as protected for about 20 s by default after reads begin to fail or hang. The check
does not find a bad sector in the log.

**Tests.** `test_stream_with_current_replicas_leaves_an_unreadable_device` in `tests/integration/test_hung_reads.py`, and
`ReportsWithoutAReaderWhileTheDeviceReadsNothing` and `ReadCheckToleratesAnUnreadableSectorInEitherManifest` in `src/journal/read_error_test.cc`.
