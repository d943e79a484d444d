# `stream delete` left nodes waiting for a deleted witness

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After an interrupted `attach`, the deletion succeeded but left the standbys on the witness, so a primary with
a synchronous standby never committed again. A deletion that had failed could not be repeated while a restored backup of
the same database had its own stream.

**Cause.** The command recognized an attached standby by its term, which `attach` sets after the repointing. It took any
stream with the same system identifier for the new owner of the nodes.

**Fix.** It also repoints a standby whose `primary_conninfo` leads to a log host. Another stream owns the nodes only if it
shares a server, by address or by start time.

**Tests.** `test_postgres_detach.py`.

**Cost.** A repeated deletion queries the nodes of each stream with that identifier. The former value of
`synchronous_standby_names` is not known after an interrupted `attach`, so it stays `*`.
