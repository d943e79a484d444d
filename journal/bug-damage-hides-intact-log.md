# One damaged byte hid up to 256 KiB of intact log

**Found by** an independent model-run test of storage.

**Symptom.** After one flipped byte on the witness and the loss of the primary, no promotion succeeded although every
commit had an intact copy, and `--allow-data-loss` kept 100 of 200 commits. In a second case it kept 0 of the 150
commits before the damage.

**Cause.** `StreamLog::read` marked the whole requested range as damaged. A source also answers a 256 KiB part whole or
not at all, and `LogFetcher` split a part only if two sources lacked it.

**Fix.** Only the range that the journal reports is marked. The fetcher splits a part if any source may hold its start,
and does not ask the silent sources again meanwhile, so the split adds no timeouts.

**Tests.** `DamagedLogTest.FlippedBitHidesOnlyItsPayload` and
`LogFetcherTest.CopiesEveryByteOfTheOnlySourceThatAnswers`.

**Cost.** A copy that is going to fail takes three more round trips. If the damage lies above the `commit_lsn` that the
witness knows, see [the seal of a damaged log](bug-seal-drops-commits-before-damage.md).
