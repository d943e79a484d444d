# The streams' WAL segments fill the journal

## Symptom

With 400 PostgreSQL streams on a journal of 4 GiB, all commits stopped after 6 to 10 s, and never resumed.

## Cause

A standby restarts at the beginning of its WAL segment, so a stream keeps up to 16 MiB below its slots. Caps measure lag from the slot, so none of
them counted that log. A stream releases it only when its slots cross the next boundary, which needs further appends. Once the journal was full, every
stream waited for space that only an append could free. Compaction and eviction had nothing to free: all that log was live, and no slot lagged.

50 synthetic streams at 60,000 commits/s on 512 MiB (tmpfs) reproduce it. **Release 0.3.0 has the same fault:** it stopped in the fifth second at 119% of the
usable space, and 0.4.0 before this fix at 122%. No slot broke in these runs, so broken slots were not the cause. Streams that start together are the worst case; at
random offsets they need half as much on average.

## Options

| Option | Consequence |
|---|---|
| Drop the start of the segment when space is short, and fetch it again on demand | It is needed exactly when the primary is gone. Not built |
| Let only the streams near a boundary append, as the banker's algorithm does | No deadlock, but the others' commits wait for seconds. Not built |
| The controller counts 16 MiB per stream | It does not know `wal_segment_size` or the host's devices, and a standalone witness has no controller. Not built |
| **The witness reserves a segment per stream** | Chosen. `Synchronize` carries the size, so the refusal comes before a term starts, and the controller tries another host |

Reservations may take 3/4 of the usable space. The host cap counts their unused part as live, or a lagging stream could take the space that the others will need.

A stream's present witness never refuses it. An overcommitted host works while its streams' offsets are spread, so a refusal after an upgrade or a restart would
cause an outage to prevent a possible one. Such a host reports its streams as unprotected, and **can still stop**.

On the same journal, 17 streams commit 80,000 times a second without a failure, and the eighteenth is refused.
