# `EMFILE` during a manifest rewrite failed the journal

**Found by** a model-run reproduction of a failure that this journal had recorded.

**Symptom.** A short lack of descriptors ended all acknowledgements of a small journal until a restart.

**Cause.** A growing manifest takes the space of free segments, and then opens the directory to sync it. Any error there
failed the device.

**Fix.** The rewrite is repeated every 250 ms after `kUnavailable`. Each of its steps is idempotent.

**Tests.** `SpaceTest.GrowsTheManifestOnceDescriptorsAreAvailableAgain`.

**Cost.** None.
