"""The lock table grows into the server's spare shared memory, and never returns it."""

import pytest
from psycopg import errors

from lab import wait_until
from module_server import PRELOAD_SETTINGS
from standalone_postgres import query_value

COUNT = "SELECT count(*) FROM payment"


def overflow_lock_table(connection):
    with pytest.raises(errors.OutOfMemory):
        connection.execute("SELECT pg_advisory_xact_lock(generate_series(1, 1000000))")


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_standby_is_promoted_after_an_overflow(postgres_stream, preload_setting):
    stream = postgres_stream.start_default()
    standby = stream.add_standby(**{preload_setting: stream.primary.module_path})
    overflow_lock_table(standby.admin)

    stream.fail_over(standby)

    stream.commit_rows(1)
    statement = "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'SET walwitness.term%'"
    wait_until(lambda: standby.query(statement), "the witness confirms reads")
    assert query_value(standby.connect(), COUNT) == 1


def test_module_does_not_load_after_an_overflow(postgres_stream):
    """`attach` tries LOAD before it changes a setting."""
    postgres_stream.create_primary()
    primary = postgres_stream.primary
    overflow_lock_table(primary.admin)
    client = primary.connect()
    with pytest.raises(errors.OutOfMemory, match="Restart the server"):
        client.execute(f"LOAD '{primary.module_path}'")
    assert query_value(client, COUNT) == 0


def test_module_adds_no_shared_object(postgres_stream):
    """A new module file cannot allocate one on a server whose lock table has overflowed."""
    postgres_stream.create_primary()
    admin = postgres_stream.primary.admin
    admin.execute(f"LOAD '{postgres_stream.primary.module_path}'")
    statement = "SELECT count(*) FROM pg_shmem_allocations WHERE name LIKE 'walwitness%'"
    assert query_value(admin, statement) == 6
