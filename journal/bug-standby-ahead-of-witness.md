# A standby that was ahead of its witness showed waiting commits, and blocked commits and promotions

**Found by** independent model-run tests of failovers, of Patroni and of earlier known limits.

**Symptom.** A base backup that was taken while commits waited at the cap showed those commits. Its standby never
streamed, so the commits waited forever, and a later promotion asked for `--allow-data-loss`. The candidate of an
interrupted switchover stalled commits in the same way.

**Cause.** Three parts assumed that a standby's log comes from a witness. The module served reads once replay had
*reached* the witness's end. The witness refused a start position above its end, while its log could not grow before
that standby's slot advanced. The controller took the standby's end as proof of a commit.

**Fix.**

- The module accepts only a confirmed end that covers the standby's own WAL.
- Once the node at the replica's address reports that much log, the witness advances the slot with its own log, and
  starts to send at the requested position. Any other client still gets the error.
- If every witness is sealed with its incarnation, no PostgreSQL node's position counts above the longest of their logs.
- `add-standby` no longer waits for WAL that the primary withholds while commits wait.

A check in `add-standby` alone would have missed the copies that Patroni makes.

**Tests.** The two base backup tests of `test_postgres_unconfirmed_log.py`.

**Cost.** The new standby counts as usable, so a disconnected one that holds the stream at its cap breaks.
