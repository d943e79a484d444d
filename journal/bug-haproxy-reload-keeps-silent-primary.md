# After a reload, HAProxy never closed older connections to a silent primary

**Found by** an independent model-run test of the proxy examples.

**Symptom.** A statement on a connection from before `systemctl reload haproxy` still hung 45 s after its paused primary had
been replaced. PgBouncer keeps such connections for an hour.

**Cause.** The worker that a reload replaces keeps its sessions but runs no checks, so `on-marked-down` never acts.

**Fix.** `hard-stop-after 30s`. TCP keepalives would spare healthy connections, but a paused server's kernel answers them.

**Test.** `test_reloaded_haproxy_keeps_no_connection_to_a_silent_primary`.

**Cost.** A reload ends the connections from before it after 30 s, with any transaction that they then run.
