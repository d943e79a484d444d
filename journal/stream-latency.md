# A stream's latency and its round trip

A delayed link raised one stream's median commit from 2.6 to 13.4 ms. Its log host reported 0.5 ms, no metric of the stream changed, and a
witness 30 ms from its primary passed `status --check`. The only latency metric was per host, and began at the receipt of log.

## Measuring the round trip

| Option | Verdict |
|---|---|
| The kernel's estimate (`TCP_INFO`) | Free, but ends at the first proxy or tunnel. The lab's delays are invisible to it too |
| The send time in PostgreSQL's WAL messages | Needs synchronized clocks, whose error exceeds the value |
| A ping on another connection | One more connection and login per stream, and it can take another route |
| **PostgreSQL: time the keepalive that the witness already requests every 100 ms** | Chosen. Replies have no identifier, so they are counted |
| Native: a sequence number that the primary echoes at once | More messages, on idle streams too |
| **Native: the primary returns the witness's clock, advanced by the time for which it held it** | Chosen. It adds 8 bytes to two messages, and the witness keeps no state |

The reported value is the minimum of 30 samples. A mean or a quantile would mix distance with the queueing behind WAL and with stalls of either
side, and `status --check` would fail after each pause. For the same reason only one keepalive is timed at a time: a stall of 3 s would otherwise
fill all 30 samples. The cost is that jitter and loss do not show.

The limit of 10 ms lies between the round trips within a region, at most about 2 ms, and the 30 ms between the lab's regions.

## The latency per stream

The quantiles are computed on the log host and exported as two gauges, because `status` needs them too. A histogram per stream would be 19 series
instead of 2, or 76,000 for 4,000 streams. The gauges cannot be aggregated, so the histogram per host stays.
