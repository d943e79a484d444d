# Rejoins and agents that never repaired a node

Found by independent model-run tests of the operator's tools, of PostgreSQL failovers and of field set-ups.

| Symptom | Cause | Fix |
|---|---|---|
| `--restore-command` refused each pgBackRest backup from after a promotion | Reading the system identifier needed a history file | It reads only the control file |
| On Debian's layout it skipped the archive, and the standby never opened | `postgres -C` followed `data_directory` to the old directory's settings | Each call names its data directory |
| A repeated rejoin skipped the base backup that the first had begun | The first had made the broken slot `resyncing` | The data is reused only if its WAL reaches such a slot |
| A rejoin never ended behind an incomplete record above half the cap | That record does not count in the slot's lag | The lowest slot is also released when a throttled stream stands still for 3 s |
| The agent never started a standby that had crashed three times | It counted successful starts, and then only tried a copy from the lost primary | Streaming resets the count. Without a primary, or after a failed copy, it starts the server |
| The agent could not start a server whose PID another process had | PostgreSQL takes that process for the server | The stale lock files are removed, unless a process still uses the directory |

## Tests

In `test_postgres_agent.py`: `test_rejoin_restores_with_pgbackrest`,
`test_standby_that_has_crashed_repeatedly_is_started_for_a_failover` and
`test_server_starts_although_another_process_has_its_old_pid`. In `test_postgres_rejoin_files.py`:
`test_repeated_rejoin_takes_the_base_backup_that_a_broken_slot_needs` and
`test_last_standby_rejoins_while_a_large_record_waits_at_the_cap`.

## Cost

No format or protocol changes.
