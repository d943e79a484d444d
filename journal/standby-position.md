# Where a PostgreSQL standby's log ends

## Problem

The driver took `pg_last_wal_replay_lsn()` for a standby's position, and the names in `pg_wal` for its
timeline. Three reproductions showed that neither is what the standby holds:

| Case | Result in 0.1.0 |
|---|---|
| A 24-byte record ends the log | No promotion finishes |
| A reader blocks replay | `--allow-data-loss` dropped 1,000 commits that were on the standby's disk |
| A standby restarts after it replayed past a fork | It serves the abandoned rows and counts as active |

Options marked "not built" were rejected by reasoning, not by measurement.

## The record that is never replayed

`WaitForWALToBecomeAvailable` (xlogrecovery.c) waits until `RecPtr < flushedUpto`, and the reader first
asks for a record's 24-byte header. If the record is only a header and ends the log, the two are equal.
Longer records need no second wait, because senders split a record only at a page boundary. The
module's marker is such a record, and so is a segment switch in the last 24 bytes of a segment, so a
longer marker would not have been enough.

| Option | Result |
|---|---|
| End the WAL receiver, so that replay reads `pg_wal` | Not built. `pg_terminate_backend` ignores auxiliary processes, and the other ways change settings that an abandoned attempt leaves behind |
| Promote as soon as the log is received | Not built. A long replay or a damaged record would then surface after the activation |
| Wait for replay, except for a last record without data | Chosen. A promotion reads `pg_wal` to its end |

## Received log

`pg_last_wal_receive_lsn()` is a record end unless it is a page boundary. A status reports it as it is,
but counts only a known record end as committed, since slots are derived from that. A seal needs the
exact end. At a page boundary, and after a restart, when the function returns NULL, it unblocks replay
and waits. If replay is still advancing at the timeout, the attempt fails instead of dropping the rest.

When both members were lost, no node supplied the timeline history either, so the new witness could copy
from no standby. The sealed standby with the longest log now does.

Setting `max_standby_streaming_delay = 0` would not end a wait that has begun: the startup process reads
its settings only between records. No view names the holder of a buffer pin, so the driver ends every open
transaction, and only while the startup process waits for one.

## Divergence

With the new history file in `pg_wal` but no segment of the new timeline, a restarted standby falls back
to the old timeline's segment and replays past the fork. It then streams the new timeline, which it can
never apply. PostgreSQL refuses to start only if `minRecoveryPoint` has passed the fork, and that
advances only when a buffer is written.

| Evidence | Result |
|---|---|
| A valid record at the fork in the old timeline's file | Exact for a stopped standby's next start, so `rejoin` uses it. A running standby that followed the new timeline can have such a file too |
| The witness checks that `apply_lsn` is a record end | Not built. Equal record sizes defeat it |
| `CHECKPOINT`, then `pg_control_recovery()` | Not built. It writes every dirty buffer |
| `IDENTIFY_SYSTEM` on the standby | Chosen. It is the only command that returns the replay timeline. The driver asks once per timeline, and only while the control file is behind |

A standby that has not fetched the history file shows nothing at all. Its promised term does: if that
precedes a promotion with data loss and its log passes the start of the next term, it is unusable until a
controller has compared its last bytes with the witness's.

A first guess was that the module's check of the replay timeline would suffice. The test for a standby
without the history file still read the abandoned rows: it streams the old timeline, and the witness
confirmed an end of log that belonged to the new one. The witness now confirms only on the newest timeline.

## Connection settings

An allowlist of keywords dropped whatever it did not know. Worse, libpq 15 fails to parse a string with
`require_auth`, and the failure dropped every keyword. The list now names what is replaced, and the
parser accepts unknown keywords. Keeping `channel_binding=require` made SCRAM-SHA-256-PLUS necessary.
