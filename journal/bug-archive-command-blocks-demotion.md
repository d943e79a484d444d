# A hanging `archive_command` blocked a demotion for good

**Found by** an independent model-run review of the [demotion](bug-switchover-destroys-last-copy.md).

**Symptom.** After a switchover of two nodes, the former primary stayed in its shutdown, and the stream unprotected.

**Cause.** A fast shutdown waits for the archiver. The agent waited for any shutdown, and `rejoin` asked for another fast one.

**Fix.** Once the shutdown checkpoint is written, both stop the server immediately if the same file has awaited archiving for
10 s. The data stays cleanly shut down, and the successor archives the rest. A fixed timeout was rejected, because it would also
kill a command that is working through a backlog.

The archiver now [stops after its current file](slow-is-not-failed.md#the-demotion), so this rule remains for a command that hangs.

**Test.** `test_demoted_primary_becomes_a_standby_although_its_archive_command_hangs`.

**Cost.** A command that needs over 10 s for a file is killed, as after a failover, and can leave a partial file.
