# A node's key could overwrite every record, and can stop every failover

**Found by** an independent model-run test of access control.

**Symptom.** On Debian 12's etcd 3.4.23, a database node of one stream read and overwrote another stream's record through a nested transaction. It
also raised the `NOSPACE` alarm, after which no primary was replaced.

**Cause.** That release checks no permission inside a nested transaction or for an alarm, and every node must connect to etcd.

**Fix.** etcd limits a nested transaction to `--max-txn-ops` minus the size of the outer one. With the value 1 it can hold nothing, and any larger value
leaves space for one operation. The packaged configuration, `walwitness-setup host` and labs with TLS now set 1. Patroni's transactions have one
comparison and one operation. Ours had more, in four places:

| Use | Now |
|---|---|
| A stream record's revision and its value | Only the value. No record returns to an earlier value, except that a heartbeat rewrites it unchanged |
| The absence of a host's drain key | [Read after the write](bug-drain-and-move-report-false-success.md), beside the poll that follows it |
| Up to 64 waiting writes in one transaction | Removed. Up to 64 single writes are in flight, where 48 were |
| The drain keys of `access grant` | One write each |

| Other option | Why not |
|---|---|
| Nodes reach the registry only through log hosts | Log hosts would keep the right, and so would Patroni on each database machine |
| A proxy that filters requests | One more process on the path of every failover, which must parse JSON exactly as etcd does |
| Large transactions wherever etcd accepts them | Two write paths, of which the packaged one would be the less tested |

**Still open: the alarm.** No setting of 3.4.23 restricts that call, and the gRPC port that serves it is the one that nodes need. Controllers could disarm
a `NOSPACE` alarm while the database is below its quota. But the same request raises `CORRUPT`, which no controller may disarm because it cannot tell a
false one from a true one, and the same key can fill the quota on any release. So that was not built. `status` asks each member for its alarms without a
login, which releases with the check refuse, and reports a member that answers.

**Tests.** `test_tenant_cannot_use_a_nested_transaction` and `test_status_reports_an_etcd_that_ignores_permissions`. The unit tests' etcd has the limit too.
`test_tenant_cannot_stop_a_promotion_with_an_alarm` is expected to fail.

**Cost.** The failover of more than 64 streams at once needs more round trips to etcd. Controllers and commands of 0.2.0 cannot change a stream on such an etcd, so the
setting is the last step of an upgrade and the first of a downgrade. Other applications cannot send it larger transactions either.
