# A session that was idle during a standby's catch-up was refused afterwards

An independent model-run test of the PostgreSQL module found it. A pooled connection to a restarted standby failed its first statement with
57P03, however long after the catch-up.

A statement has its snapshot before any hook runs, so each session updated its state only at the end of a transaction. The first
process that sees the catch-up now records the time in shared memory, and any transaction that began later is admitted. Checks of the
controller and the agent are such processes. A backward step of the clock would have to fall between a statement's snapshot and its
first hook to matter. Comparing snapshots instead fails under load, and copies of a snapshot lose the counter that it needs.

Test: `test_session_that_was_idle_during_the_catch_up_is_not_refused`. No cost.
