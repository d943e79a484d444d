# The cost of the fixes of 0.3.0

Several fixes touch the commit and read paths. Release 0.2.0 (ac2646d) and 94e49f1 ran alternately, three times each, on an otherwise idle virtual
machine with 32 vCPUs. The table has the medians.

|Case|0.2.0|94e49f1|
|---|---|---|
|One log host at 400,000 commits/s: p99 (ms)|1.72|1.67|
|One `walkv` primary: p50 (ms)|0.95|0.84|
|40 primaries killed: pause (s)|1.41|1.40|
|PostgreSQL, serial writer: rate over that with `pg_receivewal`|0.92|0.95|
|The same for `tpcb-like`|0.98|0.94|
|The same for `select-only`|0.85|0.87|

Three runs do not separate these differences from the noise, so no published figure was changed. The other cases were not repeated.

## The native protocol, before the loop pool

These figures predate the [threads](../docs/architecture.md#lanes) and TLS records of 0.4.0. 51d82b1 is release 0.1.0, and `docs/results/` has the runs. 40 streams commit incompressible 1,500 B records, with two replicas each. Primaries and replicas have no
local disk, and share the machine. A run lasts 20 s, on a journal of 4 GiB. "p99" is the worst stream's,
and "worst window" its p99 in its worst 2 s. The column "0.1.0" has the first figure for that release.

The headline is the highest rate with a p99 of at most 2 ms. The [probe](../docs/benchmarking.md#the-machines-limit) shows the
machine's limit. In an invalid run, the replicas fell behind.

|Case|Thousand commits/s|Cores|0.1.0|Steal (%)|Commit|Target|
|---|---|---|---|---|---|---|
|Incompressible|673/800/617/835/951|4.44/4.59/4.38/4.55/4.76|734/872/644/734/835|0/0/0/0/0|fd4295a|1,200: **missed**; 90% of the probe: not measured|
|TLS|591/734/800/766/872|||0.1/0.2/0.2/0/0|676e3fe||

![The worst stream's p99 against the offered load](native-latency-against-load.svg)
![The log host's cores against the offered load](native-cores-against-load.svg)

|Commits/s|p99|Worst window|Cores|0.1.0|Steal (%)|Commit|Target|
|---|---|---|---|---|---|---|---|
|100,000|1.26/1.13/1.15|1.64/1.43/1.52|3.87/3.83/3.84|1.8/1.28/0.87|0.1/0/0|fd4295a|2 cores: **missed**|
|400,000|2.26/1.67/1.69|4.06/1.84/2.02|4.12/4.07/4.1|2.03/1.36/1.25/11/1.43/1.9|0/0/0|7bb0925||
|800,000|2.69/2.42/2.69|4/2.75/3.31|4.62/4.58/4.71|2.98/2.36/1.8/17/1.82/2.06|0/0/0|7bb0925||
|1,000,000|3.28/2.62/3.21|4.46/5.05/4.46|5/5/5.02|965/2.75/2.79|0/0/0|7bb0925|3 cores: **missed**|
|1,000,000, probe|2.62/2.36/3.28|2.92/2.88/3.64|2.42/2.39/2.25||0/0/0|7bb0925||
|1,000,000, TLS (runs: 3 invalid)|2,986/130/2,483|3,020/155/2,517|6.49/6.98/6.49||0.2/0/0|7bb0925|5 cores: **missed**|
|1,000,000, pgbench WAL|1,376/18.1/277|1,376/28.1/285|4.98/5.24/5.22||0/0/0|7bb0925|2 ms: **missed**|
|1,600,000|12.2/2,449/2,349|35.1/2,483/2,382|5.73/5.2/5.35||0/0/0|7bb0925|1.3x the probe: **missed**|
|1,600,000, ledger|3.38/6.16/5.64|4.16/7.6/6.75|4.74/4.39/4.51|57.7/28.1/2.92/2,282/1,015/1,393|0.1/0/0|7bb0925|2 ms: **missed**|
|800,000, Zipf 1.0|2.02/2.65/2.46|6.03/3.11/2.92|4.7/4.59/4.55||0/0/0|7bb0925|2 ms: **missed**|
|800,000 in bursts|17/18.4/21.5|25.2/25.4/33.5|4.25/4.04/4.08||0/0/0.1|7bb0925|2 ms: **missed**|
|800,000 beside 960 quiet streams|2.72/2.79/4.39|3.8/3.83/6.75|5.6/5.47/5.43||0.1/0.1/0.3|7bb0925|2 ms: **missed**|
|400,000 beside two bulk loads|2.06/2.69/2.98|2.39/3.11/3.28|4.8/4.61/4.6||0/0/0.1|7bb0925|1.25x: **missed**|
|400,000 beside 4 MB commits|1.62/2.03/2.56|2.72/4.03/3.67|4.24/4.21/4.28||0/0/0.1|7bb0925|1.25x: met|
|Quiet streams during overload (runs: 3 with failed commits)|9.7/9.04/10.1||5.71/5.56/5.55||0/0/0.1|7bb0925||
|1,000 idle streams|||0.28/0.27/0.29||0/0/0|7bb0925|0.1 cores: **missed**|

The headline's gain over 0.1.0 is within the noise, but it takes 4.6 cores instead of 9.8. Machines differ: on another
one, alternating with 0.1.0, the p99 was 1.8 to 2.1 ms at 800,000 commits/s, 2.2 to 2.4 at 1,000,000, and 2.9 to 3.3 at 1,600,000
with ledger records (4161a15). The tag `baseline` had 2.4 to 3.0 ms at 400,000, and 8.1 to 193 at 800,000, on 6.3 to 7 cores.
