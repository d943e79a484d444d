# Damage in a journal's last write

**Found by** independent model-run reviews of the journal, and a test of storage.

## Fixed

**A neighbor's last record.** A flipped bit in the last record of one stream made the whole journal short, so every stream
of the device needed `--allow-data-loss`, although the others were intact. Recovery now names the logs whose end is damaged.
If nothing else is lost, only their streams count as incomplete. The incarnation still changes, so the others need their
primary or `--trust-disk`. Not marking the journal short at all would also have avoided that, but the damaged stream could
then acknowledge a record that it cannot read.

**An export without the last write.** After a crash, a batch with a wrong checksum passes for a torn one, so `journal export`
dropped it and exited with 0. If the batch has its header and its entries, which are its first and last bytes, the export now
reports an uncertain end. Doing so for every incomplete batch would fail the export after most power losses under load.
The cost: a write that a power loss tore in the middle also makes the export exit with 1.

**An export from a lagging mirror** was already fixed: the command names the other witness.
`test_export_of_lagging_witness_does_not_look_complete` passes.

**`--trust-disk` with a corrupt last write.** After a reboot, a start dropped such a batch as torn, and `--trust-disk` reported no
loss, although the primary's disk still had the commit. If the batch has its header and entries, and no
watermark shows that it was unacknowledged, the logs in it and in the batches behind it now have an *uncertain end*. The manifest
keeps that until the owner's metadata does, and the next synchronization clears it. Such a log proves the end of the stream only
once the other member has answered. Until then the promotion waits, or needs `--allow-data-loss`. This
holds for log hosts and for `walkv` primaries.

| Option | Why not |
|---|---|
| Count the log as short | A zone's power loss can tear the last write of both members, and would then need the override |
| Refuse also if the other member has answered without its log | Tried. The simulator found a zone's power loss that destroyed the primary's disk and tore the witness's write, and the stream then waited for nothing: no other copy can exist |
| Count every incomplete batch | Most power losses under load leave one, so `--trust-disk` would rarely work when it is needed |
| Replay the batch with its damaged payloads as gaps | A torn write would leave gaps in logs that are prefixes today, after a single fault |

The cost: one more field each in the manifest, both kinds of metadata and `SealResponse`. If a power loss tears the middle of a write
and the other member is lost too, the promotion needs `--allow-data-loss` or that member's replacement, although it loses nothing.
Seeds 304840 and 307992 on 7ffba72 met this refusal and failed with `no_failover`, because the simulated operator only repeated `--trust-disk`.
It now adds `--allow-data-loss` if `--trust-disk` had no effect, a member's seal has reported an uncertain end, and the simulated disk confirms
that this member has a torn write. The stream must then commit without the lost machine and keep every commit. An earlier version waived the
failover on the refusal's text alone, which would have hidden a false refusal.

## Open

Until the next batch or the next manifest record, at most a second later, only the watermark on tmpfs knows that a batch was
acknowledged. A reboot erases it.

- **No fix is possible for a batch whose start or end is lost.** Take two runs. In one, the power fails during the write, so its first
  or last sector keeps the old bytes, and nothing is acknowledged. In the other the write completes, is acknowledged, the power
  fails, and that sector then loses its content. The disks are equal, so any rule either reports a loss after an ordinary power loss,
  or misses this one. Only a second write before each acknowledgement separates them, which doubles the latency of every commit.
- If the other member's copy of the write is destroyed too, the commit is lost in any case, but no command reports that.
- `--allow-data-loss` drops the whole batch, also the intact entries in it.
- If a corrupt batch of that second held a stream's truncation, history or configuration, the witness keeps nothing of the new
  term and says so; see [a lost truncation](recovery.md#a-lost-truncation). Nothing else on the disk shows which branch the
  later bytes belong to.

**Tests.** `tests/integration/test_damaged_last_write.py`, of which `test_export_reports_an_erased_last_write` is expected to fail,
`RecoveryTest.RemembersTheLogsOfADamagedLastWriteUntilThatIsAcknowledged`,
`SealRulesTest.LogWithAnUncertainEndCountsOnlyOnceTheOtherMemberAnswers` and `LostTruncationTest`.
