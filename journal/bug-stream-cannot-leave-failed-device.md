# A stream could not leave a failed device for another of its host

**Found by** an independent model-run test of storage.

**Symptom.** With one of two devices failed and no other host, its stream stayed `reconfiguring` for good.

**Cause.** `StreamDirectory` kept the first location of a stream until the process ended.

**Fix.** A `Synchronize` for a stream on a failed device creates an empty copy on a working device, with the old copy's
promises. A `Seal` does not, so the old copy serves reads until the host is chosen again.

**Two gaps in this fix**, found by an independent model-run test of it.

- A stalled device keeps its streams, because it may recover with the only copy. Without another host, commits stop for as long
  as it hangs. **This is still open.** Letting the stream leave after 20 s of stall worked, but was undone: an independent
  model-run test lost the primary during the copy, and the closed copy, by then the only complete one, stayed unusable after the
  device had recovered. A fix must keep that copy open until the new one is complete.
  That was designed, and not built. The old copy must answer status requests and seals until the new term is active, and then
  supply older log as a previous witness does. But requests, sources and `previous_witnesses` name a host, not a copy, and a restart
  in between picks one copy by rank. Each of those would need a rule whose failure loses commits, for a wait that ends once any other
  log host runs in any zone.
- The marks were only in the first data directory. If that device failed, the host could not vote, so none of its streams
  could be reconfigured. A failed save now continues in the next directory, and a start takes the highest mark of all. Writing
  every directory at once was undone, because a write to an idle, hung device then blocked the host's shutdown.

**Tests.** `DataDirectoryTest.StreamLeavesAFailedDeviceForAnotherOfItsHost` and `MarkStoreTest.SavesMarksWhileAnyDirectoryWorks`.
`tests/integration/test_hung_device.py` is expected to fail.

**Cost.** The copy on a failed device keeps its space until the host restarts. A stream that returns to a host still goes to its former device if that one works.

A refused promotion also said that a witness with a failed device had "lost its log", and advised `--allow-data-loss`. It now says that
a restart of that host may suffice: `SealRulesTest.RefusalNamesTheFailedDeviceOfAWitness`.
