# A PostgreSQL primary with a full or hung disk was never replaced

**Found by** an independent model-run test of earlier known limits.

**Symptom.** Nothing committed on a frozen or full file system, while `status` showed a protected stream.

**Cause.** The WAL sender and every check only read.

**Fix.** The witness's check exports a snapshot every second, which creates a file and writes no WAL. If WAL has stayed
unflushed for 5 s, it also commits an empty message. After 13 s in which these hang or fail with ENOSPC or EIO, the primary
is stalled, as a `walkv` node is. A statement timeout tells a hung disk from a lock, because it cannot end the former.
Unflushed WAL alone is no sign, since an open transaction leaves some. A temporary slot as the probe would have competed
with clients for slots.

**A regression.** An independent model-run test of this fix filled the standby's disk too. The controller then tried the
unready standby anyway and sealed the witness. Neither node could write its configuration for a new term, so nothing
committed, not even a `DROP TABLE`; 0.2.0 had kept committing. A stalled PostgreSQL primary is now replaced only by a
standby that passes the readiness check. That also holds if its postmaster hangs.

**Test.** `test_postgres_primary_disk.py`, with a full, a frozen and a separately frozen `pg_wal` file system, and
with a full standby.

**Cost.** One more statement per second and witness. Logical consumers can see an empty message with the prefix
`walwitness`. A full or hung tablespace on another file system is not detected.
