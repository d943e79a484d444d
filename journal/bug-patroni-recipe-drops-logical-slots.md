# The recipe made Patroni drop logical slots

**Found by** an independent model-run test of Patroni.

**Symptom.** After the documented settings, which `attach` also printed, Patroni dropped a permanent logical slot at
once, and a formerly ignored one at the next restart.

**Cause.** `use_slots = false` makes permanent logical slots unknown to Patroni, and the recipe replaced the list of
ignored slots.

**Fix.** The list now ignores every slot, so it covers any list that it replaces, and each printed command that could
expose a slot sets it too. `attach` refuses a cluster with a permanent logical slot and names it, because Patroni would no
longer copy it to the standbys. Keeping `use_slots` was rejected: Patroni's copies rely on a physical slot of the standby
on the primary.

**Tests.** `test_fixes_of_attach_keep_logical_slots` and `PatroniKeysTest.NamesEachPermanentLogicalSlot`.

**Cost.** Patroni drops no abandoned logical slot any more.
