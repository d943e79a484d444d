# The end of the server's wait showed or acknowledged an unconfirmed commit

Found by independent model-run tests of the PostgreSQL module. Three bugs had one cause: the module checked a commit only
after the server had made it visible, and protected the server's wait by replacing signal handlers.

| Trigger | How it showed |
|---|---|
| `synchronous_standby_names` is changed to another standby | 27 to 60 of 60 waiting commits were acknowledged, and a failover lost them. The WAL sender reloaded first, and the module trusted the server's position unless its own process had a reload pending |
| A fast shutdown, or a crash of the postmaster | Listeners got the notification, and `SELECT FOR SHARE` the row, of a commit that the failover dropped |
| PostGIS on PostgreSQL 17, then a cancel | Both chained the handler of SIGINT, which recursed until the server crashed. An extension that replaced the handler instead let a cancel end the wait |

## Fix

The server has no hook between its wait and visibility, but it logs a warning there when a cancel ends the wait. The module
now sets `QueryCancelPending` before each commit, lowers `log_min_messages` meanwhile, and waits in `emit_log_hook` while the
process is still in the server's queue. It blocks SIGINT instead of handling it, so no signal handler remains.

- Only the flush position of a WAL sender with the witness's name confirms a commit.
- If the postmaster dies, the process exits without cleanup, so the commit never becomes visible.
- A shutdown, or the timeout after a changed setting, must let the commit finish. It first records its LSN in shared memory.
  Every session reads that before it sends a row, a row count, a notice or a notification.
- The server skips its wait if a synchronous standby already has the record. The module then checks after visibility, but before
  the reply, the release of locks and the signal to listeners.

| Alternative | Why it was not built |
|---|---|
| Exit without cleanup at a shutdown too | A fast shutdown under load would become a crash, with no shutdown checkpoint |
| Let readers check that the postmaster lives | The kernel closes its pipe before it signals, so each message would need a system call |
| Point `WalSndCtl` at a private queue, so that the server never skips the wait | The flush wakes the WAL senders through the same pointer |
| Install the handlers for each commit | Four system calls, and it fixes only the third bug |

## Tests and cost

`tests/integration/test_postgres_commit_wait.py`. Each commit makes two more system calls and formats one suppressed warning.
A listener that waits longer than `confirmation_timeout` for such a commit is disconnected. A terminated session can now lose
the reply to its commit, as it does without the module.

Measured with `tools/postgres_bench/single_primary.py` in three alternating runs of 10 s, as the rate over that with `pg_receivewal`. The second
column is 814d70f, with every other fix of the module up to then. The host was noisy: five of the six runs waited 80 to 144 s for a CPU, summed over
32 vCPUs. The ranges overlap, so these runs show no cost, and would miss one of a few percent.

| Workload | 0.2.0 | With the fix |
|---|---|---|
| Serial `insert`, primary on tmpfs | 0.96, 0.93, 0.90 | 0.94, 0.95, 0.90 |
| `tpcb-like`, 1 client | 0.89, 0.88, 1.01 | 0.77, 0.91, 0.97 |
| `select-only`, 16 clients | 0.88, 0.81, 0.90 | 0.84, 0.84, 0.80 |
