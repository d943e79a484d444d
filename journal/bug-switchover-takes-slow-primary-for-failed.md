# A switchover took a slow primary for a failed one

Found when an integration test of the demotion ran while its processes were stopped at random for up to 350 ms.

**How it showed.** `promote --to` of a healthy two-node stream stopped the former primary with SIGQUIT and did not demote it, so that node could not take over
before a rewind. The command also skipped its copy before the claim and its checks of the candidate and of the archive. No commit was lost.

**Cause.** An attempt waits for every answer only once it knows that the stream serves, which needs the answers of the primary and of a witness. Until then, it
chose its members 100 ms after the other answers allowed a choice, as a failover does.

**Fix.** `promote --to` waits for the primary's answer while a witness has its connection, up to the probe's timeout of 1 s.

An independent model-run test of that fix delayed the witness instead. The command omitted its check of the archive, and left a gap there. Once the primary has
answered, `promote` now also waits for the witness (`SwitchoverWaitsForAWitnessThatAnswersLast`).

**Open.** `promote` without `--to` still waits only 100 ms. It is the manual failover, and a witness cannot tell at once that a primary has lost its power.
With the same wait there, `PromotionKeepsCommitsThatOnlyTheWitnessHolds` failed. A witness that answers after the probe's 1 s
also counts as failed, and the archive's check is omitted. No fix was tried for that: a promotion must work beside a dead witness.
`test_switchover_is_checked_although_a_member_answers_late` is expected to fail for both.

**Cost.** `promote --to` takes up to 0.9 s longer if the primary is silent and a witness still has its connection, and so does any `promote` if only the witness is silent.

**Test.** `OperationsTest.SwitchoverWaitsForAPrimaryThatAnswersLast`.
