# A PostgreSQL primary with a full or hung disk was never replaced

**Found by** an independent model-run test of earlier known limits.

**Symptom.** Nothing committed on a frozen or full file system, while `status` showed a protected stream.

**Cause.** The WAL sender and every check only read.

**Fix.** The witness's check exports a snapshot every second, which creates a file and writes no WAL. If WAL has stayed
unflushed for 5 s, it also commits an empty message. After 13 s in which these hang or fail with ENOSPC or EIO, the primary
is stalled, as a `walkv` node is. A statement timeout tells a hung disk from a lock, because it cannot end the former.
Unflushed WAL alone is no sign, since an open transaction leaves some. A temporary slot as the probe would have competed
with clients for slots.

**Test.** `test_postgres_primary_disk.py`, with a full, a frozen and a separately frozen `pg_wal` file system.

**Cost.** One more statement per second and witness. Logical consumers can see an empty message with the prefix
`walwitness`. A full or hung tablespace on another file system is not detected.
