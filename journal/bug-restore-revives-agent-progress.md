# A restore of etcd brought back a finished repair

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `registry recover`, `status` showed the snapshot's `agent_progress` for a healthy node.

**Cause.** The agent wrote its progress only when its own text changed.

**Fix.** It also compares the stored text every 10 s.

**Test.** `test_agent_replaces_the_progress_that_a_restore_of_etcd_brings_back`.

**Cost.** One read of etcd per agent every 10 s.
