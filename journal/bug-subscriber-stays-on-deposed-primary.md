# A subscriber stays connected to a deposed primary

**Found by** an independent model-run review of the module, and then reproduced with a subscription that listed both nodes.

**Symptom.** After a failover that leaves the old primary running, the subscriber never connects to the successor, and receives no more changes.

**Cause.** A held WAL sender sends keepalives. So does an idle one: the module checks the term only at the login.

**Tried and undone** (afe9a8a, fb53f08). The sender checked the term once per `confirmation_timeout`, and ended its stream between two records with CopyDone,
since an error disables a subscription with `disable_on_error`. The subscriber then found the successor. But a sender cannot tell a failover from an
outage of the witness, so healthy primaries ended their streams too, and an independent model-run test found four faults:

- Closing the connection after 5 s disabled a subscription with a backlog. Waiting for the client's CopyDone fixed that.
- A long shutdown, in which the witness has no session, cut off subscribers. Skipping the check fixed that.
- A table synchronization expects two CommandComplete messages, and failed.
- Once, on version 18, the apply worker restarted during a table's initial synchronization, and the subscriber silently skipped 430 rows.

The last is worse than a stalled subscriber, so the change was undone.

| Alternative | Why it was not built |
|---|---|
| Stop the keepalives | An idle sender's are the server's own, and the subscriber's timeout is an error |
| Limit the duration of a hold | A throttled stream holds senders too, and an idle sender is not held |

**Open.** Stop the deposed primary, or disable and enable the subscription. `test_connected_subscriber_leaves_a_deposed_primary` is an expected failure.

**Cost.** None, since the fix is undone.
