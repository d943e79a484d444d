# A new term acknowledged a waiting write although no replica was active

**Found by** an independent model-run test of the core.

**Symptom.** A `walkv` write waited because the stream had no active replica. After `move --new-term` or the loss of the log host it was
answered with `OK`.

**Cause.** An activation commits the whole sealed log, and `walkv` replied to each record that it applied.

**Fix.** `DatabaseNode::is_awaiting_replica` is true from the start of a term until its witness reports an active slot or acknowledges a record.
`walkv` applies the records, and withholds their replies until then. They can time out, with an unknown outcome.

| Other option | Why not |
|---|---|
| End the term at the primary's `commit_lsn` | A silent witness may have acknowledged more, and no term ends below an acknowledgement |
| Delay applying the records | The resync that ends the wait needs a snapshot at the start of the term |
| Start no term | A resync needs a witness that serves |

**Test.** `test_waiting_commits.py`.

**Cost.** Replies to the writes that span a new term wait for the new witness's first message. Such a write has two copies, so reads show it
before it is acknowledged. A database that ignores the new method behaves as before.
