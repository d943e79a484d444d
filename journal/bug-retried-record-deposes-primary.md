# A client that retried a record without space deposed the primary

**Found by** an independent model-run test of the core, as a lead.

**Symptom.** With log hosts of 16 MiB, a client retried a `SET` of 20 MiB. Each attempt cost a new term that
[dropped the record](bug-record-that-cannot-be-stored.md). The fourth caused a failover, and the controller's backoff then
left all clients without a primary for over 10 s at a time.

**Cause.** The primary accepted the same record again, and the controller takes three such terms in a row for a failed primary.

**Fix.** After a new term has dropped a record for which a witness had no space, the primary refuses records of over half its size
for a minute, with an error that names the cause. Records of up to 64 KiB are exempt. Exempting these terms from the controller's
count would have kept the interruption for every retry.

**Test.** `OversizedRecordTest.RetryIsRefusedForAMinuteWithoutANewTerm`.

**Cost.** Large records can be refused for up to a minute after space has returned. A client that keeps retrying still causes one new
term per minute, which took 1.4 s.
