# A switchover could discard the only copy of unarchived WAL

**Found by** an independent model-run review of the documented limits.

**Symptom.** Once the archiver lags by more than the cap, only the primary need have the oldest unarchived segments. `promote` went ahead,
and the rejoin of the former primary then removed them. This follows from reading; the test shows only that `promote` was accepted.

**Cause.** `archive_problem` reported the state, but no reconfiguration looked at it.

**Fix.** A planned change of a serving primary is refused in that state, unless it has `--allow-data-loss`.

A *failover* in that state still leaves a gap, and no fix is possible. The lost disk had the only copy, and every other place for an
unbounded backlog is finite too. Holding commits at the cap would let a failed archive stop every stream that uses it. The gap is reported.

**Test.** `test_backlog_past_the_cap_is_reported_and_then_becomes_a_gap`.

**Cost.** Such a switchover needs the flag, even if the standby still has the segments. A switchover under Patroni is not refused.
