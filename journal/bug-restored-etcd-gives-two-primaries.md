# A restored etcd gave two primaries

**Found by** the simulator, and repeated on real processes by an independent model-run test.

**Symptom.** Two log hosts voted. One was down while the stream got term 2, and the other was unreachable after etcd's
restore. A second primary got term 2. `registry recover` then chose one by revision, and 20 acknowledged writes were lost.

**Cause.** Exactly half of the votes suffices, and two halves need not intersect. The recovery compared only terms and revisions.

**Fix.**

- The key `cluster` stores etcd's own cluster ID, which the runbook's restore changes. Every response of etcd has that ID, so
  the check needs no request and no permission. A controller repeats it after its claim, since its watch can lag.
- An update that sees the ID change is not repeated. Three edits that accepted any record that was not newer now require the
  one that they were decided on.
- The recovery refuses a stream if a term had two primaries, or a node has commits outside the newest history.

A later independent model-run test found that `stream set` and the `replica` commands did not read the key, and so edited a
restored record until a log host reported. They now read it; see `test_registry_restore_with_edits.py`.

**Still open.** A copy of etcd's files, or a reused token, keeps the ID. The surviving half then sees exactly what it would see
if the other zone had failed and etcd had lost nothing, so no check can refuse the one and fail over in the other. A strict
majority would end failovers with two zones. An edit that such a restore delays can also take the revision of a lost one, which
restarted log hosts do not notice; `test_registry_restore_with_edits.py` has that as an expected failure.

**Tests.** `test_registry_restore_with_tied_votes.py`, where the open case is an expected failure. Half of the simulator's rollbacks
change the ID, and those run with any votes, drains and cancellations.

**Cost.** One new key. After a restore with a new token nothing is reconfigured until `registry recover`, even if the snapshot was current.
