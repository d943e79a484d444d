# A short outage during a new term's copy deposed the primary

**Found by** `test_flapping_link_causes_no_storm_of_failovers`, once, on a machine with a load average of about 110.

**Symptom.** The link failed again just after a new log host had passed its check. After 1.3 s, a replica in another region was promoted.

**Cause.** That copy has a stall timeout of 3 s, so that a short outage keeps the primary ([failover.md](failover.md)). But the host gives
up on a source that it cannot connect to within 1 s, and its error ended the attempt before the timeout.

**Fix.** The controller repeats such a copy until the timeout. Other copies still fail at once, since their next candidate is no worse.

**Test.** `LogCopyTest.RetriesAnUnavailableSourceUntilTheStallTimeout`.

**Cost.** If the link stays down, or the new host fails during that copy, the next attempt starts up to 3 s later.
