# Replacements of a witness delayed the next failover

**Found by** an independent model-run review of the documents and measurements.

**Symptom.** After several replacements of its witness, a stream whose primary fell silent waited up to 30 s, although it showed as protected.

**Cause.** All verdicts that rest on a timeout shared one backoff.

**Fix.** The replacement of a silent primary has a backoff of its own, which only such replacements raise.

**Test.** `ControllerTest.ReplacementsOfTheWitnessDoNotDelayAFailover`.

**Cost.** A flapping primary can cause a few more terms. Repeated faults of one kind still back off to 30 s: without that, a flapping link fences the stream at every flap.
