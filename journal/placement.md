# Placement by load

## Problem

In the fleet, 118 of 120 promotions chose one site, because the most advanced replica always won, if only by a
few bytes. Hosts were ranked by their stream count, so one busy stream weighed as much as an idle one.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What is a host's load? | Its share of `max_write_rate` plus its share of `max_streams` | The rate alone: new streams have none, and would all go to one host |
| Which rate counts in a failover? | An average of about 3 s, not updated while the primary is silent | The last sample, which is 0 by then |
| How do concurrent failovers see each other? | A chosen host carries the stream's rate from the choice on | Waiting for the next measurement |
| When does load beat lag? | Up to 16 MiB of lag, and in steps of about 20% | Exact loads: a nearly idle cluster would promote a lagging replica for nothing |
| When is a host overloaded? | Above a configured rate for 5 s | Commit latency, which hosts do not report, and which rises on all of them when the cause is shared |
| What prevents oscillation? | A target must stay within 80% of its limit, and a host gives up one stream per 5 s | A ban on moving a stream twice, which the margin makes unnecessary |

`load_placement_test.cc` runs these in the simulated environment. Twelve promotions split 3 to 1, within one stream,
between sites whose limits differ that much. [The fleet](fleet.md#one-witness-and-two) has figures from separate
machines, and [remaining-pauses.md](remaining-pauses.md#a-slow-disk) a device that saturates below its `max_write_rate`. `drain` and `stream create` know no rates, and
place by count.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

Among equals within 16 MiB of the log's end, it prefers a machine
  with fewer promotions in progress, and a less loaded witness.

If a host becomes slow at a lower rate, that is its limit for the next ten minutes.
