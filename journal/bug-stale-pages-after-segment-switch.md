# A promotion just after a segment switch was refused as an older copy

**Found by** an independent model-run test of failovers.

**Symptom.** The witness refused the new primary with "restored from an older copy". With one log host, nothing committed.

**Cause.** A standby replays a segment switch before it has received the padding, so a recycled file keeps its old pages
there. The witness compared the whole last segment. The samples of controllers and rejoins had the same fault.

**Fix.** Every comparison ends at the last page whose header has its own address. Waiting for the padding would not do: a
WAL receiver that reconnects asks for the next segment.

**Test.** `test_stale_pages_after_a_segment_switch_block_no_new_term`.

**Cost.** None.
