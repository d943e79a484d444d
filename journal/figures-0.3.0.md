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
