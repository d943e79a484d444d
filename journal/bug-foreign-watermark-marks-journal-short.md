# Another journal's watermark marked an intact journal as short

**Found by** an independent model-run test of storage.

**Symptom.** A log host started once on its unmounted volume, and then on its intact journal. It reported lost log, and
`--trust-disk` was refused.

**Cause.** Recovery compared batch sequences with any watermark, and the empty journal had started above the old one.

**Fix.** The upper 20 bits of an incarnation stay the same for a journal's life, and a watermark with other bits is not
compared. Ignoring every watermark of another incarnation would be simpler, but would no longer detect an old copy of the
disk from before a reboot.

**Tests.** `RecoveryTest.IsNotShortBecauseOfAnotherJournalsWatermark`; `IsShortOnACopyFromAnEarlierIncarnation` covers
the detection that remains.

**Cost.** No format changes. Incarnations of one journal differ in 43 random bits instead of 63. A copy from before the
last change of incarnation under an earlier release counts as foreign: it needs `--trust-disk`, but is not known to be short.
