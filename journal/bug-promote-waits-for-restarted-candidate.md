# `promote` never ended if its candidate restarted during a demotion

**Found by** the simulator, with PostgreSQL.

**Symptom.** The command printed `is the primary of term 4, but does not serve yet`, and then waited without a limit.

**Cause.** It extends its deadline while the new primary receives the demoted node's last log. A candidate that has restarted is still
in that handover, but can never serve the term.

**Fix.** Only the configured incarnation extends the deadline.

**Test.** `PromoteEndsIfItsCandidateRestartsDuringADemotion`.

**Cost.** None.
