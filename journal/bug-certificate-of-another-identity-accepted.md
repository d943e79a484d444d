# A process accepted a certificate of the wrong identity

**Found by** an independent model-run test of access control.

**Symptom.** A database node's certificate was accepted as etcd's, and received the operator's password. A log host ran with
another node's certificate, or reloaded a client-only one, and failed only later.

**Cause.** etcd was checked by host name alone, and a process checked its own certificate only against the CA.

**Fix.** Before each request, the etcd client refuses a server whose common name is another identity. It does not require
`etcd:NAME`, so an etcd with names of its own keeps working. A process checks its certificate's name and purposes at its
start, and a reload refuses another common name.

**Test.** `test_identities.py`.

**Cost.** A controller whose `--name` differs from its certificate ran before, and now does not start.
