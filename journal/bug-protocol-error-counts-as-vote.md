# A reply in another protocol counted as a log host's vote

**Found by** an independent model-run test of the core.

**Symptom.** The log hosts of two zones of three were dead, and another service answered on their ports. A new term was activated.
Likewise, a node exited because a starting log host at its previous address seemed to hold its name.

**Cause.** Seven callers took any `kProtocolError` for release 0.1.0, which does not know their request. A wrong magic number has that code too.

**Fix.** `RpcServer::is_unknown_request` is the one test. A vote or a name's holder also needs a node record of that release. A vote names
its host, and a log host tells its name from the moment it listens.

**Tests.** `test_log_host_votes.py` and `test_reused_address.py`.

**Cost.** One optional field in `CheckMarkResponse`.
