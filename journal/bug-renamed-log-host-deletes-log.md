# A log host under another name deleted its log

**Found by** independent model-run tests of reconfiguration and of storage.

**Symptom.** The primary was lost, and its log host's disk was started on a machine with another host name. After 30 s
the process deleted the only copy of 200 acknowledged commits as "retired log".

**Cause.** Nothing on the disk named its host. `Stream::is_log_needed` asks whether the configuration lists the process's
name, so every stream looked like one that had moved away.

**Fix.** A stream's metadata records `witness_name`. `open_journal` passes the recovered metadata to a check before it
starts a run, and a log host refuses a directory that has log of another name. The refusal changes neither the
incarnation nor the watermark. Metadata of earlier releases has no name; there `is_synchronized` shows that the host must
be one of the configuration's witnesses. A name in the manifest was considered, but it would also refuse a drained host's
empty journal.

**Tests.** `DataDirectoryTest` in `src/witness/host/data_directory_test.cc`.

**Cost.** One optional field, which earlier releases ignore. A host cannot be renamed until its retired log is deleted.
