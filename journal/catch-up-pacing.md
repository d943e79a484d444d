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
