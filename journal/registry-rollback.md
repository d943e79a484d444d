# Detecting a rollback of etcd

## Problem

After a restore of etcd, controllers act on old records. `test_registry_rollback.py` saves etcd in term 1,
fails over, commits, kills every server, restores etcd, and starts only the members of term 1 and the
controllers. Without a defense the old primary served again, without 79 to 124 acknowledged transactions.
One member suffices for a seal, so the stream's own nodes cannot close this.

## First design: evidence inside etcd (commit 51d82b1)

It compared the cluster ID, the Raft index against the revision, and the highest revision that a running
process had seen, and it sent each write with a token from before its check. It had four faults:

- etcd 3.4.42, 3.5.28 and 3.6.9 give `Status` only to root. On 3.5.30 with TLS the test lost 139 rows.
- A copy of etcd's files restores the Raft log too, so new processes saw nothing.
- Logins and lease grants close the gap between index and revision, so the evidence expired.
- The token protected a suspended writer only with TLS and simple tokens.

## Options

| Option | Outcome |
|---|---|
| Read the Raft index from `/metrics` | Not built. It repairs only the first fault |
| Log hosts store etcd's revision | Not built. Leases and registrations raise a restored revision past the stored one |
| One counter key, raised with each claim | Not built. It adds an etcd write to each claim, on one contended key, and may rise only after its previous value has a quorum |
| A mark per stream, taken from its record | Kept. No further etcd write, and 0.1.0 controllers keep it monotonic without knowing it |
| A witness serves a term only after a quorum has stored its activation | Not built. It is the simplest proof, but adds a round trip between regions to the pause of each move and switchover |
| Seal one member of each superseded claim | Kept instead. It costs nothing unless an attempt was interrupted |

## Details that matter

- **Check before the claim, store after it.** With only the store, a failed claim would raise
  `claimed_term` to the lost value, and the next one past it. With only the check, nothing would put a claim
  on a quorum. The check runs beside the probe. The store precedes the seal, so it lengthens a failover by
  one round trip and a planned pause by nothing.
- **A copy from between a claim and its activation** has the claim's mark. Such a registry equals one whose
  controller crashed, so no check of the registry can tell them apart. Only the claim's members know. The
  same seal stops an activation that was suspended across the restore. The claims stay in the record until
  an activation, because the attempt that should seal them can crash too.
- **Votes by zone.** With one vote per host, a zone with 8 of 12 hosts would be needed for every claim.
- **Half suffices.** Two hosts or two zones leave no choice. With three zones of two hosts, a strict majority
  would stop failovers when a host fails during a zone's outage. The price is that two complementary halves
  do not intersect. A voter list that follows failures, changed like a stream record, would remove that
  for three zones, and was not built. A fault that aims at this lost commits in 2 of 2,000 simulated runs, both
  with two hosts, so the simulator rolls back only claims that a majority has stored.
- **Hosts also follow the registry.** That covers edits and 0.1.0 controllers, and reports a rollback
  before any stream needs a claim.
- **Shutdown records** can come back with no stream record changed. Using one is marked like a claim.
- **A recovery must exceed every mark**, or the hosts would report the rollback forever. The first draft
  wrote a tombstone for each stream that only a mark named, which would have deleted a stream whose log
  host had not registered again. That now needs `--ignore STREAM`.
- **The key that blocks during a recovery is never deleted.** In the simulator, a write of it that had timed
  out landed after the recovery's end and blocked every failover. Only a key that stays can be compared.
- **A restarted replica** may not list the log hosts, so its own log host polls them for it.

**One case needs a manual repair.** If etcd is lost within the milliseconds in which a database node has
adopted a term and its log host has not, and that node then restarts, nobody has the term's configuration.
Nothing was committed in it, but the recovery cannot tell that from a log host that has not registered, and asks
for the node to be emptied. One of 3,000 simulated runs hit it, so the simulator rolls back only once the newest term's witness has served.

**Tokens from before a restore cause timeouts.** An etcd token names the Raft index of its login, and etcd
waits for that index before it refuses the token. Controllers that had kept running through a restore
therefore never saw a later record. A client discards its token when a request with it times out.

**Copies must be from one moment.** When the test copied one member after another, one copy had committed
index 131 in term 4, and the other two elected a second leader of term 4. Such an etcd is not one store.

## The quota without root

`/metrics` has the database size, and a transaction whose condition fails is still refused under the quota
alarm, so neither needs `Status`. Giving controllers the root role for compaction would also let them change
every permission. etcd compacts by itself every 10 s in the packaged configuration instead.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

The rollback goes unnoticed while every node that has seen a lost term is unreachable or has lost its state. Normally the
stream then waits. It can get a second primary if the lost term's log hosts return on old disks, or if they had joined
while every log host of the restored data was down. An edit that is made before a log host has read the restored data can
also hide lost edits of the replicas and settings.

### Rollback detection

A record's *mark* is (`claimed_term`, `active.term`, `active.revision`) and its `attempt_id`. Each log host stores the
highest mark that it has seen of every stream. A *poll* sends a mark to every log host, and fails if one has a higher
mark or another owner of the same term. It succeeds with more than half of the votes,
or after 100 ms with exactly half. An attempt or edit accepts exactly half only while one of the
`process_ids` runs.

An attempt polls before and after its claim. It also seals one member of each superseded claim, in case etcd has lost
that activation. The edits to `joining` and `leaving` poll likewise: each consumes a `claimed_term`, whose owner is
`claim_id`. Every edit of the witnesses skips 1,000 revisions, so that other edits of a restored record do not overtake
it. A restarted native replica has its witness poll, and a log host polls before it trusts its `shutdown` key.

A log host that reads a record below its mark writes `rollback_reason`, unless `recovery` has changed since before that
read. From then on, only `registry recover` changes
stream records. It sets `claimed_term` 1,000 above every promise and mark. An edit that was already in flight can give
a restored record the mark of a lost one. A host stores a hash of the configuration with each mark. If it sees a second one, it stores the revision
2^64 - 1, so the report stays.

### Cluster identity

The leader writes `store_id`, which is etcd's own cluster ID. Data with another `store_id` has been restored, and counts as a
rollback until `registry recover` replaces the value.

`process_ids` are the start times of etcd's processes, from their metrics. Each controller adds new ones while a listed one still
runs, or once log hosts with more than half of the votes have no mark above the records. `registry recover` empties the list.

In the second case, every stream enters `unconfirmed_streams`, unless all voters have answered. Each log host stores the names of the voters as
marks, while a listed process runs and no stream is unconfirmed. A voter is one of the registry or of such a list, and a host without a
list counts as silent. The leader removes a stream once its primary and all witnesses have answered with their logs and no
later term. With more than half of those voters' votes, all replicas can replace the witnesses. Until then, an attempt needs the members' answers or an override.

`cluster_id` is random. The leader assigns it once a stream exists and every log host, except drained ones without streams, has
answered that it has none. Each log host copies it into its data directories. A host that starts with another cluster's etcd
exits, and a running one ignores that etcd. If etcd has no `cluster_id`, the host follows no record and reports a rollback, and
`registry recover` restores the ID. So empty a host's data directories before it changes clusters.
