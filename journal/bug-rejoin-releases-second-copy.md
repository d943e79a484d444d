# A rejoin at the cap released the log of the last standby before its new copy was installed

**Found by** an independent model-run review of `rejoin`, and then reproduced.

**Symptom.** The only standby was stopped, the stream waited at its cap, and `rejoin --base-backup` ran. The primary was lost after the
backup had ended and before the witness had its last record. The rejoin failed, the old data asked for WAL that the witness had removed, and
no node was promoted. Every commit since the standby's stop existed only in `DIR.rejoin/backup`, which nothing named. With the primary lost
before the slot moved, the old data was promoted with all commits.

**Cause.** A copy was installed only after the witness had confirmed its log. At its cap the witness takes no log, so the rejoin moved the
node's slot first. Until the confirmation, neither the old data nor the copy could take over.

**Fix.** If the old data is unchanged, its slot is not `broken`, and no other standby streams, the rejoin installs the backup unconfirmed and
leaves the slot. That standby is [ahead of its witness](bug-standby-ahead-of-witness.md): it refuses reads, its slot advances once it runs, and it
can be promoted. The primary must still have flushed the end record without a restart. Without the module, nothing refuses reads, so this
applies only if the stream has no other replica whose promotion could drop the copy's log.

**Rejected.**

- Installing the copy only after a failed confirmation leaves the gap if the rejoin is killed.
- Refusing the backup would block the repair of a last standby whose old data is damaged.
- A rewound copy can need log from the witness before it opens, so its slot still moves. Its old data has left the stream's history, and
  could not use the released log.

**Tests.** `test_postgres_rejoin_at_cap.py`. Run once each: a rejoin that starts the server, the return of the former primary, the promotion of
another standby below the copy's end (the copy showed no dropped commit, and rejoined), and `--no-module` with and without the primary's loss.

**Cost.** The stream stays at its cap until the standby runs. If the copy is promoted before the witness has caught up, the log has a gap, and
commits wait until another node has rejoined with a base backup.

**The same fault in two more cases.** The first fix left a `resyncing` slot, and `--no-module` with several standbys, on the old path.

- A slot is `resyncing` from a rejoin until the server starts, and after some reconfigurations, while the data is valid. Such data now counts as a second copy,
  unless this rejoin has already moved the slot, as for a `broken` standby. Comparing the data's WAL with the slot was tried and dropped: a backup ends with
  a segment switch, which that comparison can take for a gap.
- Without the module and with another replica, neither order is safe: an unconfirmed copy would show commits that the other standby's promotion drops. The rejoin
  now leaves the slot and the old data, and fails at its timeout. The cost is an operator's step, also with an agent: start a standby, remove the others,
  or empty a damaged directory.

`test_resyncing_standby_takes_over_after_its_rejoin_has_failed` and `test_rejoin_without_the_module_keeps_the_log_of_the_old_data` show them.
The first no longer searches the standby's log for "has already been removed": the promoted copy logs that too, when the witness asks for its gap.
The hang below now also applies to a `resyncing` standby with valid data.

**A hang that this fix adds**, found by an independent model-run test of it. A backup that is taken during a transaction with over 64 subtransactions admits no login until
it has replayed later log, and its slot advances only after a login. If the backlog exceeds the host cap, commits wait until a second rejoin. The fix stays, because
the fault that it closes leaves no node with the commits. `test_copy_that_admits_no_login_lets_commits_resume` is expected to fail.

**Two more hangs that it adds**, found by an independent model-run test of rejoins. The slot of the installed copy advances only if the witness accepts a standby that is ahead of it.
A 0.2.0 log host does not. Nor does a restarted one while clients use all of `max_connections`, because it reads the primary's position over SQL; a
controller then promoted the copy after 9 s, except under Patroni or without automatic failover. Release 0.2.0 resumed commits in both cases. No fix was tried.
`test_copy_lets_commits_resume_on_an_older_log_host` and `test_copy_lets_commits_resume_while_the_witness_gets_no_session` are expected to fail.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

### A rejoin while the stream is at its cap

A rejoin finishes only once the witness has all the WAL of the new copy. A stream at its cap accepts no more WAL, so the
standby that holds it there must give way:

| The stream is held by | What happens |
|---|---|
| This node | Its old position is released, and commits wait until a standby streams |
| This node, with usable data, while no other standby streams | The base backup replaces the data without that wait. After `--no-module` with several standbys it fails instead: start a standby first, or empty a damaged directory |
| Another standby | Start, rejoin or remove that one |
