# Types for the safety state in a configuration

Seven values that decide promotions and rejoins were strings in `Configuration::settings`. Each had its own parser, with three different results for malformed text, and many files set them by key.

| Option | Result |
|---|---|
| Trailing fields of `Configuration` | A controller or command of 0.3.0 would neither read them nor keep them when it rewrites the record. They would have to be written twice, with a rule for when the copies differ |
| Struct members that both codecs fold into `settings` | The same bytes, but the stored hash of a configuration and the readiness fingerprint iterate over the map, and would silently omit the members |
| **A typed descriptor per value, `SafetyField<T>`, over the map** | Chosen. One codec, one place that lists the fields, and no change of the bytes or the hash |

Only the first option removes the strings. It becomes possible once no supported release reads them.

A new field that 0.3.0 must not drop raises the record's version instead, as `has_parallel_flush` does. One that controllers can restore, such as a member's `failure_domain`, does not.

## Details that left the manual

These passages describe 0.4.0 in the manual's former wording, and are not maintained.

Release 0.3.0 neither sets nor forwards those two, nor a slot's `sent_bytes` and `is_falling_behind`.

The field `offload` of `Synchronize`, of the responses to `Seal` and `GetSlotTable`, and of a stream's status describes log in an object store.
It has a `store_id` and at most 64 runs, in 16 bytes plus 36 per run. It is empty until every process has the
feature level of release 0.4.0. `Synchronize::verified_lsn` bounds the runs that a witness takes over.
With `should_load_offloaded_log`, a witness ends its log at the last record in the store, and serves that log to the next primary.

One `CheckMark` can carry the marks of many streams in `further_marks`. A log host of release 0.3.0 answers with a
`further_mark_count` of 0, and the sender then repeats the request for each mark. Such a host also reports a constant
`NodeReadiness::fingerprint`, so only a full check finds a change of its credentials.
