# `recovery_min_apply_delay` stalled the agent's recovery

**Found by** an independent model-run test of the agent.

**Symptom.** With that setting on a [standby without logins](bug-standby-without-logins-not-promoted.md), the agent stopped the server to end its
recovery, and then waited in `postgres --single`. No failover followed.

**Cause.** The recoveries that walwitness runs read the node's configuration.

**Fix.** They set the delay to 0: the agent's, and a rejoin's replay of the archive.

A running standby with the setting is not promoted, by design. If it has also missed an override, `status` only said that it was replaying its
local WAL. It now names the setting.

**Test.** `test_agent_ends_a_recovery_despite_an_apply_delay`.

**Cost.** None: the setting is not supported on a stream's nodes.
