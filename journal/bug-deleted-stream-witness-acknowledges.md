# The witness of a deleted stream acknowledged commits of the next stream

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A log host missed `stream delete`, and the PostgreSQL cluster was attached under another name. When the new witness
died, the old one took its slot and acknowledged a commit, which the next failover lost.

**Cause.** A witness's name on the primary holds only the term, and terms began at 1 under each stream name.

**Fix.** A new stream starts above the tombstones of its `system_id`, as it does above that of its name.

**Test.** `test_postgres_reattach.py::test_witness_of_the_deleted_stream_acknowledges_no_commit`.

**Cost.** `postgres attach` reads every stream's record once more.
