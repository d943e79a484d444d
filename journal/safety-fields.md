# Types for the safety state in a configuration

Seven values that decide promotions and rejoins were strings in `Configuration::settings`. Each had its own parser, with three different results for malformed text, and many files set them by key.

| Option | Result |
|---|---|
| Trailing fields of `Configuration` | A controller or command of 0.3.0 would neither read them nor keep them when it rewrites the record. They would have to be written twice, with a rule for when the copies differ |
| Struct members that both codecs fold into `settings` | The same bytes, but the stored hash of a configuration and the readiness fingerprint iterate over the map, and would silently omit the members |
| **A typed descriptor per value, `SafetyField<T>`, over the map** | Chosen. One codec, one place that lists the fields, and no change of the bytes or the hash |

Only the first option removes the strings. It becomes possible once no supported release reads them.

A new field that 0.3.0 must not drop raises the record's version instead, as `has_parallel_flush` does. One that controllers can restore, such as a member's `failure_domain`, does not.
