# A restored etcd gave two primaries

**Found by** the simulator, and repeated on real processes by an independent model-run test.

**Symptom.** Two log hosts voted. One was down while the stream got term 2, and the other was unreachable after etcd's
restore. A second primary got term 2. `registry recover` then chose one by revision, and 20 acknowledged writes were lost.

**Cause.** Exactly half of the votes suffices, and two halves need not intersect. The recovery compared only terms and revisions.

**Fix.**

- The key `cluster` stores etcd's own cluster ID, which the runbook's restore changes. Every response of etcd has that ID, so
  the check needs no request and no permission. A controller repeats it after its claim, since its watch can lag.
- An update that sees the ID change is not repeated. Three edits that accepted any record that was not newer now require the
  one that they were decided on.
- The recovery refuses a stream if a term had two primaries, or a node has commits outside the newest history.

A later independent model-run test found that `stream set` and the `replica` commands did not read the key, and so edited a
restored record until a log host reported. They now read it; see `test_registry_restore_with_edits.py`.

## A restore that keeps the cluster ID

A copy of etcd's files, or a reused token, keeps the ID. We first wrote that the surviving half then sees exactly what it would see
if the other zone had failed. That was wrong: every restore ends every process of etcd, and the loss of one machine does not.

**Fix.** The key `cluster` lists the start times of etcd's processes. Half of the votes suffice only while a listed process answers,
which the poll checks when it meets a tie. A controller adds new processes while a listed one runs, which covers a rolling restart, or
after hosts with a strict majority have shown no mark above the records. A strict majority meets every half that stored a lost claim.

| Other option | Why not |
|---|---|
| Always a strict majority | Two zones would never fail over |
| Compare etcd's Raft term | It also changes if one machine fails with etcd's leader and a log host |
| A connection that has stayed open | It is lost with that one member, and with each restart of a controller |
| Check periodically, not at the tie | A controller that retries a failover claims before the next sample |

A delayed edit could also take the revision of a lost one. The hash that showed this was kept only in memory, so restarted log hosts
missed it. It is now a field of the stored mark, which replaced the detector's own table.

## The hosts that stored the lost term are drained, wiped or unlisted

The remaining voters were then a majority that had never seen the term. Term 2 was activated again, and the replica that lacked an acknowledged
write committed as its primary. We first wrote that no evidence was left. There are two kinds.

- **The stream's own nodes.** Every later term has sealed the primary or the witnesses of the record, and has one of its database nodes as the primary.
  If the primary answers with its log, and so do all witnesses or all replicas, no term is lost.
- **Every former voter.** Each log host stores who has a vote, but only while a listed process of etcd runs. So a drain or a missing node record in
  restored data does not shorten that list, and a host that was wiped across the restore has none.

**Fix.** After a restart of all of etcd, a stream gets a new term only with one of the two, or with `--trust-disk`. A controller looks for them at once, and stores
the streams that have neither in the key `cluster`. One stream with a dead primary therefore delays no other stream's later failover.

| Other option | Why not |
|---|---|
| Only the stream's own nodes | A primary that dies during an outage of etcd would always need an operator. `test_failure_during_an_etcd_outage_is_repaired_afterwards` requires a failover |
| Every registered host, drained or not | One retired host would have that effect for good, and it finds no unlisted host |
| A host counts if it has a mark of the stream | A wiped host gets one from the restored record |
| One confirmation for all streams | A dead host and one dead primary would stop every later failover |

**Cost.** If etcd restarts as a whole, and both a log host and a stream's primary stay down, that stream needs `promote --trust-disk`. A drain does not end that wait, and
a log host of 0.2.0 counts as down. Each poll of an attempt also reads etcd's metrics, concurrently. Each log host stores one more mark per log host.

**Two gaps in this fix**, found by an independent model-run test of it.

- etcd was restored to before an `add-standby`, whose node had become the lost term's primary, and that term's log hosts were drained. The old primary and all listed replicas then
  confirmed the record. Replicas now replace the witnesses only together with a majority of the remembered voters. So with two zones, a stream whose witness dies during a restart
  of all of etcd needs `--trust-disk`, where a drain sufficed. See `test_postgres_restore_without_standby.py`.
- Controllers behind a load balancer listed only one member, whose loss then passed for a restart, so one machine's failure was not repaired. With fewer URLs than members, they now also
  read the metrics at the advertised client URLs. If those are unreachable, the gap remains, and `status` does not show it. See `test_single_etcd_url.py`.

In the simulator, a controller's first write of the key `cluster` timed out, and landed after a restore to before that key existed. Its `cluster_id` differed from that of the repeated
write, so every log host refused the registry. A controller now repeats its proposal.

Two controllers still propose different IDs. Each write compares the key's revision and value, so without a restore only one lands. With a snapshot
from before the ID was assigned, a former leader's write that is still in flight at the restore can store the other one. That needs a request that is
delayed for the whole time between the assignment and the restore. The log hosts then ignore etcd, commits continue, and `registry recover` refuses
and names both IDs. It succeeds once the key `cluster` is deleted. `ClusterRecordWriterTest` shows both cases in the simulated environment. An ID derived from
the registry's content would be the same for both leaders, but also for a cluster that was set up from a copy, which the ID must tell apart.

**What remains** cannot be fixed while a failure during an outage of etcd is repaired. Let host A and a replica be cut off, and let host B register only then and
store term 2. Now restore etcd to before B, and let only A and the replica return. Their disks and messages, and etcd's, are those of a run in which etcd was
merely down and the primary died. The same holds if B returns with a disk from before term 2. The case `unknown` of
`test_restore_is_noticed_without_the_host_of_the_lost_term` is expected to fail.

A mark that a failed first device left only on a second one is such an old disk to release 0.2.0, which reads only the first. By reading, that needs a restore
before the downgraded host has followed the record once, so nothing was changed for it.

A snapshot without process IDs, from before the upgrade or from the second
after a recovery, permits a tie as before; one from before the upgrade also lacks the `cluster_id`, which every log host that has one reports. If further edits raise a
restored record past the lost revision before any host reads it, the lost edits of replicas and settings stay undone, as the snapshot says.
No term or commit is affected, because `claimed_term` is compared first. Polling before every edit would close that, but `stream set` and
the removal of a replica would then stop with the votes.

**Tests.** `test_registry_restore_with_tied_votes.py`, `test_registry_restore_with_edits.py`, `TiedVotesTest` and `LostVoteTest`. The case with the same
ID now expects the report of the restart while the partition lasts, and that of the rollback after it. The test of the recovery
drains the second host and passes `--trust-disk` to get its two primaries. Half of the simulator's rollbacks change the ID, and those run with any votes, drains and cancellations.
The others now also run where exactly half of the votes hold the lost claim.

**Cost.** One new key. After a restore with a new token nothing is reconfigured until `registry recover`, even if the snapshot was current.
After a restart of all of etcd, a cluster with half of its votes down is not reconfigured until a host returns or is drained. Each
controller reads every member's metrics once per second, and a poll that ends in a tie takes one more request.

**An advertised URL of another cluster.** An independent model-run test of the fix for a single URL found that any etcd at a member's advertised URL
was listed, so its process hid a restore, and a second primary began. Such a URL now counts only if its metrics name a member of this cluster
(`test_other_cluster_at_an_advertised_url_is_not_listed`). A member without a connected peer names none, so it counts only at a configured URL.
