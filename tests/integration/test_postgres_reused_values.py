"""A successor must not assign a transaction ID or a sequence value that a client has seen."""

import pytest

from postgres_stream import pause_witness
from standalone_postgres import query_value

INSERT = "INSERT INTO payment VALUES (1)"


@pytest.fixture
def stream(postgres_stream):
    # The long delay keeps the WAL writer from ending the interval in which a crash loses a record.
    postgres_stream.create_primary(wal_writer_delay="10s")
    postgres_stream.attach_with_module("shared_preload_libraries")
    postgres_stream.standby = postgres_stream.add_standby()
    postgres_stream.commit_rows(1)
    return postgres_stream


def replace_primary(stream):
    """Returns a connection to the successor."""
    with pause_witness(stream):
        stream.primary.crash_server()
    stream.fail_over(stream.standby)
    return stream.primary.connect()


def test_later_commit_is_not_below_the_xmin_of_a_snapshot(stream):
    """An outbox consumer takes the rows below xmin as final, and continues from there."""
    client = stream.primary.connect()
    for _ in range(3):
        client.execute(f"BEGIN; {INSERT}; ROLLBACK")
    xmin = query_value(client, "SELECT pg_snapshot_xmin(pg_current_snapshot())::text::bigint")

    client = replace_primary(stream)

    assert query_value(client, f"{INSERT} RETURNING pg_current_xact_id()::text::bigint") >= xmin


@pytest.mark.xfail(reason="only a transaction's first reply with an ID is held", strict=False)
@pytest.mark.parametrize("source", ["later_subtransaction", "other_session"])
def test_successor_does_not_assign_an_id_that_was_shown(stream, source):
    client = stream.primary.connect()
    client.execute("BEGIN")
    if source == "later_subtransaction":
        client.execute(f"{INSERT} RETURNING xmin; SAVEPOINT a")
        transaction_id = query_value(client, f"{INSERT} RETURNING xmin::text")
    else:
        client.execute(INSERT)
        statement = "SELECT backend_xid::text FROM pg_stat_activity WHERE pid = %s"
        transaction_id = query_value(stream.primary.connect(), statement, client.info.backend_pid)

    client = replace_primary(stream)
    for _ in range(5):
        client.execute(INSERT)

    assert query_value(client, "SELECT pg_xact_status(%s)", transaction_id) == "aborted"


@pytest.mark.xfail(reason="an identity column's value passes no hook", strict=False)
def test_successor_does_not_repeat_an_identity_value(stream):
    client = stream.primary.connect()
    client.execute(
        """CREATE UNLOGGED TABLE staging (number bigint GENERATED ALWAYS AS IDENTITY);
        ALTER SEQUENCE staging_number_seq SET LOGGED"""
    )
    statement = "INSERT INTO staging DEFAULT VALUES RETURNING number"
    # A value from the range that an open transaction has logged needs no WAL of its own.
    stream.primary.connect().execute(f"BEGIN; {statement}")
    number = query_value(client, statement)

    assert query_value(replace_primary(stream), statement) > number
