# A stream could not leave a failed device for another of its host

**Found by** an independent model-run test of storage.

**Symptom.** With one of two devices failed and no other host, its stream stayed `reconfiguring` for good.

**Cause.** `StreamDirectory` kept the first location of a stream until the process ended.

**Fix.** A `Synchronize` for a stream on a failed device creates an empty copy on a working device, with the old copy's
promises. A `Seal` does not, so the old copy serves reads until the host is chosen again. A stalled device keeps its
streams, because it may recover with the only copy.

**Tests.** `DataDirectoryTest.StreamLeavesAFailedDeviceForAnotherOfItsHost`.

**Cost.** None. A stream that returns to a host still goes to its former device if that one works.
