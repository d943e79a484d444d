# An application's certificate was a superuser, and reached etcd

**Found by** an independent model-run test of access control.

**Symptom.** The `database:STREAM:NAME` certificate that the manual advised for applications logged in as
`walwitness_admin`. It and a monitor's certificate could also connect to etcd, whose release 3.4.23 executes nested
transactions and alarms without a login.

**Cause.** Applications had no role of their own, and `pg_ident.conf` matched every name of the stream. etcd admits every
certificate of its CA.

**Fix.** `application:STREAM:NAME` uses only the Redis port. `pg_ident.conf` matches the whole subject, and requires
`OU=postgres-node`, which only the set-up's node certificates have, so certificates already given to applications lose
the login too. A list of node names would need an edit on every node for each new one. Certificates of applications and
monitors have a critical extension that OpenSSL knows and Go does not, so etcd refuses them with no change of its
settings. A second CA would have needed new files on every machine.

Database nodes and log hosts must still connect; see [the bug that this left](bug-etcd-ignores-permissions.md).

**Test.** `test_only_certificates_of_nodes_log_in_and_no_function_of_a_user_runs`,
`test_application_uses_only_the_client_port_of_its_stream`, `test_each_identity_has_only_its_registry_keys`.

**Cost.** A new identity. Nodes need a repeated `walwitness-setup node`. Earlier certificates of monitors and applications
reach etcd until they are revoked.
