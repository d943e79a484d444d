# A base backup succeeds and does not recover

An independent model-run test of the operator's tools ran `pg_basebackup` back to back through a switchover. In 3 of 5 runs, one exited with 0 and its recovery failed with
"WAL ends before end of online backup". No commit of the stream was lost.

**Cause.** The former primary runs on between the seal and its stop. The backup writes its end record there, past the fork, and waits for no witness.

**Open; no fix was built.** A backup cannot always wait for the witness: at the cap, or without an active standby, the witness takes no log until the standby
that this backup creates streams. A confirmation of the term would not cover an end record that a later failover drops. A wait only while the stream is not throttled was
not tried. The manual now asks for a new backup after each promotion. `test_postgres_backup_past_the_fork.py` is expected to fail.
