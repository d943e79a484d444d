# `drain` and `move --new-term` succeeded without having done their job

**Found by** independent model-run tests of reconfiguration and of the operator's tools.

**Concurrent drains.** `drain` printed "may be stopped", and another drain then moved a stream onto that host. The second had chosen
the host before the drain began, and a host that is only copying log is in no record. Now the drain key is read after the registry write that first names a host,
a join or a claim. `drain` writes that key before it reads the records, so either it sees the stream, or the change sees the key. An attempt then
chooses another host before it has sealed anything, and an addition removes its host again. An addition also reads the key before its join.

The first fix made the key's absence a condition of that write, which [etcd's limit of one comparison](bug-etcd-ignores-permissions.md) no longer permits. Now a
host that is stopped at once can stay listed as joining until a controller starts a new term, as after its crash. If the adding process also
crashes before its read, a controller completes the addition, and the drain must be repeated.

**`move --new-term`** to the stream's present host exited with 0 in the same term, so the step before a downgrade did nothing in a zone
with one log host. Its goal now includes a new term.

**Tests.** `RepairTest.PlacesNoStreamOnAHostWhoseDrainBeginsDuringTheMove` and `test_move_new_term.py`.

**Cost.** One read of etcd beside the poll of the marks. A `move --new-term` that loses this race has claimed a term, so the previous members get a new one.
