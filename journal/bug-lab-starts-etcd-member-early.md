# The lab reported a replaced etcd member as started before it served

**Found by** a run of `.ci/run` on a loaded machine, in which `test_etcd_maintenance_is_no_rollback[tls]` failed: its `etcdctl put` timed
out after 5 s, under a second before the wiped member began to serve.

**Cause.** `walwitness-lab start` waited only until the port accepted connections, which etcd does before it has received a snapshot.

**Fix.** For a member that joins without data, the lab waits until it answers a read. Its peers are known to run in that case. The test is unchanged.
The failure was not reproduced on demand, so the evidence for the cause is the timing of that run.

**Cost.** None in the product.
