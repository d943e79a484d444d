# walkv starved, timed out or deadlocked clients without any fault

**Found by** an independent model-run test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| While one connection loaded data at the link's rate, every other client's `SET` timed out | Waiting sessions had no queue. The loader's own reply woke it first, and it refilled the 32 MiB | Sessions that find the node full join a queue, and append one write each in turn | `test_bulk_load_leaves_other_writers_their_turn` |
| A pipeline of 8,000 `SET`/`GET` pairs on an idle cluster got 1,508 timeouts, and other clients got `OVERLOADED` | A request's timeout ran from its arrival, also while it waited for its own connection's reads. Admission control took that wait for a commit delay | The timeout and the reported wait start when the connection's last read, or its backlog of replies, ends. A read that follows a timeout restarts nothing, so an outage still fails a whole pipeline at once | `test_time_behind_own_reads_does_not_count_against_the_timeout` |
| A client that sent 400,000 `GET`s before reading waited forever | Execution stopped at half of `client_memory` in replies, reading stopped at 4,096 requests, and no timer ran | That state closes the connection after `commit_timeout` without a sent byte | `test_client_that_reads_no_reply_is_disconnected` |
| After one overload, bursts 0.7 s apart were refused without end | The permitted backlog was the log applied in the last 500 ms, which is 0 after an idle interval, and each refusal renewed the overload | Throughput is measured over the time with a backlog only | `NodeOverloadTest.OverloadEndsUnderPeriodicBursts` |

Restarting the timeout at any progress of the connection was rejected: one connection that sends more writes than can commit
would then never be refused, and its latency would have no bound. Reading on while the replies are unread was rejected too, because
a client that streams both ways would lose its flow control.

**Cost.** A client that leaves over 128 MiB of replies unread for 5 s, with more requests behind them, is disconnected. No format changes.
