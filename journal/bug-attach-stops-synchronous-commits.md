# An attach whose standby could not reach the witness stopped every commit

**Found by** an independent model-run test of the operator's commands.

**Symptom.** With a synchronous standby and a wrong `--standby-user`, commits waited for the whole `--timeout`, and for good after
an interruption.

**Cause.** `attach` lets the witness stand in for the standby that it repoints. But a new stream has no `active` slot until a
standby connects, and until then the witness acknowledged nothing.

**Fix.** The stream is created without `require_replica`, and gets it once every standby streams from the witness, before the
witness becomes the only synchronous name. Trying the standby's login first would have missed an interruption, and any later cause.

**Test.** `test_commits_continue_while_a_synchronous_standby_cannot_reach_the_witness`.

**Cost.** A repeated `attach` turns `require_replica` on again, because it cannot tell an interrupted run from a later
`stream set`. Until a standby has moved, a commit can have its second copy on the witness alone.
