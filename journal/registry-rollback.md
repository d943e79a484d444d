# Detecting a rollback of etcd

## Problem

After a restore of etcd, only the runbook kept controllers from acting on old records, and systemd
restarts controllers by itself. `test_registry_rollback.py` takes a snapshot in term 1, fails over,
commits, kills every server, wipes the old log host, restores the snapshot, and starts only the members
of term 1 and the controllers. On etcd 3.4.23 the old primary served again in all four variants, without
79, 83, 91 and 124 acknowledged transactions.

No rule about nodes can close this. One member suffices for a seal, so the nodes that a stale
controller reaches need not include one that knows the newer term. The registry must show the rollback.

## Options

| Option | Outcome |
|---|---|
| Store the cluster ID | Kept, and exact if the restore has a new token, which the runbook now passes. The test confirms that the same token and peer URLs give the same ID |
| Store the Raft term | Not built. A cluster without a second election has the term of a restored one, and a partitioned member without pre-vote reports a term that the others never had |
| Raft index minus revision never falls | Kept. It needs no process that outlives the restore. Entries that change no key close the gap again, so the finding is stored at once, and a rewrite every 10 s makes the gap grow with the cluster's age |
| Pad the Raft log at the first start | Not built: thousands of writes in each new cluster, for a case that a new token closes |
| A process has seen a higher revision | Kept. It is the only evidence of a file-level copy, which restores the Raft log too |
| Let database nodes report that as well | Not built: a tenant could stop every failover |
| Require a recovery whenever all members have restarted | Not built. It would cover file-level copies, but a power failure that also kills a primary would then need an operator |

## Details that matter

- **Sampling order.** A status is not atomic. The stored index is read before the write whose revision
  it is paired with, and etcd reads a status's revision before its index. Both errors favor "healthy".
  A unit test shows that the bound is met with equality when every entry is a write.
- **Check after the read.** A periodic check alone leaves a second in which a restored record can be
  read and claimed. Each write of a stream record therefore waits for a status, which one member answers
  without a quorum round trip, and concurrent writes share it. Only a doubtful status, a conflict or a
  process's first write costs a linearizable read.
- **Evidence expires with a recovery.** A process that was paused through the restore and the recovery
  still remembers a higher revision, and would block failover again. `recovery_id` tells it to forget.
  The price: a file-level copy from between two recoveries looks like a new recovery.
- **The recovery blocks first.** It sets the `rollback` key itself, so that an incomplete recovery of an
  undetected rollback also stops the controllers.
- **Shutdown records.** A restored record could validate an old disk of a log host before the recovery
  deleted it. The host now checks etcd before it trusts one.

The first test of file-level copies paused and copied one member after another. On a loaded machine it
stalled once: one copy had committed index 131 in term 4, the other two ended at 121 and 127 and elected
a second leader of term 4, and the clients of the first member never saw the recovery end. Such an etcd
is no longer one store, which nothing here detects. The test now pauses all members for the copy.

**Tokens from before a restore caused timeouts.** Following the runbook on three machines, the restore and
`registry recover` succeeded, but the controllers that had kept running never saw a later record, and
did not replace a failed log host. An etcd token names the Raft index of its login, and etcd waits until it has
applied that index before it refuses the token. The tokens had indexes 69 to 114 and the restored log
ended at 60, so each request timed out, and only a refusal made a client log in again. Lease renewals
need no token, so the leader kept its leadership. The tests had missed it: their processes either restarted after
the restore, or used no TLS. A client now also discards its token when a request with it times out.
That costs one login, and a new listing for each watch that reconnects before that login.

## The read floor of a restarted replica

A restarted replica takes its read floor from the log host that the registry names. After a restore,
that can be the host of an older term. `test_restarted_replica_takes_no_read_floor_from_a_restored_record`
reads a value of term 2 from a replica, restores etcd to term 1, and restarts the replica and the log host
of term 1. The replica returned the value of term 1 in all four variants: old or empty disk, with or
without TLS.

| Option | Outcome |
|---|---|
| Check once after the watch delivers the record | Not built. A recovery can end between the two, and the check then passes for a stale record |
| Check once at the start | Not built. A node can start against an empty etcd, into which the snapshot is restored later. For the same reason, a missing record no longer counts as a view of the registry |
| Read the record and the evidence in one transaction | Not built. A full etcd refuses transactions, so a tenant that fills the quota would keep every restarted replica in `LOADING` |
| Check, read, check, and compare `recovery_id` | Kept: five requests per start, and none afterwards. The evidence keys sort consecutively, so every check now reads them as one range |
| Ask only whether `rollback` exists | Not built. It misses a restore that no controller has seen yet |
| Watch `rollback` to learn that a recovery has ended | Not built. A silent watch is probed every 2 s, which is more load than a retry after 5 to 10 s, and a disconnected watch can miss both the creation and the deletion. A changed stream record restarts the delay, and a recovery changes it just before it ends |

The node's guard writes nothing and its identity gains no write permission, so a tenant cannot report a
rollback. The price is that a tenant can read the `shutdown` keys, where log hosts store their findings.
The node still adopts configurations from its watch. A stale one is no worse than a lagging watch, as long
as the node follows no log host.

## A restore between the check and the write

No comparison in the transaction can detect it. Let the snapshot be taken just after the writer is
suspended. The transaction must succeed on the live etcd at that instant, and the restored etcd has the
same keys, revisions and leases, so it succeeds there too. That rules out a key that is rewritten after
the claim, a pair of keys, and a read at a required revision. A lease only shortens the window, because a
restored etcd renews every lease. The guard must be state that a snapshot omits:

| Option | Outcome |
|---|---|
| Compare the cluster ID or the Raft index | etcd has no such comparison. The response's header has the ID, but nodes may already have seen the write |
| Send the write on the check's connection | Not built. It would work without authentication too, but libcurl chooses the connection, and a proxy can keep one open across a restore |
| Send the write with a token from before the check | Kept. A simple token exists only in the memory of members that applied its login |

The restored etcd already refused the old token. The client then logged in again and repeated the
transaction with its outdated authorization: in `GuardedWriteTest`, the write reached the restored store.
Now the refusal is returned, and `StreamUpdate` reads and checks again. The case stays open without TLS,
where there is no token, and with JWTs, which a restored etcd can still verify.

The simulator's registry is never rolled back, so only tests against real etcd cover this file's cases.
