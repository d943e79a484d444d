# A tenant's node records outvoted the log hosts

**Found by** an independent model-run test of access control.

**Symptom.** Three database nodes wrote `kind=witness` into their own records. Another stream then could not replace its
dead log host.

**Cause.** Voters come from node records, and etcd's permissions cover keys but not values.

**Fix.** `access grant` marks a database node's name as drained before it permits the write. Only operators and controllers
can remove that mark, and every release gives a drained host no vote and no stream, so it also holds during an upgrade.
A key that only log hosts can write would have left hosts of earlier releases without a vote. `access grant` also refuses
one name for a log host and a database node.

**Test.** `test_node_records_of_a_tenant_have_no_vote`.

**Cost.** One key per database node. Existing nodes need a repeated `access grant`. `status` still lists such a record, as a
draining host.
