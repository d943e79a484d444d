# Patroni's member for the witness kept the address of a former one

**Found by** an independent model-run test of Patroni.

**Symptom.** After a failover of two nodes, the rewound former primary was sent to the former witness, and never opened.

**Cause.** Only the configuration of a standby wrote the member, and that needs an SQL session on it.

**Fix.** The leading controller also updates the member twice a second. It never creates it, because `attach` must first
wait for the standbys, and a detachment deletes it.

**Test.** `test_member_follows_the_witness_while_no_standby_is_open`.

**Cost.** Four etcd reads a second for each stream under Patroni.
