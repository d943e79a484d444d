# The agent's probe blocked a smart shutdown, and reported the server as up

**Found by** an independent model-run test of the PostgreSQL clients and connectors.

**Symptom.** After one request of a load balancer, SIGTERM never ended the server. A standby refused every login meanwhile,
while `/replica`, `/read-only` and `/health` gave 200.

**Cause.** The probe kept its session forever. A smart shutdown waits for it, and its answers said nothing about new logins. So a
frozen postmaster gave 200 too.

**Fix.** Each probe first reads the phase in `postmaster.pid`, and closes the session of a stopping server. A session also ends
after 5 s, or after the statement that runs then. A login for every request was rejected: a short burst of connections would
make the load balancer close all sessions of a working primary.

**Tests.** `test_probe_session_neither_delays_a_smart_shutdown_nor_hides_it` and
`test_agent_reports_a_standby_whose_postmaster_accepts_no_connection`.

**Cost.** One login every 5 s while a load balancer asks. A server that admits nobody now gets 503, although its open sessions work.
