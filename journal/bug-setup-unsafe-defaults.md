# The set-up's roles, SQL and defaults were unsafe

**Found by** an independent model-run test of access control.

| Symptom | Cause | Fix |
|---|---|---|
| The roles logged in through `peer` or `trust` | Other connections reached the later lines of `pg_hba.conf` | Two `reject` lines |
| A user's `format` ran as the superuser | No `search_path` | It is `pg_catalog` |
| The standby logged its password | PostgreSQL logs a changed `primary_conninfo` | The password moves to a file first |
| A controller logged in to a server without TLS | `--sslmode` defaulted to `prefer` | `verify-full` for a new stream, if `attach` has certificates |
| With `--insecure`, anybody read WAL | The flag also turned off the PostgreSQL port's check | Certificates always apply |

**Test.** `test_setup_access.py`, and `test_insecure_flag_does_not_open_the_postgres_port`.

**Cost.** Servers without certificates need `--sslmode prefer`. An upgrade does not change an existing stream's mode,
because a stricter one could stop its commits. A repeated `attach --sslmode verify-full` does, after the readiness check has
passed with that mode (`test_repeated_attach_makes_an_existing_stream_verify_its_servers`). Before, it was refused, and the only
way was to detach the stream.
