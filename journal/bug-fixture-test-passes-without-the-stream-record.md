# The fixture test passed without the saved stream record

**Found by** an independent model-run review of changed tests.

**Symptom.** `test_replica_takes_over_from_saved_files` passed for 0.3.0 with `/walwitness/streams/stream-0` deleted from the restored registry.

**Cause.** That registry names the etcd cluster that wrote it, so the test ran `registry recover`, which rebuilds a stream's record from the nodes.

**Fix.** The test writes the lab's `store_id` and `process_ids` into the saved cluster record, and recovers nothing. It also increments the stream's
revision: it replaces the nodes' addresses, and a log host of 0.3.0 takes other contents under one revision for a rollback.

**Test.** The same. It now fails if that record is deleted.

**Cost.** None in the product. The test does not show that a later version computes the same hash of a configuration.
