# A standby's restart during a transaction with many savepoints deadlocked commits

**Found by** an independent model-run test of failovers.

**Symptom.** The only standby restarted during a transaction with over 64 subtransactions, which then wrote more than the
cap. The stream stopped at the cap for good. The agent restarted the standby three times, and replaced its data.

**Cause.** Such a standby streams and replays, but admits no connection until the transaction ends. The witness advances a
slot only as far as the node itself confirms.

**Fix.** While the node answers that it is starting, the log that its session has stored does not count against the stream
cap. The slot stays where it is. Advancing it instead would have trusted a session that can belong to a copy. The agent
leaves a starting standby alone while that has replayed all that its WAL receiver streams.

**Tests.** `test_postgres_starting_standby.py`.

**Cost.** The stream can then use space up to the host cap.

**Open.** A transaction above the host cap still deadlocks. If the primary fails meanwhile, the promotion needs
[the agent](bug-standby-without-logins-not-promoted.md).
