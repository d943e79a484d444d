# `registry recover` stored a superseded record

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Four cases, each after a restore of etcd:

- The witness of a PostgreSQL promotion had lost its disk. The recovery stored the snapshot's term, and the controllers
  stopped and rewound the real primary. 1 of 231 acknowledged rows was lost.
- The witness of a deleted stream had lost its disk. The stream came back, and took over the nodes of its successor.
- The snapshot lacked a `walkv` stream, and its witness had lost its disk. No recovery was possible.
- A PostgreSQL standby had changed its address, and got the old one back.

**Cause.** The recovery trusted the newest configuration that it found, and checked it against no other evidence. Marks only
raised `claimed_term`. A PostgreSQL node reports only the term that it is asked about. Nodes were asked only if a known
configuration named them, at the restored address.

**Fix.**

- Every log host keeps the newest configuration that it has seen in the registry, in memory, and reports it.
- Registered native nodes are asked if a term is missing, and a PostgreSQL node is asked about the term that it has promised.
- If a mark or a primary shows a later term than any configuration, the stream is not recovered, and the error names the choices.
- A mark without an active term proves that every term below its `claimed_term` is deleted.
- A PostgreSQL node's record takes the recovered address, if the registry had lost a change of it.

**Tests.** `test_postgres_registry_recovery.py`, `test_registry_recovery_from_databases.py` and
`test_postgres_reattach.py::test_recovery_does_not_revive_the_deleted_stream`.

**Cost.** One optional field in `GetConfigurationResponse`. If the witness's disk is lost and every log host has restarted,
a PostgreSQL stream must be deleted and attached again. Storing whole configurations with the marks would avoid that, but
every claim would then write the histories of all streams.
