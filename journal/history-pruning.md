# Pruning the term history

## Problem

Each term adds 20 bytes to the configuration. At term 6,541 it passed 128 KiB. The controller had
already activated it, every witness refused it, and no command could reach the next term.

## Options

| Option | Result |
|---|---|
| Refuse the reconfiguration | The stream can never fail over again |
| Drop the oldest entries | 0.1.0 compares histories from their first entries. It would see a divergence at the start, and a primary or witness would discard its whole log |
| Keep only the terms that dropped committed log, and trust each node's committed prefix | Needs every such term to be known. A wrong `--trust-disk` is not, and only the history detects it |
| Keep the entries around each slot, with gaps between | A replica that lags into a gap and is then absent has no entry in common |
| **Drop a prefix, and let the oldest term stand for all log before it** | Chosen |

Two logs with a common term agree before it, so a comparison starts at the later of the two oldest terms.
The oldest term moves to LSN 0. A promotion that loses data can then cut the history below the pruned
point and still keep a term in common with its base; without that, the new primary would discard its own
log. A leading entry of term 0 at the same LSN marks the format, and 0.1.0 refuses it as unordered.

What matters is the last term that a node adopted, not its position: a connected replica can lag below
the oldest timeline. The history keeps 100 terms, up to 1,000 for a slot, and all that fit for the most
advanced active slot. A fixed window of 1,000 would put 20 KB into each save of a witness's slots.

Two things on disk keep an old history, and would have been discarded at the next restart:

- A checkpoint of an idle database. Writing one every few terms would cost a copy of the database, so the
  node records the term since which no history has abandoned its state.
- A witness's archive run. It now records each new history, as the head does.

Pruning begins when the node records and the acting controller's record show support, or when 0.1.0
would stop anyway. A controller of 0.1.0 that is not the leader has no record, and ignores a pruned stream.

## Result

50,000 moves under load in the simulated cluster, then a failover, with no resync
(`WALWITNESS_TEST_TERM_COUNT=50000 controller_test --gtest_filter='*RecordSizeIsConstant'`, 13 minutes):

| Term | 106 | 5,001 | 10,001 | 20,001 | 30,001 | 50,001 |
|---|---|---|---|---|---|---|
| Record, bytes | 3,812 | 4,218 | 4,224 | 4,419 | 4,421 | 4,417 |

The remaining growth is the digits of the JSON numbers. Half of the simulator's seeds keep only 2 terms.

## PostgreSQL timelines

The history files stopped fitting the 48 KiB of adapter metadata after about 700 promotions. The newest
file lists every ancestor, and cannot be shortened: `pg_rewind` compares two histories entry by entry from
the start. The witness now keeps 100 files, and compresses what does not fit. The guess was 8 bytes per
timeline. With random positions zlib needs 10 (51,342 bytes for 5,000), so the limit is above 4,000.
