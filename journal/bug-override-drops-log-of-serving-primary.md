# An override dropped the log of a serving primary

**Found by** a failure of `test_promotion_keeps_each_commit_that_has_an_intact_copy` on a loaded machine.

**Symptom.** A primary repaired its damaged log and served again. `promote --allow-data-loss`, which was meant for the outage, then promoted a replica that
had not yet repaired its own damage, and dropped 95% of the log.

**Cause.** The replica's status showed the whole log, and only its seal showed the damage. The primary had damage of its own, so no sealed range
covered the missing bytes, and the override ended the log below them. Nothing asked whether the active members could simply continue.

**Fix.** An attempt fails if it would end the log below the `commit_lsn` of a sealed primary that, like a counted witness, has kept its incarnation and its log.
The next candidate is tried, and otherwise those members serve in a new term. That also covers a copy from them that fails.

**Cost.** The refusal comes after the seal, so it pauses commits briefly. To abandon a running primary's commits, an operator must stop it.

**Tests.** `test_override_drops_no_commit_of_a_serving_primary` and `EscalationTest.AllowedDataLossDropsNoCommitWithWhichTheMembersCanContinue`.
