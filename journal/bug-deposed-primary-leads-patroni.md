# A deposed primary regained Patroni's leader key

**Found by** an independent model-run test of Patroni.

**Symptom.** The leader's PostgreSQL froze past `ttl` and woke. Patroni 3.0.2 overwrote the leader key and demoted the
real primary, and nothing committed. With `walwitness.confirm_reads = off`, it also rewound the real primary, and 20 of
21 acknowledged rows were then on no database node. A deposed primary whose Patroni started while the key was free
stopped commits too.

**Cause.** Patroni runs no hook on a node that already is a primary, and no controller stopped such a node. Only the
module's read-only report failed Patroni's check before a rewind, and `confirm_reads = off` disabled that.

**Fix.**

- The report no longer depends on `confirm_reads`. With `off`, the server omits `default_transaction_read_only` at
  first, and asks the witness only if the client then runs `SHOW transaction_read_only`. A probe at each connection was
  rejected, because it would delay monitoring sessions by 1 s while the witness is down.
- The configuration stops a deposed primary under Patroni too. Patroni restarts it as a standby, which the hook refuses.
  The hook gives up on an unusable node after 3 s, since it used to hold the leader key for its whole `--retry-timeout`.
- The leading controller reads Patroni's keys twice a second. If a primary other than the stream's holds the leader key,
  it sends that node the configuration, and writes Patroni's failover key, which needs no connection to the node.

Deleting the leader key was rejected, because a running primary wins every election.

**Tests.** The four tests of a deposed primary or leader in `test_postgres_patroni_faults.py`, and
`test_clients_skip_a_primary_until_it_confirms_its_term`, which expected the exemption.

**Cost.** Nothing can prevent Patroni 3.0.2's write, so the real primary still restarts. Controllers need more etcd
permissions, which `attach` grants. A client with `confirm_reads = off` and `target_session_attrs=read-write` needs one
more round trip, and skips a primary whose witness is down.
