# A subscriber stayed connected to a deposed primary

**Found by** an independent model-run review of the module, and then reproduced with a subscription that listed both nodes.

**Symptom.** After a failover that left the old primary running, the subscriber never connected to the successor, and received no more changes.

**Cause.** A held WAL sender sends keepalives. So does an idle one, which the review had missed: the module checked the term only at the login.

**Fix.** A WAL sender that the module covers requests a confirmation of the term once per `confirmation_timeout`, and ends its stream if the previous request has none.
It sends CopyDone, CommandComplete and ReadyForQuery, because an error or a closed socket disables a subscription with `disable_on_error`. It does so only
between decoded records: from version 17, a table synchronization commits its open transaction at the end of its stream (`finish_sync_worker`).

An independent model-run test of the first version found two faults. It closed the connection after 5 s, which disabled a subscription with a backlog; the sender
now waits for the client's CopyDone, or for `wal_sender_timeout` of silence. And it ended the streams during a long shutdown, in which the witness has no session.

| Alternative | Why it was not built |
|---|---|
| Stop the keepalives | An idle sender's are the server's own, and the subscriber's timeout is an error |
| Limit the duration of a hold | A throttled stream holds senders too, and an idle sender is not held |
| Write a marker record, as a statement does | A WAL sender still runs after the shutdown checkpoint |

**Tests.** `test_postgres_consumer_routing.py`.

**Cost.** Replication clients must reconnect after the witness was away for 10 to 20 s. So must those of an idle primary on which the witness has no session.
