# Three procedures in the manual were incomplete

An independent model-run test of the operator's tools found them.

**Patroni.** A snapshot from before a switchover also restores the former leader key. Patroni demoted the primary, the hook refused the
former leader because of the rollback, and commits stopped until `registry recover`. None was lost. The manual said that commits stop when
Patroni loses etcd, but the runbook said that they continue. The demotion is Patroni's own decision, which it also takes when an outage
of etcd exceeds `retry_timeout`, so only the manual changed.

**Downgrade.** Release 0.2.0 refuses `application:` certificates, which the upgrade introduces. The changelog now says to replace them first.

**A standby's base backup** contains `standby.signal`, so the manual's recovery kept streaming from the witness and never ended. It now says to
delete that file.

**Cost.** None. There is no test, because no behavior changed.
