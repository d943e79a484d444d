# `drain` and `move --new-term` succeeded without having done their job

**Found by** independent model-run tests of reconfiguration and of the operator's tools.

**Concurrent drains.** `drain` printed "may be stopped", and another drain then moved a stream onto that host. The second had chosen
the host before the drain began, and a host that is only copying log is in no record. Now the registry write that first names a host,
a join or a claim, also requires that the host's drain key is absent. `drain` writes that key before it reads the records, so either it
sees the stream, or the write fails. Checking the key after the write was rejected, because the host could already have been stopped.

**`move --new-term`** to the stream's present host exited with 0 in the same term, so the step before a downgrade did nothing in a zone
with one log host. Its goal now includes a new term.

**Tests.** `RepairTest.PlacesNoStreamOnAHostWhoseDrainBeginsDuringTheMove` and `test_move_new_term.py`.

**Cost.** One more comparison in those etcd transactions. `RegistryWrite` has the new field `absent_key`.
