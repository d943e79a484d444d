# Readers that retried stretched a failover to 34 s

**Found by** an independent model-run test of failovers.

**Symptom.** With `max_standby_streaming_delay = -1` and a pool of clients that retried, a protected stream took 17 to
34 s to fail over.

**Cause.** The controller ended the blocking sessions once per poll, and their successors blocked the next record.

**Fix.** It first sets `walwitness_standby.unverified_log`, so the module refuses reads until the node is promoted or a
controller has verified it. Changing `max_standby_streaming_delay` instead would have overwritten the operator's value,
with nothing to restore it after an interruption.

**Test.** `test_reader_that_retries_cannot_block_replay_again`.

**Cost.** A candidate whose readers block its replay answers 57P03 during the promotion. Without the module, retries
still delay it.
