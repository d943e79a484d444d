# After a lock table overflow, a promoted standby refused every client

An independent model-run test of the PostgreSQL module found it. One "out of shared memory" on a standby, for example from `pg_dump` of
16,000 tables, left it protected; after its promotion every connection failed with "not enough shared memory". `attach` did the same to
a primary that had overflowed.

The module allocated each object at its first use, from the spare memory that the lock table also grows into and never returns.

It now allocates everything at once: at the server's start with `shared_preload_libraries`, and otherwise when the first session
loads it. If that fails, `LOAD` fails, so `attach` refuses before it changes anything, and the error asks for a restart. A separate
mapping would avoid that restart, but needs its own cleanup after a crash, and sessions with an earlier module would not find it.

Test: `tests/integration/test_postgres_shared_memory.py`. A server that has overflowed while an earlier module was in
`session_preload_libraries` needs a restart with the upgrade.

**Cost.** With `shared_preload_libraries` the server reserves 16 KiB. Otherwise `attach` needs a restart of a server whose lock table has
overflowed.
