# HAProxy's primary port led to a demoted primary

**Found by** an independent model-run test of clients and connectors.

**Symptom.** In 40 switchovers of two nodes on a fast network, the former primary answered 123 reads as a standby, and 64 of them
missed an acknowledged row.

**Cause.** The agent had restarted it before HAProxy's third failed check.

**Fix.** If the agent has reported a primary within 5 s, it keeps the server stopped for 2 s before a start as a standby. The
example's checks need 1.5 s for a stopped server. `fall 1` would only have shortened the interval.

**Test.** `test_demoted_primary_starts_only_after_a_load_balancer_has_left_it`.

**Cost.** With a load balancer, such a switchover leaves the stream unprotected for 2 s longer. Slower checks than the example's,
or a manual start, are not covered.
