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
