# A 0.1.0 log host reports a rollback again after `registry recover`

**Found by** an independent model-run test of the operator's tools. **Open.**

**Symptom.** etcd was restored while the controllers were upgraded and the log hosts still ran 0.1.0. `registry recover` succeeded, but
`status` reported the rollback again within a second, also after a repetition. No stream failed over, although `is_protected` was true.
It does not occur with log hosts of 0.2.0 or later.

**Cause.** A 0.1.0 host keeps its finding until the key `position` has a new `recovery_id`. Today's command deletes that key, so each such host
writes its `rollback_reason` again, and controllers block every reconfiguration.

**Repair.** Restart each 0.1.0 log host with the current version, and repeat `registry recover`. The stream then failed over (run once).

**Not tried.** The command could name those hosts, or refuse until they are upgraded.

**Test.** `tests/integration/test_registry_recovery_during_upgrade.py` is expected to fail.
