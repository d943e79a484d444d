# `status --check` succeeded after etcd had lost every stream

**Found by** an independent model-run test of the operator's tools.

**Symptom.** etcd restarted empty. `status --check` printed that etcd had lost writes, and exited with 0.

**Cause.** It counted only the problems of listed streams.

**Fix.** A reported rollback fails the check.

**Test.** `test_registry_recovery_from_databases.py::test_status_check_fails_after_etcd_has_lost_every_stream`.

**Cost.** None.
