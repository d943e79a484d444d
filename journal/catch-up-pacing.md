# A returning replica must gain

## Problem

The [pacing](segment-lifetimes.md#pacing) cut the rate of reads whenever the tail latency of commits exceeded its limit, down to 32 MiB/s. It assumed that reads were the cause. On a
noisy device a third of the 50 ms windows exceed any limit that is derived from their median, and a device that slows during a catch-up exceeds it in all of them. A standby of a primary with
60 MB/s then fell further behind for good. `status` had a note on the log host, which `--problems` filtered out together with the stream.

## Options

| Option | Consequence |
|---|---|
| A higher constant floor | Right for one number of standbys and one device only |
| 1.25 times the write rate, unconditionally | [Tried before](retention.md#the-first-budget): after a region's outage it overloads the device, and commits queue without bound |
| Serve one replica at a time | Each one's catch-up multiplies the others' lag, so 40 never finish (computed) |
| Pause the reads to measure the undisturbed tail again | Handles a device that slows, but not noise |
| **Until replicas gain, judge by the median** | Chosen. Noise moves the tail, and an overload moves the median: 0.2 to 14 ms [in the outage](region-outage.md) |

The limits for the median are those that the old limits for the tail imply on a quiet device, where the p99 is about twice the median. The median's baseline is also learned at the lowest rate,
up to 20 ms. The ratio is now that of the bytes which readers get, counted per reader; two replicas of one stream had counted as one.

The report no longer depends on the pacing: the witness compares each connected replica's lag with that of 10 s before, so a slow link or a standby's slow disk shows too.

A remaining gap: a device that slows during a catch-up to just below the limit keeps the rate above its minimum, and so keeps its old baseline. `status` reports that replica.

## Result

A region returns after 4 s, at 300,000 commits/s (450 MB/s). PostgreSQL's protocol with TLS, synthetic nodes, no compression; three alternating runs of 14 s on a quiet device, with at most 0.1% steal time.
The second row also has the [larger messages](wal-compression.md#where-and-how-often).

| Pacing | Catch-up, MB/s | Its duration, s | p99 of the first 2 s, ms | Worst 2 s after the return, ms |
|---|---|---|---|---|
| By the tail | 723 / 706 / 676 | 6.5 / 6.9 / 7.9 | 5.8 / 2.8 / 2.7 | 4.7 / 7.1 / 5.4 |
| **By the median** | 884 / 844 / 777 | 4.1 / 4.5 / 5.4 | 2.7 / 4.1 / 2.7 | 5.1 / 5.0 / 5.2 |

The backlog shrinks at 0.7 to 1.0 times the rate at which it grew, against a target of 1. The worst window is about 1.9 times the undisturbed 2.7 ms, against a target of 1.5, and no worse than before.

One real standby returns after 15 s, to a primary with 60 MB/s of WAL in 4,000 commits/s. The lab is on tmpfs, with `--latency-objective 200us`, on a machine with a load average above 150; one run each.

| Build | The standby receives, MB/s | Its lag of 900 MiB |
|---|---|---|
| 0.3.0 | 78 | Stayed at 610 to 760 MiB for 15 of 17 samples, and was 443 after 25 s. Starved in 11 samples, with no problem listed |
| By the median, with compression | 118 | Was gone after 16 s. Never starved |

## The limit was the target

At 400,000 commits/s without a store, the catch-up averaged 1,104 MB/s, where 1,200 would shrink the backlog as fast as it grew. The rate that the median allows was limited to exactly twice the write rate, and it starts lower and backs off
after a slow window, so its average had to miss. With a limit of 2.3, one short run went from 977 to 1,137 MB/s, at the same p99 of 2.2 to 2.9 ms. The limit is now 2.25; that gained nothing in three runs of 20 s, which had 1,069 MB/s (1,047 to 1,190). What holds the rate there was not traced.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

| The reader | Its rate |
|---|---|
| A reconfiguration, or the only connected replica once it is past half the cap | Unlimited |
| A stream with no current replica | At least `--min-catch-up-ratio` (1.25) times its write rate |
| Any other replica | Unlimited while commits meet the objective. As they slow down, twice and then 1.25 times the write rate. All readers together always get 32 MiB/s, or 2 MiB/s each up to 512 MiB/s |
