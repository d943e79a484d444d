# The cost of confirming a PostgreSQL read

## Problem

With one `SET` statement of the witness per confirmation, 16 `select-only` clients reached 37% of their rate
with `walwitness.confirm_reads = off`, and one `tpcb-like` client was 13 to 17% slower. The targets were 80% and 5%.

The floor is one network round trip per read, less the time in which the statement runs. The `SET` added a
parse, a transaction and four wakeups of idle CPUs: the witness's session, the witness, that session again,
and the reader.

## Designs

| Design | Verdict |
|---|---|
| A datagram from each backend to the witness | Not built. It needs a new port and its own authentication |
| The witness echoes a counter in COPY BOTH mode, two messages in flight | Kept. Alone it gains little |
| The reader and the witness's session poll for up to 200 µs, while their previous wait was short | Kept. This is most of the gain |
| A `SELECT` runs while its confirmation is on its way, with its rows buffered | Kept. These runs do not resolve its gain; it can hide only the statement's own run time |
| Each sleeping reader has a slot by request index, and each woken one helps to wake the rest | Kept. Five times the rate at 90 clients |
| One message in flight | Its two runs had 8 and 27% steal time, and show nothing |
| Poll if either of the last two waits was short | Dropped. No clear gain for `tpcb-like`, and lower at 90 clients |
| Overlap the first write of a transaction block too | Kept, [later](#the-first-write-of-a-block). A volatile function such as `nextval` still waits |

## Runs

PostgreSQL 15, scale 4, prepared statements, loopback, 32 vCPUs, closed loop, runs of 1 s. Each figure is the
rate over that of a run with `confirm_reads = off` just before. That rate itself varied from 59,000 to 164,000
reads/s for 16 clients, so compare only large differences. Steal time was at most 0.4% unless it is given.

| `select-only` | 1 client | 16 clients | 40 clients | 90 clients |
|---|---|---|---|---|
| `SET` per confirmation | | 0.44, 0.39 | | 0.16, 0.14 (2-3%) |
| COPY BOTH | | 0.35, 0.35 | | |
| COPY BOTH, polling | | 1.05, 1.12 | | |
| COPY BOTH, overlap | 0.71, 0.71 | 0.53, 0.54 | | 0.12, 0.12 (2%) |
| COPY BOTH, overlap, polling | 0.88, 0.85 | 1.13, 1.35 | | 0.12, 0.12 (1%) |
| All, with `poll_duration = 0` | | 0.78, 0.74, 0.84 | 0.50, 0.43, 0.34 | 0.46, 0.43, 0.33 |
| **All** | | 1.00, 0.96, 1.11 | 0.91, 0.67, 0.86 | 0.66, 0.76, 0.60 |
| All, polling after either of two waits | 0.90, 0.81, 0.81 | 0.84, 0.85, 1.21 (1-11%) | | 0.48, 0.64, 0.66 (1-5%) |

A ratio above 1 is no gain of the protocol. Our explanation, which we did not verify, is that polling keeps
vCPUs from halting, which shortens pgbench's own wakeups. Across a real network, the round trip bounds the rate.

We expected polling to be the risk with more clients than CPUs. The limit there was the condition variable:
the witness's session signaled every waiter in turn, confirmed or not, which capped the server at 43,000 to
58,000 reads/s. With slots it reached 255,000 to 305,000.

| `tpcb-like`, one client | Ratios |
|---|---|
| `SET` per confirmation | 0.84, 0.83 |
| COPY BOTH, overlap, polling | 1.30, 0.95 |
| **All** | 0.83, 0.82, 0.93, 0.86, 1.22, 1.24, 0.69, 0.76; then 1.17, 0.95, 0.85, 1.00 |
| All, polling after either of two waits | 1.01, 0.91, 0.98, 0.93, 0.89, 0.76 |

**These runs do not show the target of 5%.** The median of the twelve runs is 11% slower, and the commit's flush varies by
more than that. `pgbench -r` puts the cost in the first `UPDATE` (77 to 215 µs) and the `SELECT` (19 to 108 µs)
of a transaction of 2 to 3 ms. The witness's session sleeps through each commit, so that `UPDATE` pays its
wakeup. Polling through the commit would cost a core per primary.

## The first write of a block

Two designs for that `UPDATE`:

- **Wake at `BEGIN`** (commit 94256d6): the witness's session is polling when the request arrives.
- **Overlap:** the write runs during its round trip, and its reply is held. It needs a confirmation within
  `deferral_window`, so a deposed primary runs it for at most 20 ms, and the client gets only 57P03.

Turns of 1 s could not separate them, because the disk's latency drifts by more: overlap alone came first, and both
together fourth of five. Turns of 200 transactions can. Each column is one run, with the primary on the disk.

| `tpcb-like`, one client | Turns of 1 s, 30 s in all: p50 (ms) | Turns of 200, 34 s in all: p50 (ms) | Its rate over `off` | Its busy cores |
|---|---|---|---|---|
| `confirm_reads = off` | 1.60 | 1.66 | 1 | 1.8 |
| Neither | 1.74 | 1.81 | 0.92 | 2.6 |
| Wake at `BEGIN` | 1.67 | 1.71 | 0.97 | 3.1 |
| **Overlap** | 1.59 | 1.65 | 0.99 | 2.6 |
| Both | 1.74 | 1.67 | 0.98 | 2.7 |
| `pg_receivewal`, no module | 1.63 | 1.46 | 1.13 | 1.4 |

Overlap alone is kept. What separates the log host from `pg_receivewal` in the second run is the commit, since `off` has it too.

## What polling costs

`select-only`, 16 clients, two turns of 1 s each:

| | Reads/s | Busy cores | CPU time per read (µs) |
|---|---|---|---|
| No module | 125,000 | 10.8 | 86 |
| `confirm_reads = off` | 127,000 | 10.9 | 86 |
| The default | 123,000 | 13.1 | 106 |
| `poll_duration = 0` | 106,000 | 12.1 | 115 |

A confirmation costs about 20 µs of CPU time per read, the log host's included. Under this load polling is no dearer
than the wakeups that it replaces. For one `tpcb-like` client, confirmations cost 0.8 cores.

A lane polled only after a write, so `select-only` had 0.71 of the rate with `off` (7c0ee50). Since aa79ea1 the log
host polls while it confirms a term, and the ratio is 0.87 to 0.89.

## Transfers

0.3.0 spared the round trip only on tables without foreign keys, and never with `RETURNING`. Payments have both, so a transfer of five statements paid
five round trips before its commit. With a round trip of 1 ms, one client ran 102 transfers/s against 365 with `confirm_reads = off`.

### What a commit can prove

A reply is *stale* if it would differ on a successor that acknowledged a commit before the client sent the statement. A successor needs a seal of the
witness or of this primary. So any message that the witness sent unsealed after the statement arrived proves that no successor existed then. The
echo of a request is such a message. So is the acknowledgement of a record that was written after the statement arrived, such as its transaction's commit
record. Neither involves a clock. It follows that **a commit proves exactly the replies that are still in the server when it is confirmed**. It cannot
prove one that the client already has, because the client may never commit: it reads a balance, refuses the payment and rolls back.

| What the client would see before the commit | Decision |
|---|---|
| Nothing: autocommit, also with `RETURNING`, `WITH` and foreign keys | Hold the replies until the commit |
| Nothing: the client has already sent the next statement, without Sync or Flush | Hold them too. The server would not have flushed them. Whatever ends the pipeline confirms all, and `COMMIT` does so with its record |
| The outcome of a foreign key's check or cascade | It has no reply. A violation is an error, which is held as any other |
| Rows of `SELECT`, `SELECT FOR UPDATE` or `UPDATE ... RETURNING` | Round trip. A row lock on a deposed primary does not stop the successor |
| `INSERT ... VALUES ... RETURNING id` | Round trip. I first took it for the client's own data. But a deposed primary's sequence runs on into values that the successor has given to committed rows. The client's commit then has an unknown outcome, it looks up that ID on the successor, and finds another payment |
| An error, or a row count of 0 | Round trip. These are what a client acts on without a commit |
| A count that can be partial, as for `WHERE id IN (1, 2) AND balance >= 100` | Round trip, for the same reason |
| The only count that the write could succeed with: given values, or one row by a unique key | No round trip, once the transaction has confirmed the term and written |

The last row is the one reply that leaves without a proof, as in 0.3.0. It says only that the write is part of a transaction that may yet commit. That
is all that a confirmed `UPDATE 1` says too, since the failover can follow it at once. And it rests on data that is at least as new as the transaction's
first confirmation. So I kept that confirmation, although the commit would also prove the first write: without it, nothing but `deferral_window`, a clock,
would bound the age of what the write saw.

0.3.0 applied that row to every write without `RETURNING`. A deposed primary could thus answer `UPDATE 0` to a debit that the successor would have
covered. Those statements now take a round trip, so a multi-row `UPDATE` in a `READ COMMITTED` block is slower than before. Writing the argument down also
showed that such a write ended the hold of a `SELECT` that was bound but had not run. It now does so only if the hold has no statement.

### What it gained

`tools/postgres_bench/single_primary.py`: transactions/s in three alternating turns of 2 s, with TLS, two standbys, a **modelled** disk of 200 µs, and at most 0.9% steal time. A polling relay adds the round trip
to loopback's own. 8% of the transfers credit one account. The sessions of the column "0.3.0" load that module, beside this one's exchange with the witness.

| Workload, and round trips besides the commit | Round trip | Clients | `pg_receivewal`, no module | 0.3.0 | Now |
|---|---|---|---|---|---|
| Five statements in turn: 5 before, 3 now | 0.2 ms | 1 | 481/549/461 | 254/230/245 | 312/321/305 |
| | | 16 | 5,052/4,931/5,179 | 3,316/3,273/3,220 | 3,906/3,876/3,634 |
| | 1 ms | 1 | 375/393/388 | 105/111/107 | 145/156/150 |
| | | 16 | 3,810/3,984/3,879 | 1,592/1,642/1,674 | 2,151/2,189/2,206 |
| The same as a pipeline: 5 before, 0 now | 0.2 ms | 1 | 729/791/756 | 322/312/297 | 775/812/784 |
| | | 16 | 7,610/7,490/7,202 | 4,336/4,192/4,170 | 6,965/6,763/6,930 |
| | 1 ms | 1 | 447/464/459 | 115/117/118 | 434/447/455 |
| | | 16 | 4,801/5,039/4,880 | 1,862/1,844/1,882 | 4,624/4,908/5,037 |
| As one statement: 1 before, 0 now | 0.2 ms | 1 | 777/773/791 | 626/650/609 | 825/821/801 |
| | | 16 | 6,783/7,003/7,375 | 6,397/6,611/6,496 | 6,640/7,017/7,007 |
| | 1 ms | 1 | 461/471/473 | 290/294/303 | 476/487/490 |
| | | 16 | 4,953/4,684/4,881 | 3,824/3,821/3,915 | 4,829/4,754/4,764 |
| One read: 1 | 0.2 ms | 1 | 5,409/5,626/5,681 | 1,859/1,891/1,874 | 1,851/1,821/1,875 |
| | | 16 | 76,042/76,602/75,455 | 26,189/26,100/25,185 | 26,141/26,663/26,092 |
| | 1 ms | 1 | 5,578/5,259/6,020 | 718/732/735 | 720/736/730 |
| | | 16 | 73,117/67,082/75,812 | 11,374/11,473/11,324 | 11,289/11,245/11,426 |

With 16 clients, the transfers without a round trip have a higher p99 than in 0.3.0: 9 to 20 ms against 5 to 11. They now queue for the busy account, as they do with `pg_receivewal` (8 to 21 ms).

**Two messages in flight** were enough on loopback. At 1 ms, 16 readers reached only 6,970 reads/s in an earlier run, which is 2.3 ms each: both messages left together, and later requests waited for their
return first. Further messages now leave every 100 µs, which gives 11,300, or 1.4 ms. At 0.2 ms the gain is small, from 23,900 to 26,100. The interval keeps one primary's load on the log host at about what two messages cause at 0.2 ms.

**What stands in the way:** a read needs a message that left the witness after the read arrived, so one round trip is its floor without a clock. It takes 0.32 to 0.40 ms at 0.2 and 1.2 ms at 1; the rest is the relay and three wakeups.
The three statements of the first workload return rows, and have the same floor.

Not built:

- **User-defined functions and triggers in trusted languages.** Their queries pass the hooks, so `SELECT transfer(...)` could lose its one round trip too.
  But a C trigger passes none, and PL/pgSQL caches expressions past the hook.
- **One confirmation for all bytes that had arrived before it.** That would cover any pipeline, but no hook tells when the server refills its input buffer.

`tests/integration/test_postgres_transfers.py` runs each row against a deposed primary whose successor has changed the data. Nine mutations each fail it: no
check of a count of 0, any write as silent, a partial index or a comparison of two columns as a unique key, ignoring triggers, ignoring them in a cascade, no
hold, a silent write that ends a hold, and a commit without a record as a proof. "No hold" first survived, because Parse starts a hold of its own; the test now also
binds prepared statements.

`test_postgres_unanswered_pipelines.py` checks the argument itself: it sends random pipelines while the witness is stopped, and accepts no row, error or count but that of the last row above. It
caught each of the four mutations that it was given. 9,600 further pipelines, on 15 and 18, found nothing.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

The statement must use only sequences and ordinary tables, and call no user-defined function. The tables that it changes
may have no triggers except those of foreign keys. It still takes the round trip in these cases:

- It fails, raises a notice, or is of the third kind and changes no row.
- The replies exceed 8 kB, the client sends Flush, or the transaction writes no WAL.
- It is of the first two kinds, and `exit_on_error` is on or the server's last confirmation is older than
  `walwitness.deferral_window`.

If the confirmation fails in a pipeline, the first buffered statement gets the error, and the transaction aborts.
