# A promotion waited 60 s for a WAL receiver that was ahead of the witness

**Found by** an independent model-run test of Patroni.

**Symptom.** After a power loss of all nodes, the former leader's promotion stalled until `wal_receiver_timeout`.

**Cause.** Patroni had pointed the node at the witness, which it was ahead of. PostgreSQL 15.20's WAL receiver then polls
`IDENTIFY_SYSTEM` until the source has caught up, and does not exit on the promotion's signal meanwhile.

**Fix.** The witness reports the position `0/0` to the stream's nodes. Their receivers then skip that wait, as older
minor versions do. This also covers any other node that is ahead of its witness. Failing the second poll was rejected,
because it comes only after `wal_retrieve_retry_interval`.

**Test.** `test_leader_that_restarts_ahead_of_the_witness_is_promoted`.

**Cost.** A client that uses a node's name as its `application_name` cannot read the witness's position from that command.
