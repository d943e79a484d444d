# A lost race was reported as a possible restore of etcd

**Found by** an independent model-run test, once.

**Symptom.** `promote` printed "if etcd was restored, run 'walwitness registry recover'" while another process claimed a term.

**Cause.** An attempt reads the record first and asks the nodes later. A claim in between puts them ahead of that record, as a rollback does. `status` had the same order.

**Fix.** After such a conflict both read the record again, as log hosts do. If it has advanced, the attempt reports that another change came first, and `status` shows the new record.

**Test.** `RollbackTest.LostRaceIsNotReportedAsARestore`.

**Cost.** One read of etcd after a conflict.
