# Tests asserted before an asynchronous step had ended

**Found by** a model-run review of the integration tests, which then delayed each suspected step. The product was not at fault.

| Test | Race | Shown by | Fix |
|---|---|---|---|
| `test_client_that_reads_no_reply_is_disconnected`, `test_restarted_primary_repairs_its_last_commit` | A background thread writes the expected log line | Delaying that thread by 0.7 s | Wait for the line |
| `test_incomplete_frames_hold_bounded_memory` | The same | Reading only | Waits for the line |
| `test_metrics_follow_commits_lag_and_failover` | The log host learns of a replica's death through the proxy | Pausing the proxy | Waits for both disconnections |
| `test_wildcard_listener_is_published_with_the_host_of_the_node` | A port that was free on 127.0.0.1 was in use on another address | 9 of 5,000 such ports, while other tests ran | Reserves the port on every address |
| `test_files_are_private_and_secrets_are_not_logged_or_registered` | A running node can rename a listed file | Reading only | Kills the nodes first |
| `is_alive` in `test_lab.py` | Reading `/proc/PID/stat` fails with `ESRCH` once the process is reaped | Reading only | Counts that as dead |

**Cost.** None. No expected value has changed.

`test_deposed_leader_that_refuses_the_controllers_steps_down` failed once in CI. The woken primary had overwritten the leader key, and the test read the real
primary's rows during the restart that [this costs](../docs/patroni.md#elections). It now waits until a former standby holds the key again.
