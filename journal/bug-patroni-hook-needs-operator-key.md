# Under Patroni, every database node held an operator's key

**Found by** an independent model-run reading of the manual.

**Symptom.** The `pre_promote` hook was `walwitness promote`, which needs an operator's certificate. One database machine
therefore had full access to etcd, to every stream and to the access control itself.

**Cause.** The hook ran the whole reconfiguration: it wrote the stream's record and sealed the witness.

**Fix.** The hook is `walwitness postgres pre-promote`. It writes a request into its own node record, which a node's identity
could already write, and waits until the stream has a new term with that primary. The leading controller makes one attempt per
request, with the same check of Patroni's leader key. The hook repeats its request every 500 ms, so a hook that was killed
leaves at most one attempt behind.

The first version returned at the activation. An independent model-run test showed that Patroni then promoted while the controller
was still writing the history files of skipped timelines, so that a recovery silently ended early. The hook now waits for the term's
slot, which comes last (`test_hook_waits_until_the_skipped_timelines_exist`). Its timeout restarts while the node's replay advances.
`promote` had the same fault if its notification of the node failed, and now repeats that until it succeeds.

Rejected:

- The controller promotes whichever node holds Patroni's leader key. It would race with Patroni's own promotion on a node
  without the hook, and with a hook that still runs `promote`.
- A node may write its stream's record and seal its witness. It could then place its stream on any log host.

**Cost.** A promotion needs a running controller, and the reason for a refusal is in that controller's log instead of
Patroni's. `promote` still works as the hook. On etcd 3.4.23, any key that can connect still reaches every record; see
`bug-application-certificate-is-superuser.md`.

**Test.** `test_certificate_of_a_node_promotes_only_the_node_that_patroni_elected`. Every Patroni test with `--tls` now gives
the nodes only their own certificates. They replace an expected failure that ran `promote` with a node's certificate on a stream
without Patroni, which is still refused.
