# `status` missed an etcd that ignores permissions

An independent model-run test of the operator's tools ran `status` against etcd 3.4.23. It reported unchecked alarms in none of 30 runs, and
unchecked nested transactions in 11 of 20.

**Causes.** etcd answers the alarm request with `{}`, which the probe discarded for its missing header. The test derived its expectation from
the same header. `status` also exited without waiting for the probe, and the test retried until one run reported it.

**Fix.** The probe judges the HTTP status, and `status` waits for it up to `--timeout`. `test_status_reports_an_etcd_that_ignores_permissions`
requires the report in each of ten runs.

The same test found that `walwitness-setup host` kept `ETCD_MAX_TXN_OPS=128` after the documented downgrade, because it adds only missing settings.
Replacing the value was undone: a renewal of certificates then reset a deliberate limit. The upgrade steps now say to remove it, and `status` reports it.

**Cost.** With certificates, `status` takes `--timeout`, 1 s by default, while an etcd member is silent. On etcd 3.4.23, every run prints a line on standard error.
