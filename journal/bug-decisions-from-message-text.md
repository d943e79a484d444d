# A failover lost every failover slot if ten or more were idle

**Found by** an independent model-run test with 100 idle slots on PostgreSQL 17. With five, an agent copied them all.

**Cause.** The readiness check wrote one sentence per slot, the controller cut the text at 1 KiB, and the agent copied slots only if that text ended
with a certain phrase.

**Fix.** No program decides from a text that this project wrote for people. A search of `src/` for substring tests found these:

| Decision | It matched | Now |
|---|---|---|
| The agent copies slots | The end of a replica's problem | `needs_slot_copies`. One sentence names three slots and counts the others |
| `attach` stops waiting for protection | The end of `unprotected_reason` | `PendingRestart::resolves_problems`, which also requires that no other setting is wrong |
| A term's cause in the metrics | The start of `activation_summary` | `StreamRecord::activation_cause` |
| `status` omits a repeated reason, twice | A reason, or a host's name, inside `unprotected_reason` | The conditions under which that reason is written |
| A refusal omits a repeated cause | A substring of the earlier causes | A set of the causes |
| `pg_rewind` has done nothing | Its output | It has written no `backup_label` |

Two interfaces offer nothing but text, and each is classified in one file. etcd gives one gRPC code to errors that need different reactions, such as a full
quota and an oversized request, and identifies them by fixed strings (`registry/etcd_codec.cc`). libpq gives no code for a failed connection
(`postgres/error_cause.cc`). `pg_controldata`, `postmaster.pid` and process titles are parsed as formats.

**Test.** `test_agent_copies_many_idle_slots`, on PostgreSQL 17.

**Cost.** An agent of this release copies no slot until the controller and the log host are upgraded too. The cause of a term that 0.3.0 has recorded is unknown.
