# One-byte appends took a hundred times their window in memory

**Found by** an independent model-run review of the design.

**Symptom.** Computed, not observed: while a device is stalled or full, a primary that sends its 4 MiB window in frames of
one byte holds about 400 MiB on the log host.

**Cause.** The journal queued one `Mutation` per append. `PayloadPacker` had fixed only the pinned receive buffers.

**Fix.** The queue merges appends that are adjacent in memory, up to 2 KiB, and the packer makes tiny payloads adjacent.
Payloads above a quarter of their frame's overhead are not packed, so they still take about 15 times their size (computed).

**Test.** `MutationQueueTest.OneByteAppendsTakeLessMemoryThanTheirBytes`.

**Cost.** A record's end becomes durable only with the bytes that were merged behind it, at most 2 KiB.
