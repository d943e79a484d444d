# Read load blocked a failover for as long as the readers ran

**Found by** an independent model-run test of the core under load.

**Symptom.** With 15 to 60 `READONLY` connections that each ran `SCAN ... COUNT 50000` on the only replica, the primary's death
stopped commits until the readers ended, although `status` had shown the stream as protected. The same load on a primary blocked
the replacement of a dead witness. About 1,000 connections with pipelines of `MGET` did it too.

**Cause.** One loop iteration executed every received request of every client. The node got one socket read, disk completion or
RPC step per iteration, so its probes exceeded their timeout of 1 s, and it received 0.1 MB/s of log.

**Fix.** `SessionScheduler` gives all sessions together 2 ms of parsing and execution, and then the loop polls again. A session
that finds the slice used is not read, and waits in a FIFO queue; that wait does not count against `commit_timeout`. A request
cannot be interrupted, so after a slice of over 10 ms the node alone gets a quarter of the excess, up to 500 ms. A replica also
skips the reads inside a logged transaction, whose replies nobody awaits.

Longer probe timeouts were rejected, because an iteration had no bound. Refusing reads on a candidate would help neither the probe
before the claim nor a primary. A limit on `COUNT` would leave `MGET` and transactions.

**Measured.** The three scripts committed again after 1.1 to 2.7 s in 9 of 9 runs, with read latencies of 0.5 to 2.8 s. With
single transactions of 1 to 2.5 s each, three failovers took 3.6 to 6.2 s. Both figures are from a version that delayed after 2 ms
instead of 10 ms. Its `redis-benchmark` throughput was 0.4 to 2.9 times the old one's on an overloaded machine, which shows nothing.
The final version took 1.4 to 1.9 s in one run of each script.

**Tests.** `test_kv_read_load.py` and `CommandsTest.ExecutesOnlyTheWritesOfATransactionWhoseReplyIsDiscarded`.

**Cost.** Requests of over 10 ms lose up to a fifth of their throughput. A waiting connection holds up to 256 KiB of input, which
counts against `--client-memory`. One long command still delays each step of a failover by its own duration.
