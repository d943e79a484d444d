# The PostgreSQL adapter

PostgreSQL has no terms, does not validate a standby's reported position, and reuses timeline IDs.
The core assumes that a term identifies the bytes written in it. The adapter has to restore that
assumption. The behavior is in `docs/postgresql-protocol.md`.

## Where a term ends when the primary stays

The core ends a term at the higher `flush_lsn` of the two members, and the next witness copies the
difference. Reading the copy path showed that this loses data with PostgreSQL. A primary that was
restored from a snapshot writes new WAL on the same timeline as soon as it starts. Once it passes the
witness's end, the copy would append its bytes to the witness's, and the overlap check would then
compare the primary with its own bytes and pass.

| Option | Result |
|---|---|
| Compare an overlap in the log source | Rejected. A part that straddles the old witness's end comes whole from the primary, so the overlap can lie before the fork |
| Record in the metadata the last term that a witness confirmed, and trust only the primary beyond it | Rejected. It covers a new timeline but not equal timeline IDs, and the witness cannot serve those bytes until it has reached the primary |
| End the term at the witness's log whenever that log is current | Chosen. Nothing above it was acknowledged, and the rest arrives through the checked path |

## When standbys learn of a timeline

A standby never fetches a history file twice, and two promoted nodes can choose the same ID. Serving
a timeline as soon as it is validated leaves a window: if that primary dies before its first record
is stored, its successor can reuse the ID. So the served timeline is the one that wrote the last
stored byte. That also needs no special case for a log that `--allow-data-loss` truncated.

## Size of the history files

Each file repeats its parent, so storing them whole is quadratic, and passes the 48 KiB of adapter
metadata before 50 promotions. Each is stored as a shared prefix and a suffix. A test stores 700.

## Slot positions

A standby's flush position can be a page boundary inside a record that began segments earlier, and it
restarts from that record's segment. Its apply position is a record end, but stands still under
`recovery_min_apply_delay`, and `pg_receivewal` reports none. So the sender remembers the record ends
that it sent, and moves the slot to the last one that the standby has flushed. A standby that keeps up
is always sent log up to `commit_lsn`, which is a record end, so only catching up scans bytes.

## The overlap

A log that ends at a segment boundary usually ends in the zeros of a switch, where 64 KiB prove
nothing, so that whole segment is compared, by SHA-256. Keeping the previous segment for every slot
at a boundary would make a new stream backfill WAL from before its origin, and break its slots if the
primary lacks it. It is kept only as far as it was written in the current term.

## WAL on the primary

Reporting the slowest standby's position as the flush position is impossible, because that field
acknowledges commits. `wal_keep_size` keeps its full amount at all times. A second streaming
connection would send the WAL twice. The witness calls `pg_replication_slot_advance` on a second slot,
over the SQL connection that checks the settings.

That connection also solved a second problem: a throttled witness reads no keepalives, so its primary
would look dead. Answers to the checks stand in for them. The first version missed that the preload
module holds or refuses the statements of a role outside `pg_monitor`, exactly when the checks matter.
The module now exempts catalog queries of replication roles.

## Latency against pg_receivewal

An earlier form of `tools/postgres_bench/compare.py`: PostgreSQL 15, primaries on tmpfs, 1,400-byte rows, no
standbys, alternating runs of 1 to 2 s on a shared 32-vCPU machine.

The gap to `pg_receivewal` followed
the number of thread wake-ups. One serial client, p50 in µs, CPU steal at most 0.1%:

| Witness | Witness, three runs | `pg_receivewal` beside them |
|---|---|---|
| Shard, journal and writer threads (first series) | 1,070, 984, 1,123 | 686, 666, 707 |
| The same (second series) | 1,160, 1,200, 1,345 | 692, 710, 794 |
| The journal's thread writes | 951, 844, 820 | 717, 782, 818 |
| The journal's thread writes, and is the only shard | 716, 807, 775 | 786, 760, 644 |
| The journal's thread writes, `--poll-duration 300us` | 592, 477, 1,052 | 793, 659, 609 |

40 primaries with 8 open-loop clients each, when the journal's thread writes. p50 / p99 in ms, and CPU
steal:

| Commits/s | No standby | 40 `pg_receivewal` | One witness |
|---|---|---|---|
| 20,000 | 0.60 / 2.3, 5.0% | 3.08 / 12.8, 8.0% | 2.30 / 10.3, 8.2% |
| 20,000 | 0.50 / 1.5, 3.7% | 2.65 / 11.1, 6.5% | 2.44 / 14.8, 7.1% |
| 20,000 | 0.58 / 2.0, 5.5% | 4.59 / 17.1, 11.9% | 2.43 / 9.6, 9.0% |
| 40,000 | 0.51 / 2.5, 7.8% | 7.79 / 52.0, 7.2% | 3.64 / 26.9, 6.2% |
| 40,000 | 0.55 / 2.9, 8.5% | 7.45 / 50.8, 8.1% | 3.97 / 37.6, 7.7% |
| 40,000 | 0.57 / 6.5, 10.1% | 102 / 319, 7.7% | 3.56 / 20.6, 6.3% |

An earlier series with a writer thread, at a steal of 0.9 to 3.4%, gave a p50 of 4.30 and 3.00 ms
against 4.33 and 5.87 ms at 40,000 commits/s. At an offered 120,000, both completed 66,000 to 73,000;
the cause of that common limit was not isolated. Neither reached a median of 2 ms in any run, so the
throughput at that median is not measured.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

It stores the newest 100 history files, so that standbys can connect while the primary is down. Near their limit of 48 KiB
the stream is unprotected, and beyond it the primary is refused.

libpq makes every login, with its variables from the environment, but without `hostaddr` and GSSAPI encryption. Receiving
is fastest with TLS 1.3 and AES-GCM, which PostgreSQL chooses by default.
