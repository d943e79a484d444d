# A stream could not leave a failed device for another of its host

**Found by** an independent model-run test of storage.

**Symptom.** With one of two devices failed and no other host, its stream stayed `reconfiguring` for good.

**Cause.** `StreamDirectory` kept the first location of a stream until the process ended.

**Fix.** A `Synchronize` for a stream on a failed device creates an empty copy on a working device, with the old copy's
promises. A `Seal` does not, so the old copy serves reads until the host is chosen again.

**Two gaps in this fix**, found by an independent model-run test of it.

- A stalled device kept its streams, because it may recover with the only copy. Commits then stopped for as long as it hung.
  The stream now leaves once the host has seen the stall for 20 s. Leaving at once would be worse: placement prefers the
  current host, so every short stall would close a copy that lagging replicas and the archive may need.
- The marks were only in the first data directory. If that device failed, the host could not vote, so none of its streams
  could be reconfigured. Each directory now has a copy, a mark is durable once any has it, and a start takes the highest.

**Tests.** `DataDirectoryTest.StreamLeavesAFailedDeviceForAnotherOfItsHost` and `StreamLeavesADeviceThatStaysStalled`, and
`MarkStoreTest.SavesMarksWhileAnyDirectoryWorks`.

**Cost.** A mark is written to every device, and a host's disk test shows its fastest one. The copy on a device that recovers
keeps its space until the host restarts. A stream that returns to a host still goes to its former device if that one works.

A refused promotion also said that a witness with a failed device had "lost its log", and advised `--allow-data-loss`. It now says that
a restart of that host may suffice: `SealRulesTest.RefusalNamesTheFailedDeviceOfAWitness`.
