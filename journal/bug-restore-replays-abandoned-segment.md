# A rejoin from a backup replayed a deposed primary's segment

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `rejoin --restore-command` never ended, if a cut-off primary had archived the segment of the fork and its successor had
not yet archived its own. By reading, a longer abandoned log would have ended the replay with dropped commits in the copy.

**Cause.** A recovery that lacks a timeline's first segment reads the parent timeline's (`XLogFileReadAnyTLI`), also past the fork.

**Fix.** The replay starts only once the witness knows that the archive has the first segment after each fork, and fails after
`--timeout` otherwise. Afterwards the copy's WAL is checked for records past a fork, because the archive can have a gap there.

**Test.** `test_postgres_restored_standby.py`. No test reaches the second check.

**Cost.** Such a rejoin needs a controller's report after a promotion. If it times out, the next one repeats the restore command.
