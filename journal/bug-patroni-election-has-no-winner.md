# No standby took over from a restarted leader whose hook failed

**Found by** an independent model-run test of Patroni.

**Symptom.** The leader's PostgreSQL crashed, and its hook lacked a certificate. Two healthy standbys stayed standbys.

**Cause.** Crash recovery puts the former leader ahead of the witness, and Patroni's members defer to the longest log. A
deposed primary that restarts as a standby blocks an election in the same way.

**Fix.** If the leader key stays free for `loop_wait` and 5 s, the controller names the next usable node in Patroni's
failover key. The request names the witness's member as the leader, so a real leader deletes a late one and does not step
down.

**Test.** `test_standby_takes_over_if_the_hook_fails_on_the_longest_log`.

**Cost.** Such an election ignores the order of `failover_priority`, and `maximum_lag_on_failover`.
