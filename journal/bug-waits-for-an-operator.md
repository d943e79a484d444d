# States in which a stream waits, and suspicions that were refuted

**Found by** an independent model-run review of the journal and the documents. Each entry was settled by reading the code, without a new experiment.

## Waiting is the only safe behavior

| State | Why |
|---|---|
| `registry recover` was interrupted | It has deleted the hosts' reports and rewritten some records, so nothing else shows which streams are still old. `status` names it, and the command can be repeated |
| One log host reports a rollback | With two zones, one host can be the only one that saw a lost term. A vote on reports would overrule exactly that host |
| Hosts with more than half of the votes do not answer | They can hold a claim that etcd has lost. `drain` declares them lost |
| Both members of an interrupted attempt are unreachable | A registry that was restored to between a claim and its activation is the same record, and only those two know whether they served |
| The primary and one of two witnesses are lost | The lost witness may have acknowledged commits that the other lacks |
| Both members restart, and one stays away | The other's disk cannot show that it is current |
| A node restarts without etcd's quorum | Its disk may be old, and only the registry knows the active term |
| etcd is lost while only a database node has adopted a term, and that node restarts | No process has that term's configuration. The recovery cannot tell this from a witness that served and has not registered. If no witness served, emptying the node loses nothing, since it resyncs |

## Refuted, or without a loss

| Suspicion | Finding |
|---|---|
| `BeginResync` releases log before a snapshot source exists | It does, but only log that is no longer promised. A node resyncs by itself only if its slot is broken or its state is unusable. An operator's resync needs a usable substitute, or `--force`, which is the rule by which a slot breaks |
| A replica with a full disk is promoted | The readiness check writes to its disk every 5 s, and a failover prefers replicas that passed. A disk that fills after the last check costs one more failover |
| A failed checkpoint deposes a primary | `StallDetector` reports the disk only while the log is also full or unwritten for all of `stall_timeout`, so commits did wait that long |
| A saturated device loses all its streams at once | Each of their commits waits for it, so each is moved for its own latency. Nothing is lost |
| A replica that returns on an old disk during a reconfiguration must resync | The same disk costs that just after the reconfiguration. It is never sent a gap |
| A copy of a native node takes the place of the stopped original | That is a return on an old disk: it has a new incarnation, and catches up before it serves or is promoted |
| A batch of writes succeeds under etcd's quota alarm | Its reported outcome is correct, and no rule depends on the refusal |
