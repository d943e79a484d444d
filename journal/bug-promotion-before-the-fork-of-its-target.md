# An override promoted a standby with an invalid history

The simulator found it with `--postgres --separate-markers`, and the real system repeats it.

A lagging standby had the history file of a new timeline, but not the log up to its fork. The primary and its witness were then lost, and
`promote --allow-data-loss` chose that standby. The witness refused the new primary's history file, so it never served.

**Cause.** PostgreSQL lists its recovery target as the new timeline's parent, also if the replay has not reached it. The parent then ends before it begins.
The promotion's `recovery_end_command` removed only a parent of exactly no length.

**Fix.** That command now ends the file with the timeline that contains the fork, which covers both cases. The simulator's model of the command
follows it. `test_postgres_unreached_timeline.py` shows it.

**A crash.** An independent model-run test of this fix killed the startup process while the command ran. The restart does not repeat the command, so that
file stays. The parser [now accepts it](bug-recovered-copy-cannot-be-attached.md); see `test_standby_that_crashes_in_that_promotion_serves`.

**Cost.** A promotion runs `awk` and `cmp`.
