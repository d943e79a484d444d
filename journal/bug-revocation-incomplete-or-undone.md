# A revocation missed etcd and PostgreSQL, and a renewal undid it

**Found by** an independent model-run test of access control.

**Symptom.** After the documented steps, a revoked operator was still a superuser, etcd admitted the certificate, and log
hosts connected to a revoked primary. Renewing any host granted a revoked one again, or failed on its missing key. A lost
`ca.crl` was replaced by an empty list.

**Cause.** etcd and libpq got no list, and the manual named no reload of PostgreSQL. `walwitness-setup host` granted every
identity that it had ever set up.

**Fix.** etcd gets the list, and a repeated `host` or `node` installs it everywhere. Each libpq connection compares the
server's certificate with the process's list before it logs in; libpq's `sslcrl` would refuse servers of another CA, so
only standbys and agents of a site with one CA use that. The set-up grants an identity once per key, and refuses a revoked
one. A CA that has issued certificates never starts a new list.

**Test.** `test_revocation_ends_new_connections_to_postgres_and_etcd`,
`test_renewal_covers_every_certificate_and_undoes_no_revocation`, `NeverReplacesLostRevocationList`.

**A revoked standby was promoted**, as an independent model-run test of this fix found. The controller reused a connection
from before the revocation, but the new witness refused the node, so a stream of two nodes stopped committing. The
controller now checks the list before each reuse. `test_revoked_standby_is_not_promoted` shows it.

**Cost.** One restart of each etcd member at the upgrade. A repeated set-up no longer repairs access that etcd has lost.
