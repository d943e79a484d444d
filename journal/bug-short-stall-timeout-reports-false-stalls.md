# A stall timeout below 1 s reported a healthy disk as stalled

**Found by** an independent model-run test of storage.

**Symptom.** With `--stall-timeout 900ms`, a host that completed hundreds of commits per second was reported as stalled
for seconds at a time.

**Cause.** `Context::detect_stall` runs once per second, and counted a whole second for a write that it saw for the
first time.

**Fix.** A write counts only from the first tick that sees it, so the counted time is a lower bound.

**Tests.** `LogStoreTest.ReportsAStallBelowOneSecondOnlyIfAWriteHangs`.

**Cost.** A timeout is rounded up to whole seconds. Timeouts of whole seconds behave as before.
