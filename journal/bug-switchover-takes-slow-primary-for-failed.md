# A switchover took a slow primary for a failed one

Found when an integration test of the demotion ran while its processes were stopped at random for up to 350 ms.

**How it showed.** `promote --to` of a healthy two-node stream stopped the former primary with SIGQUIT and did not demote it, so that node could not take over
before a rewind. The command also skipped its copy before the claim and its checks of the candidate and of the archive. No commit was lost.

**Cause.** An attempt waits for every answer only once it knows that the stream serves, which needs the answers of the primary and of a witness. Until then, it
chose its members 100 ms after the other answers allowed a choice, as a failover does.

**Fix.** `promote --to` waits for the primary's answer while a witness has its connection, up to the probe's timeout of 1 s.

An independent model-run test of that fix delayed the witness instead. The command omitted its check of the archive, and left a gap there. Once the primary has
answered, `promote` now also waits for the witness (`SwitchoverWaitsForAWitnessThatAnswersLast`).

That left two cases: `promote` without `--to` waited only 100 ms for the primary, and any member that answered after the probe's 1 s, or refused the
command's login, counted as failed. Each fix had added a wait for one member, although a missing answer is no evidence at all.

**Second fix.** `SwitchoverRules` replaces both waits. An attempt of `promote` repeats its probes until the stream is known to serve, or until one member's
answer shows that the other has failed, as in `FailureDetector`. The leader's record publishes its failure timeout for that. The archive's check now
refuses if only a mirror has answered, and not the owner.

A witness gets 3 s and not the controller's 1.25 s. The primary runs, so a controller replaces that witness within the wait, and the switchover then has
all its checks. A promotion for Patroni is exempt: Patroni has stopped the leader, and 1 s more would only pause commits.

**Rejected.** Refusing every promotion beside a dead witness: without a spare host that the primary reaches, nothing could repair the stream without an override.
Refusing it only with an archive failed two existing tests, in which the host returns and supplies the backlog.

**Cost.** A manual failover that starts at the moment of the failure takes up to 1 s longer. `PromotionKeepsCommitsThatOnlyTheWitnessHolds` required 800 ms from
the loss of power, which no rule with this evidence can meet. It now allows 800 ms from the end of the failure timeout.

**Tests.** `OperationsTest.Switchover*`, `PromotionWithoutANodeWaitsForAPrimaryWithinTheFailureTimeout`, `ArchiveHandoverTest.Refuses*` and
`test_switchover_is_checked_although_a_member_answers_late`.
