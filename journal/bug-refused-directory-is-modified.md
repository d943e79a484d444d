# `walkv` modified a data directory that it then refused

**Found by** an independent model-run test of the clients.

**Symptom.** Started on another stream's directory, `walkv` rewrote both manifests and closed the active segments before it
exited with `wrong_system_id`. No record was lost.

**Cause.** The node checked its metadata after the journal had begun a new run.

**Fix.** It passes the check to `open_journal`, as a log host does.

**Test.** `tests/integration/test_refused_directory.py`.

**Cost.** None. After a crash, recovery still writes the last batches again before the check, with the same bytes. A directory
of an earlier stream of the same name is opened before it is refused, because only the registry shows that.

**Still open:** that case, which changes the manifests and closes segments, but no record. Checking first would make each start
wait for etcd, while `registry recover` needs nodes that answer although the registry has lost their stream.
`test_directory_of_a_stream_of_the_same_name_is_left_unchanged` is expected to fail.
