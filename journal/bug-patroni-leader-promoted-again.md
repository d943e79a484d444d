# Patroni's restart of its leader as a standby

Patroni starts a leader that has crashed, or has lost etcd, as a standby. That node gets a new term, and its promotion may or may not
follow. Independent model-run tests of Patroni found a fault in each case.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The promotion took the timeline ID of a restored copy, and archiving stopped | Only a term with another primary reserved an ID | So does a term whose primary has restarted as a standby | `test_postgres_patroni_archive.py` |
| Another node took over. The former leader followed it, but was never promotable again, and kept two slots | Its term had stored no log, so a timeline that began there could have been its own | A node that replays the last reserved ID follows the successor, because its own term reserved a lower one | `test_leader_that_restarts_and_is_not_promoted_stays_a_usable_standby` |

**Cost.** Each such restart uses one timeline ID, or eight with an archive, and then holds the primary's segments at an archive barrier
like any promotion. The second fix relies on the first, which a controller of release 0.2.0 lacks.
