# A log host's disk destroyed a stream of another cluster

**Found by** independent model-run tests of the core and of the operator's tools.

**Symptom.** Two clusters had a stream of one name. A log host that started once with the other cluster's `--etcd` deleted its log.
A drained host that joined the other cluster with its old disk reported a rollback, and `registry recover` replaced the healthy record.

**Cause.** Neither etcd nor a disk named its cluster.

**Fix.** The leader stores a random `cluster_id` in etcd, and each log host copies it into its data directories. A host follows no
record of a registry with another ID or without one, and exits if it finds another ID at its start. It checks before it takes its
shutdown record, so that it keeps its incarnation. An ID is assigned only once a stream exists and no log host has one, because an
emptied etcd must get the old ID back from `registry recover`. Comparing `system_id` would not do: a staging cluster is often a copy.

A later independent model-run test found that the ID could be assigned twice. If etcd was emptied during an upgrade while the only upgraded
host was down, the old hosts answered that they had no ID, and the upgraded one then exited. The leader now waits until every host can store one.
`test_cluster_id_assignment.py` therefore no longer waits for an ID in the middle of the upgrade, and checks that it follows the last host.

**Limit.** An etcd without any stream has no ID, and cannot be told from one that lost its data.

**Tests.** `test_foreign_cluster.py` and `test_foreign_log_host.py`.

**Cost.** One file per data directory, and one optional field in `HostStatus`. A log host's watch covers all of `/walwitness/`.
