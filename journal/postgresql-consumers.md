# Holding replication consumers at the confirmed position

## Problem

A WAL sender sends what the primary has flushed, which precedes the witness's flush. With the primary cut
off from its log host, two `pg_recvlogical` clients received a commit that was still waiting, and after a
switchover a subscriber kept two payments that the new primary lacked. The module was no help: `PostgresMain`
passes `!am_walsender` for `session_preload_libraries`, and its hooks ignored WAL senders anyway.

Only the chosen designs were built. The others were rejected from the server's source.

## WAL senders

| Option | Verdict |
|---|---|
| `synchronized_standby_slots` | Only 17 and later, only failover slots, and no physical standby |
| Wait for the LSN in each message | A change carries its own LSN, so all but the `COMMIT` line of an unconfirmed transaction would be sent |
| Wait for the flush position at each message | Correct, but costs a round trip per message under load, also for old log |
| Wait until the witness has passed `MyWalSnd->sentPtr` | Chosen. That is the start of the record being decoded, and the witness confirms only whole records |

- Keepalives are held too. A consumer stores their position and would resume the new primary's log there.
  Lowering the position instead would keep `WalSndDone` from ever finishing a shutdown.
- A hold has no timeout, because an error would disable a subscription with `disable_on_error`. The module
  therefore sends keepalives itself, and reads `postmaster.pid` to notice a shutdown: `got_STOPPING` is static.
- A physical message is split at the confirmed position. Held whole, it would keep a new standby up to
  128 kB short of the position that `add-standby` waits for.
- A WAL receiver cannot be told from `pg_basebackup` before its first reply, so the exemptions go by
  `application_name`. Holding base backups would deadlock a stream whose commits wait for a replica.
- A switchover without the witness needs the sealed primary's unconfirmed end. That candidate is exempt, and
  its own module refuses reads meanwhile.

With `session_preload_libraries` alone, an inactive logical slot already makes the stream unprotected. Its
consumer can connect during a partition, when the witness sees nothing.

## The SQL functions

| Option | Verdict |
|---|---|
| Wait after the call | `get_changes` has advanced the slot, so a timeout would lose the changes |
| Wait before the call | The function samples the flush position later, by itself |
| `fmgr_hook` | `fmgr_info` does not consult it for built-in functions |
| A constant `upto_lsn` from the planner hook | Wrong in a cached plan, and misses inlined SQL functions |
| Replace the function pointer in the executor's state, and lower `upto_lsn` at each call | Chosen. `object_access_hook` counts the calls, so one that the walk misses is refused |

## `synchronized_standby_slots`

Keeping a standby's former slot is no fix, since it no longer advances. Our first guess was to list
`walwitness_retention` instead, and decoding still hung: that slot stays behind by the overlap that a new
witness compares. Hence `walwitness_confirmed`.

## Slot synchronization

The standby's worker sends SQL to `primary_conninfo`. Listing the primary as a second host would also let the
WAL receiver fall back to it. Forwarding SQL would give a standby's login the witness's role. The witness
instead answers the worker's three queries from rows that it reads each second.

## Routing

Refusing connections to an unconfirmed primary would fail clients that a short outage of the witness only
delays. Really setting `default_transaction_read_only` would have to be undone inside transactions. The module
changes only what clients inspect: the parameter's status message, and `SHOW transaction_read_only`. After a
failover, a multi-host client reached the new primary in 1.0 s; before, it chose the old one for a minute.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

- On a primary that subscribes to another server, a table's initial synchronization commits before it drops its slot on
  the publisher. After a failure in between, the next apply worker drops the slot.
