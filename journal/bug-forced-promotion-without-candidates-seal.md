# A forced promotion started its term at position 0

**Found by** the simulator: PostgreSQL seed 18807 on 3c4b573, and 102583 on bfd5da7.

**Symptom.** The primary and its witnesses were lost. `promote --allow-data-loss` reported `commits after lsn=0/0 are lost`, and
activated a term that never served. Every later attempt failed.

**Cause.** The candidate answered its probe, and its seal then timed out. The end of the log is the longest sealed one, so it ignored
the candidate's log, and was 0 if no other node had been sealed.

**Fix.** With `--allow-data-loss`, an attempt fails unless its candidate is sealed.

**Test.** `ForcedPromotionKeepsTheLogOfACandidateWhoseSealTimesOut`.

**Cost.** That attempt is repeated, or takes another candidate.
