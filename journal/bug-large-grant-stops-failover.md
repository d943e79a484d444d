# A large `access grant` stopped every failover

**Found by** an independent model-run test of access control.

**Symptom.** While 1,200 identities were granted, no controller was the leader.

**Cause.** The command kept 16 changes of users and roles in flight. Each invalidates requests and logins that are in
progress, so controllers could not renew their lease.

**Fix.** It changes 12 identities at a time, and then pauses for twice as long as they took.

**Test.** `test_large_grant_leaves_etcd_free_of_changes_most_of_the_time`.

**Cost.** A large grant or revocation spends two thirds of its time in pauses.
