# `stream delete` dropped WAL that a standby needed, and `attach` left a slot behind

**Found by** an independent model-run test of attaching and detaching.

**Symptom.** A standby was down during `stream delete`. The repeated command succeeded, but the standby never streamed
again. Separately, a cascading standby's former slot kept WAL forever on its former upstream.

**Cause.** The failed deletion dropped the primary's slots, and took any WAL sender for a streaming standby. `attach`
dropped former slots only on the primary.

**Fix.** The slots stay until every standby has caught up with the primary, unless `--force` is given. `attach` and
`add-standby` drop a former slot on every node.

**Tests.** `test_postgres_repeated_delete.py` and `test_attach_drops_the_slot_of_a_cascading_standby`.

**Cost.** After a failed deletion the primary keeps all WAL, as the error says, until the command succeeds or is forced.
