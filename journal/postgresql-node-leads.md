# Suspicions about PostgreSQL nodes

An independent model-run review listed these. The others became files named `bug-*.md`.

| Suspicion | Result |
|---|---|
| A timeout of 1.5 s skips a demotion's final log | True, and kept: a primary that is silent for that long is failed over anyway, and commits wait meanwhile. The demoted node can now be [promoted with an override](bug-failed-primary-not-promotable.md). `test_demoted_primary_whose_last_log_was_missed_is_promoted_with_an_override` shows both |
| Nodes are not identified by name | Standbys are verified by their logs, so swapping them is harmless. A standby at the primary's address passed for the restarted primary, and beside an empty witness its shorter log would have ended the term. Its `primary_slot_name` now makes it unusable there. Found by reading; `RefusesAStandbyAtThePrimarysAddress` |
| A disk that is over half full blocks the rejoin of the last other node | True, and kept. `pg_rewind` changes files in place, so without room for a copy it would destroy the only database that survives the primary's loss. The agent reports the error, and the operator decides |
| A rejoin waits while another standby holds the stream at its cap | True, and kept. That standby is the last usable replica, and the copy is unusable until the witness has confirmed its log. Breaking the slot first would leave no node that can take over |
| `attach` refuses a copy of another stream's primary that started in the same microsecond | Not changed. Nothing is modified, and a restart of either server ends it |
| A switchover right after `attach` sometimes skips the demotion | Not reproduced in 8 runs on an overloaded machine. A disconnected witness skips it, so [a dropped slot](bug-repeated-configuration-drops-slot.md) may have been the cause; that is not established |
| The test of a downgrade waits for the record's version, which can hide a fault | It does: an operator who downgrades the controllers right after the first log host has no such wait, and 0.1.0 then ignores the stream. The downgrade's steps must always include `move --new-term` after the last drain |
| Patroni's former leader keeps its failover slots | Not reproduced: Patroni 3.0.2 rewinds every former leader of PostgreSQL 16 and later, which removes its slots. By reading, one that is not rewound keeps a slot at its old position, which retains WAL and stops slot synchronization. It would repeat changes, but skip none |
