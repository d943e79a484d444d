# Intact commits were lost although each had a readable copy

**Found by** an independent model-run test of storage.

**Symptoms.**

- With commit 10 damaged on the replica and commit 150 on the primary, `--allow-data-loss` dropped the log from about
  commit 150, which the replica had intact.
- With commit 10 damaged on the replica and commit 150 on the witness, the replica truncated its log at commit 10, without
  any override. An automatic promotion did the same.
- `--allow-data-loss` was refused while the only copy had an unreadable sector.
- Found while reading the code: a failed read stopped the replay at once, although up to 4 MiB of intact log before it had
  been read ahead. The override then dropped those commits too.

**Cause.** The only repair was to discard the log from the damaged record and receive it again. That is safe only if
another node has all of the rest, but one readable byte on the witness, or any claim, counted as proof.

**Fix.** The replay needs only the damaged bytes, and only once. `LogRepair` asks every other member for them, and hands
them to the applier. The local log is not changed; a checkpoint follows, as for any damage in applied log. Two damaged
nodes thus repair each other, whatever their roles.

- A replica discards log only if no member supplies the bytes and another database node has applied all of its log, or if
  a claim ends exactly at the damage, which only the override does.
- A `Seal` starts a new round and waits for it, because the source may have returned since the last one.
- A node whose sources have all failed reports its log as ending at the damage, also after an I/O error, so the override
  can use it. It reports its real `commit_lsn`, which it used to lower, so no ordinary promotion takes that end for the log's.
- The applier reports a failed read only after it has delivered what precedes it.

**Not built.** Reading the whole rest from the witness before the discard would have fixed only the second symptom, and the
witness could still fail before the replica has received it again.

**The log behind unrepaired damage.** If another node has the damaged bytes only in its checkpoint, nothing repairs the log.
With the witness lost too, the override kept 100 of 200 commits, although that node could copy the rest. A seal now also reports
the log behind the damage, and the override counts it as a source for every other node. Reporting the whole log
would be simpler, but each copy that then failed at the damage would cost an attempt.

**Damage in a restarted primary's last commit**, found by an independent model-run test of this fix. The stored `commit_lsn` was
below the damage, so the replay never reached it, and the node stayed unusable although the witness had the bytes. A claim may now
use such a node. Its `Synchronize` supplies the `commit_lsn`, and waits for the repair. `test_restarted_primary_repairs_its_last_commit` shows it.

Damage above that `commit_lsn` is repaired after the activation, which stops the writer. A primary without a writer reported itself
as unusable, even once it was repaired, so without a replica it stayed `LOADING`. It now does so only if its log ends elsewhere than
its term starts, and a controller otherwise gives it a new term. A second writer in the same term would save that term, but could
reuse the first one's positions. `test_primary_that_restarts_with_its_witness_serves_after_its_repair` shows it.

**Commits in flight with the damaged one.** A restarted primary knew record boundaries only up to its stored `commit_lsn`. With damage
above that and the witness lost, the override dropped the commits in between. The seal now scans them, as a witness's does. That
range is bounded by the uncommitted window. `test_promotion_keeps_pipelined_commits_before_the_damage_of_the_primary` shows it.

**The log between two damaged ranges**, found by an independent model-run test of storage. With commits 10 and 190 damaged
on the primary, 100 commits in the replica's snapshot and the witness lost, the override kept 100 commits instead of 190, because
a seal reported only the log behind the last damage. It now reports the log behind the first. The candidate copies until no source
has the next byte, and the next attempt ends the log at its last complete record.

Reporting each intact range would save that attempt. But a range must end at a record boundary, which the damaged node can find
only by a scan from another node's position, and that scan can outlast the seal's timeout.

A failed copy could lose intact log in two ways, also at damage that no node had noticed yet:

- The witness's copy failed first, and cancelled the candidate's. After a loss it now starts once the candidate's is complete.
- The next candidate was tried first, and succeeded with less log. It is now refused if it cannot get what the first one has.

A seal that timed out during a long replay also omitted the log between the replay and the damage. It now reports that log too.
`test_promotion_combines_a_snapshot_with_the_log_between_damaged_ranges` shows the main case.

**Damage in both members above their stored `commit_lsn`**, found by an independent model-run test of that fix. With commit 300 damaged on
the witness and 450 on the primary, the override kept about 430 of 600. With the primary damaged at 300 and 590 and the witness at 450, `--to`
that primary kept about 425. Each node's seal ended at its first damage, and the repair handles only log that is known to be committed.

- The seal of a database node now scans past its damage with the bytes of other members, and reports the last record that it reaches.
  It stores nothing: the next witness copies that log before the activation, and the replay then repairs itself from it.
- A witness reports the log behind its first gap, as a database node does. Two damaged witnesses without a primary kept 428, and now keep 600.

Counting a damaged candidate's own log without that scan was rejected: wherever no node has commit 590, the attempt would fall back to the
300 commits before the first damage. An earlier try of the witness's report had kept 600 commits in one run and 421 in the next. The same
variation appeared again, and its cause was the test: it ran the override while the log host was still recovering its journal.

**A dropped last write beside a damaged witness**, found while testing that change. A restarted primary had dropped its damaged last write
as torn. Its end counted as the log's because the witness had answered, although the witness had those commits behind its own damage.
A promotion *without* an override kept 323 of 600. An uncertain end now proves nothing while another node has later log behind its damage.
That promotion is refused, and the override keeps all 600.
An independent model-run test of that rule found that it also stopped a stream whose second witness had every commit. It now compares with the longest log of any member.

**The same during an upgrade**, found by an independent model-run test of that rule. With a 0.2.0 log host, the controllers still kept 322 of 600
without an override, because that host's seal reports nothing behind its damage. Its status does report the end of its log, and a controller
seals no member whose probe has failed. The rule now also uses that end for a witness that is not intact. For a current witness the two values
are equal. If the seal truncates the log, the older status can cost one more attempt. The status lacks the start of the later log,
so the override keeps it only once the log host is upgraded.

Two mixed cases stay open, and end with the upgrade. A 0.2.0 controller ignores `is_end_uncertain`, and a 0.2.0 member that drops its last write
does not set it. A current member could only stop that controller by reporting its log as lost. A seal does not name the controller's
release, so every power loss that tears a write on both members would then need `--allow-data-loss`.

**Tests.** `tests/integration/test_damage_during_upgrade.py`, whose case with old controllers is expected to fail,
`SealRulesTest.StatusOfAnOlderWitnessShowsTheLogBehindItsDamage`,
`tests/integration/test_two_damaged_copies.py`, `test_allow_data_loss_keeps_the_log_before_an_unreadable_sector`,
`SealRulesTest.LogWithAnUncertainEndDoesNotCountBelowTheLogBehindTheOthersDamage`,
`NodeRecoveryTest.SealCombinesTwoDamagedLogs` and `ClaimOfLogBehindTheDamageDiscardsNothing`, and `LogApplierTest`.
`PrimaryWithCorruptLogIsUnusableUntilItFollows` now stops the replicas first, since the primary would repair itself from them.

**Cost.** `SealResponse` has two more optional fields. The `Seal` of a damaged node takes up to 2.2 s, and does not count bytes that arrive later. A write that
was really torn needs the override if the other member is damaged too. Each round copies up to 1 MiB from every member,
so a lost segment is repaired at about 1 MiB per connection set-up. A primary that finds damage in the replay of its own term
needs a restart before the override can use it. An override that meets further damage takes one more term.
