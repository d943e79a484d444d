# A cleanly stopped primary got a base backup

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a fast shutdown and a failover, `rejoin` copied the whole database.

**Cause.** The witness had the shutdown checkpoint, so `pg_rewind` found nothing to do, which a rejoin takes for a collision of timeline IDs.

**Fix.** If the shutdown checkpoint precedes the fork, and the log below the fork is the stream's, the rejoin only removes the node's slots
and makes it a standby.

**Test.** `test_cleanly_stopped_primary_rejoins_without_a_copy`.

**Cost.** None. With a broken slot the node still gets a base backup.
