# A deposed primary changed its subscriptions' slots

An independent model-run test of the connectors found two cases in which a partitioned primary still reached its publisher.

- The publisher updated a row that only the successor had. The deposed worker found no row, wrote no WAL, and confirmed the
  change, so the successor never received it.
- A table synchronization dropped its slot, and only then waited in its commit. The successor's synchronization failed forever.

Both act on the publisher without a commit, and the module checked only commits. It now wraps the worker's connection, and confirms
the term before the worker connects, reports a position or runs a command. A worker without a confirmation exits after
`confirmation_timeout`, which frees the slot for the successor. A confirmation at each commit without WAL would cost more round trips,
and would miss changes of tables that only the successor subscribes to.

The server drops the slot before it commits (`process_syncing_tables_for_sync`), so a failover between the two left the second case, as
an independent model-run test of this fix showed. The module now commits when the worker stops streaming, just before the drop. That alone
would trade the error for a slot that silently retains WAL. So each apply worker first drops the subscription's inactive
synchronization slots whose table no longer needs one. The worker keeps its lock on the subscription across
that commit, because a waiting `DROP SUBSCRIPTION` would otherwise end it before the drop. A commit inside the drop's command was rejected by reading: it would free the
command's text. This costs one query to the publisher per start of an apply worker (`test_postgres_table_synchronization.py`).

Test: `tests/integration/test_postgres_deposed_subscriber.py`. Each report to a publisher costs one round trip to the witness.
