# A segment file that could not be opened stalled its journal

**Found by** an independent model-run test of storage.

**Symptom.** When `open` of three segments failed with `EIO`, commits stopped in a nearly empty journal while every
check passed.

**Cause.** Every error of `open` counted as a passing limit of the process, and the pool chose the same segment again.

**Fix.** Only `EMFILE` and `ENFILE` are retried. Any other such segment leaves the pool until the next start, and a new
file replaces it. After 32 of them the device fails. Failing at the first would also have refused every start.

**Tests.** `ReadErrorTest.ReplacesSegmentsThatCannotBeOpened` and `FailsIfNoSegmentCanBeOpened`.

**Cost.** The directory can exceed its capacity by the unusable files.
