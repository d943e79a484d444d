# `add-standby` accepted nodes that then blocked every failover

**Found by** an independent model-run test of attaching and detaching.

**Symptom.** A copy with WAL of its own, or with the higher term of a deleted stream, became a member. The stream showed as
protected, but no failover happened. With the first, `--allow-data-loss` promoted the copy and its foreign rows.

**Cause.** The checks compared only timelines, and refused a foreign term only for a new stream.

**Fix.** They also compare the end of the standby's WAL with the primary's, and refuse a term above the primary's. A
promotion compares a candidate that is ahead of the log with the witness, and the witness lets no standby lead it beyond
the primary's own position.

**Tests.** `test_postgres_added_standby.py`.

**Cost.** Four more queries per standby in `attach` and `add-standby`. WAL that the primary has removed is not compared.
