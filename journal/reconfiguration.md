# One reconfiguration procedure

## Problem

A commit has two copies, and either can fail, restart on an old disk, or merely seem dead. Two nodes
cannot form a majority, so something else must decide who continues, without sitting on the commit
path. Timings are in [failover.md](failover.md); this file is about safety and progress.

## Choice

etcd decides, through claim, seal, synchronize and activate. Creation, failover, switchover, a restart
and a move differ only in the members that they ask for. The alternatives were rejected by reasoning
and not built: a third voting copy costs a disk and a flush per commit, and leases make safety depend
on clocks. One procedure also means that every planned move exercises the failover code.

## What each rule is for

`spec/` removes 17 rules one at a time, and Spin finds a counterexample for each. The less obvious:

- **A term per attempt.** Two attempts that share a term can seal different members and get different
  ends. Resuming would save one registry write.
- **Incarnations.** An old disk looks valid. Without the check, a restarted member seals alone with a
  short log.
- **The history in a read.** A source that has not learned of the last term can hold an abandoned
  record at the position that a new member asks for.

## The model's size

The first version counted incarnations, gave the writer a separate append step, and chose the members
at the claim. One record, two attempts and one fault took 19 million transitions, and two faults did
not finish in 45 s. The second keeps one bit per member ("still has the configured incarnation"), which
also allows any number of restarts. It defers the choice of members, and forgets the answers to an
attempt that can no longer activate. Without faults, two records then take 366,648 states.

| Search | States | Violations | In CI |
|---|---|---|---|
| 2 attempts, 1 record, any restarts | 1,459,670 | 0 | yes |
| 3 attempts, 1 record | 1,925,269 | 0 | yes |
| 1 attempt, 2 records, any restarts, an old disk | 1,489,172 | 0 | yes |
| 2 attempts, 2 records, any restarts | 7,382,150 | 0 | no: 1.7 GB |
| 2 attempts, 1 record, any restarts, an old disk | 30,599,497 | 0 | no: 5.2 GB |

The model found no bug in the protocol. Every bug below is in something that it leaves out.

## Wrong guesses

**The longest sealed log is always the best end.** If only the controller reaches the old primary, its
uncommitted tail sets an end that no other node can copy. A promotion now ends the log at the witness's
`flush_lsn` if the witness's log is current, since every commit is below it. Likewise, a member with damage in
its uncommitted tail reports only its committed log.

**If a new witness cannot copy the log, the witness is at fault.** With a primary that reaches no host,
every host was blamed in turn. After two hosts, the primary is now replaced instead. A witness whose link
has failed counts as the first ([separate-machines.md](separate-machines.md)).

**Some host has room for the replicas' backlog.** In 3 of 2,000 simulator seeds none had, and the stream
stayed fenced: one seed had claimed 709 terms when it ended. A forced reconfiguration now tries the
other hosts first. Our first fallback let the replicas resync, and the simulator then lost a stream
whose primary died before the resync. Now the slots stay, the witness backfills as the replicas advance,
and commits wait until it holds all that one of them needs. A planned change still fails and restores the old
members.

**Some host has room for the primary's uncommitted log.** In simulator seed 31210066 the only host restarted with 343,703 of
425,984 usable bytes retained for three streams. Each primary held 66,131 to 70,114 bytes of waiting writes, and the
host offered 26,624. A restarted witness serves no replica, so its backlog never drained. The reserve for large records, up to 15/16 of
the device, would have offered 55,657 bytes, and the whole device would take other streams' space. The last attempt now ends the log
at the witness's `flush_lsn`, as a promotion does. A restarted witness cannot show that this covers every commit, but a primary with its
incarnation can; the model's safeguard `COMMIT_BOUND` is that comparison. If both have restarted, or the old witness does not answer, the stream still waits for space.

**Confirming the term makes a read current.** The model applies a record as it commits, so it could not
show this. The primary announces `commit_lsn` at once, but applies at most 256 KiB per loop iteration.
After a failover at 60 MB/s, the clients' backlog kept it behind a replica that was 30 ms away, and
`workloads/failover-peak.toml` recorded three reads on the primary that were 278 to 5,731 writes older
than an earlier read on that replica. A confirmation now also waits for the applier.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

The log ends at the members' highest `flush_lsn`. It ends at the witness's instead if that is known to cover every commit,
and either the primary is replaced or no host has space for the rest. If the log is known to be short, a promotion needs
`--allow-data-loss`.
