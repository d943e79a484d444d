# Overload

## Problem

With its log host limited to 20 MB/s and five times that offered for 25 s, a stream took 32 s to recover, and every write
could end in `TIMEOUT` although the log advanced. The queues were first in, first out and bounded only in bytes: 32 MiB in
the writer, 4 MiB per connection, then the client's own. So the primary always appended the write that was about to expire.
The simulator had a back-off in its clients only to hide this.

## Options

| Option | Result |
|---|---|
| Refuse whenever `is_full` | A failover of 1.5 s, a burst or `redis-cli --pipe` would get errors. Not built |
| Estimate backlog / throughput at each append | At light load the throughput says nothing about the capacity: 100 B per millisecond predicts 100 s for a burst of 10 MB. Not built |
| Refuse while the oldest record is too old | The age lags the backlog, so each pause admits a burst that is the overload factor times longer. Not built |
| **Limit the backlog by throughput, and refuse only in a lasting overload** | Chosen |

A wrong limit only makes a write wait, so it can act early: after one commit that took 1% of the timeout, the backlog may hold
what was applied in the last 30%. A refusal is an error, so it needs evidence: commits later than 20% of the timeout, for 50% of
it. Then `is_full` turns false, `append` refuses what would have waited, and the limit falls to 10%. The database needs no code
beyond handling the error, and its queue and the client's drain at the speed of parsing.

A bulk load is an overload with an unbounded factor, and the server cannot tell them apart. It is refused only if its
commits stay late, which at the defaults takes storage slower than about 35 MB/s.

## Result

`walwitness-bench run workloads/overload.toml`, one run on a busy machine: a link of 20 MB/s, at half its capacity, then
at five times for 25 s.

| | Before (a disk of 20 MB/s) | After |
|---|---|---|
| Commits/s during the overload | Every write could time out | 11,803, which fills the link |
| Writes with an unknown outcome | Not counted | 0; 1,201,033 were refused, and the checker found none of them applied |
| Recovery | 32 s | 1.0 s: the backlog of 0.5 s drains at half the capacity |

## What failed

The simulator's clients no longer back off. One seed in 72,000 then acknowledged nothing, at a capacity of 40 kB/s and a timeout of
500 ms. The first version had four faults:

- The limit had a floor of 256 KiB, which took 6 s to commit.
- The limit applied only while the oldest record was old. Whenever the backlog drained, the whole queue entered it.
- A record that took longer than 20% of the timeout to commit ended the overload.
- Such a record counted as the throughput of one instant, which admitted another as large.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

Its clients speak RESP2, or RESP3
after `HELLO 3`. It serves connections in turn, in slices of 2 ms. It cannot interrupt one command or transaction, so each
step of a failover can wait for one.
