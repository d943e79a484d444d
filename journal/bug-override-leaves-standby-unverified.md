# A standby with dropped commits passed for verified after `--trust-disk` or two overrides

**Found by** an independent model-run review of [the verification of returning standbys](bug-rejoin-accepts-dropped-log.md).

**Symptom.** A primary returned from a disk snapshot beside an empty witness, while its standby was stopped and ahead. After
`promote --trust-disk`, a rejoin accepted that standby, and no controller stopped it, although it had rows that the stream had dropped. The
same happened after two `promote --allow-data-loss` that the standby had both missed.

**Causes.** Only `--allow-data-loss` recorded `data_loss_lsn`, which starts the verification. And a standby counted as behind if it
resumed at or below that position, which a second override raises past the log that the first has dropped.

**Fix.** Every term whose end the seal could not prove without an override records the position. `data_losses` lists the last eight.
A standby that may have missed two must have resumed at or below the start of the first term that it missed.

An independent model-run test found a third route. The restored primary switched its segment before the override, so the term started above the
standby's end, and nothing was compared. That standby later showed 99,774 dropped rows, and was promoted. A restarted primary's log can fork anywhere
above what the seal has compared with a witness or a standby, or what its slot had recorded. `data_losses` stores that position too, and a standby
that missed the term must have resumed at or below it. The end of the primary's crash recovery was rejected, because a second restart raises it. A
standby that is sealed promises the term, so the seal now fails if such a one could not be compared.

A rejoin used to refuse every former primary that had left the history on or before the override's timeline. After `--trust-disk`, that would
have stopped the agent at the next ordinary failover. It now accepts one whose term began with or after the override, and one that left before
that timeline began, unless an earlier override concerns it.

**Tests.** `test_postgres_dropped_log.py`.

**Cost.** After a `--trust-disk` that replaces the primary, that node's rejoin needs `--discard-lost-commits`. A silent standby is
promotable only once a controller has verified it. If the witness has lost its log too, a silent standby usually needs a base backup and that flag, even
if the primary's disk was current. The record has one more setting, which release 0.2.0 keeps but does not update.
