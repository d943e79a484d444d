# The size estimate of a manifest record omitted a field

`journal_manifest_fuzz` found a snapshot whose encoding exceeded `estimate_encoded_bytes`. The estimate omitted `uncertain_log_ids`, and now counts it.
`EstimateBoundsTheEncodedSizeOfEveryList` shows it.

**Cost.** None.
