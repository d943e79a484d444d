# A controller undid a demotion, in two races

CI found each once.

**A read-only primary.** `promote` demoted a primary while a controller of release 0.1.0 waited for the node's lock. The postmaster took 17 ms to end the
sessions. In that time the controller took the node for a deposed primary, and set `default_transaction_read_only`, which its later promotion kept. The
demotion now ends the other control sessions before it releases the lock. `test_upgrade_of_postgres_loses_nothing` showed it.

**A stopped last copy.** A demoted primary with log past the fork started while its successor was dead. A controller compared its log with the witness's
before the node's timeline showed the divergence, and stopped it, so `promote --allow-data-loss` could not reach it. That comparison now also leaves the node
running until the stream has a primary. `test_demoted_primary_whose_last_log_was_missed_is_promoted_with_an_override` showed it.

`test_postgres_demotion_races.py` forces both races. It showed once that a session which was still starting escaped the first fix, so the demotion also keeps
the lock until the postmaster has signaled its session, for up to 2 s. The test blocks the demotion's last statement: on a busy machine, the request's
timeout ended a demotion that it had blocked in an earlier one.

**Cost.** None.

## A demotion that timed out was not repeated

CI found this once, while the test had paused the controllers. The successor took 4.3 s to connect to the former primary, so the demotion's request timed out.
`promote` repeated the configuration only to the successor, which waited 120 s for the demotion. A running controller would have repeated it.

The command now repeats both. With the successor's startup process stopped for 4.3 s, `promote` had not ended after 18 s in two runs before the fix, and ended in both after it.
That reproduction must hit a window of 25 ms, so it is not among the tests.
