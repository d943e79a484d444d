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

## Open

Until the next batch or the next manifest record, at most a second later, only the watermark on tmpfs knows that a batch was
acknowledged.

- If such a batch is erased, the files equal those of a crash before it, so no reader of the directory can notice. After a crash
  of the process the watermark could show it, but the offline commands do not know the runtime directory.
- If it is corrupt after a power loss, a start drops it as torn, for every stream in it, and `--trust-disk` reports no loss.
  Counting each torn write as a loss would need `--allow-data-loss` after a power loss of a whole zone. Replaying the intact
  entries of such a batch would save the neighbors' commits, but changes recovery after every power loss, for a case that needs
  a power loss, damage within that second, and the loss of the primary.
- If a corrupt batch of that second held a stream's truncation, history or configuration, the witness keeps nothing of the new
  term and says so; see [a lost truncation](recovery.md#a-lost-truncation). Nothing else on the disk shows which branch the
  later bytes belong to.

A manifest record per batch would close all three, and double the writes of the commit path.

**Tests.** `tests/integration/test_damaged_last_write.py`, of which two are expected to fail, and `LostTruncationTest`.
