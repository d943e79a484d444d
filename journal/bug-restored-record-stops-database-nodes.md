# A restored record of another database stopped `walkv` nodes

**Found by** an independent model-run test of the core.

**Symptom.** etcd was restored from a snapshot that predated a stream's re-creation. Each restarted node of that stream exited, and advised emptying its
directory, which held the only copies of the database. `registry recover` waited for those nodes. Another cluster's snapshot made running nodes exit too.

**Cause.** A node took every record with another `system_id` for its stream's successor, unless it had a configuration in memory and a higher term.

**Fix.** A record whose `claimed_term` is below the directory's promise is ignored, also after a restart. A running node also ignores one that cannot have been
created after its own term. The remaining exit, at a start or after a real re-creation, names a wrong etcd as a possible cause. A `cluster_id` on database
nodes was not needed for this, and their certificates cannot read that key.

**Test.** `NodeRecoveryTest.OutlivesARestoredRecordOfAnotherDatabase`.

**Cost.** A node on a foreign directory with a higher term logs a warning and stays unusable, instead of exiting.
