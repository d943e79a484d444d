# The example for HAProxy led the primary's port to standbys after each reload

**Found by** an independent model-run test of the proxy examples.

**Symptom.** While HAProxy was reloaded 15 times, 15 of 660 reads through the primary's port missed acknowledged rows.

**Cause.** HAProxy 2.6 counts every server as up until its first check, and balanced the connections over all three.

**Fix.** The servers have weight 0, so the balancer chooses none. A check that passes stores its server's name in a
variable, and connections go to that server. The first checks start at once. A state file was rejected, because it does
not cover a cold start and needs a changed unit; `init-state` needs HAProxy 3.1.

**Test.** `test_haproxy_routes_to_no_server_before_its_first_check`. In the original scenario, 0 of 450 reads reached a
standby, and none failed.

**Cost.** A connection that arrives before the first check has passed waits for 1 s.
