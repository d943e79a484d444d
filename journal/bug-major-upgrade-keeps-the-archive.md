# The major upgrade kept the former archive

An independent model-run test of the operator's tools upgraded PostgreSQL 15 to 18 by the manual. `pg_upgradecluster` copies `archive_command`, and the new
cluster starts at timeline 1, so `status` reported the former cluster's timelines as another server's.

The procedure now changes the archive. It has no automated test.
