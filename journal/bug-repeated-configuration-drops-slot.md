# A repeated configuration dropped the witness's slot

**Found by** an independent model-run review of the [slots without a position](bug-commit-acknowledged-across-removed-wal.md).

**Symptom.** By reading: until a new primary's witness has reported, each repeated configuration ended its WAL sender, which
looks like a failed link.

**Cause.** The state query gave position 0 both to an invalidated slot and to one that awaits its first report, and the plan
replaced both.

**Fix.** The query tells them apart. A valid slot is replaced only to take over the position of one that is being dropped.

**Test.** `SlotPlanTest.KeepsASlotThatAwaitsItsFirstReport`.

**Cost.** None.
