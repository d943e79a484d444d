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


OTHER_SESSION_QUERIES = {
    "status_query": "SELECT backend_xid::text FROM pg_stat_activity WHERE pid = {pid}",
    "function": "SELECT backend_xid::text FROM pg_stat_get_activity({pid}), payment",
    "whole_row": """SELECT max(to_json(lock) ->> 'transactionid') FROM pg_locks AS lock, payment
        WHERE pid = {pid}""",
    "xmax": "SELECT xmax::text FROM payment",
}


@pytest.mark.parametrize("source", ["later_subtransaction", *OTHER_SESSION_QUERIES])
def test_successor_does_not_assign_an_id_that_was_shown(stream, source):
    client = stream.primary.connect()
    client.execute("BEGIN")
    if source == "later_subtransaction":
        client.execute(f"{INSERT} RETURNING xmin; SAVEPOINT a")
        transaction_id = query_value(client, f"{INSERT} RETURNING xmin::text")
    else:
        client.execute("DELETE FROM payment" if source == "xmax" else INSERT)
        statement = OTHER_SESSION_QUERIES[source].format(pid=client.info.backend_pid)
        transaction_id = query_value(stream.primary.connect(), statement)

    client = replace_primary(stream)
    for _ in range(5):
        client.execute(INSERT)

    assert query_value(client, "SELECT pg_xact_status(%s)", transaction_id) == "aborted"


@pytest.mark.parametrize(
    "storage, query",
    [
        ("DECLARE saved CURSOR WITH HOLD FOR SELECT xmax::text FROM payment", "FETCH saved"),
        ("INSERT INTO saved SELECT xmax FROM payment", "TABLE saved"),
    ],
    ids=["cursor", "temporary_table"],
)
def test_successor_does_not_assign_an_id_that_a_session_has_kept(stream, storage, query):
    observer = stream.primary.connect()
    observer.execute("CREATE TEMPORARY TABLE saved (id text)")
    stream.primary.connect().execute("BEGIN; DELETE FROM payment")
    observer.execute(storage)
    assert_id_is_not_assigned(stream, query_value(observer, query))


def test_successor_does_not_assign_the_xmin_of_an_unlogged_row(stream):
    client = stream.primary.connect()
    client.execute("CREATE UNLOGGED TABLE scratch (id int)")
    client.execute("INSERT INTO scratch VALUES (1)")
    assert_id_is_not_assigned(stream, query_value(client, "SELECT xmin::text FROM scratch"))


def assert_id_is_not_assigned(stream, transaction_id):
    next_id = query_value(replace_primary(stream), "SELECT txid_current()")
    assert next_id > int(transaction_id)


def test_large_result_with_ids_needs_few_confirmations(stream):
    """Each row takes a new ID, so each part of the result needs a record."""
    client = stream.primary.connect()
    client.execute(
        f"""CREATE FUNCTION take_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
          BEGIN {INSERT}; EXCEPTION WHEN unique_violation THEN NULL; END;
          RETURN txid_current();
        END $$"""
    )
    statement = "SELECT take_id(), pg_current_wal_flush_lsn(), repeat('x', 10000)"
    rows = client.execute(f"{statement} FROM generate_series(1, 200)").fetchall()
    assert len({flush_lsn for _, flush_lsn, _ in rows}) < 20


def test_own_id_is_confirmed_once_despite_a_savepoint_and_other_writers(stream):
    client = stream.primary.connect(options="-c walwitness.confirm_reads=off")
    client.execute(f"BEGIN; SAVEPOINT a; {INSERT} RETURNING xmin; RELEASE a")
    stream.commit_rows(1)
    with pause_witness(stream):
        assert query_value(client, "SELECT txid_current()")


def test_commit_covers_an_id_that_it_has_stored(stream):
    observer = stream.primary.connect()
    observer.execute("CREATE TABLE observation (id text)")
    observer.execute(f"BEGIN; {INSERT}")
    client = stream.primary.connect()
    client.execute("CREATE UNLOGGED TABLE scratch (id int)")
    client.execute("BEGIN; INSERT INTO scratch VALUES (1)")
    statement = OTHER_SESSION_QUERIES["status_query"].format(pid=client.info.backend_pid)
    observer.execute(f"INSERT INTO observation {statement}; COMMIT")

    client = replace_primary(stream)
    client.execute(INSERT)

    assert query_value(client, "SELECT pg_xact_status(id::xid8) FROM observation") == "aborted"


def test_status_query_shows_an_id_without_the_witness(stream):
    client, observer = stream.primary.connect(), stream.primary.connect()
    client.execute(f"BEGIN; {INSERT}")
    with pause_witness(stream):
        statement = OTHER_SESSION_QUERIES["status_query"].format(pid=client.info.backend_pid)
        assert query_value(observer, statement)


UNLOGGED_TABLE = """CREATE UNLOGGED TABLE staging (
      number bigint GENERATED ALWAYS AS IDENTITY, id int);
    ALTER SEQUENCE staging_number_seq SET LOGGED"""
UNLOGGED_PARTITION = """CREATE TABLE staging (number bigint GENERATED ALWAYS AS IDENTITY, id int)
      PARTITION BY LIST (id);
    CREATE UNLOGGED TABLE part PARTITION OF staging DEFAULT"""


@pytest.mark.parametrize(
    "schema, uses_copy",
    [(UNLOGGED_TABLE, False), (UNLOGGED_TABLE, True), (UNLOGGED_PARTITION, False)],
    ids=["insert", "copy", "partition"],
)
def test_successor_does_not_repeat_an_identity_value(stream, schema, uses_copy):
    client = stream.primary.connect()
    client.execute(schema)
    statement = "INSERT INTO staging DEFAULT VALUES RETURNING number"
    # A value from the range that an open transaction has logged needs no WAL of its own.
    stream.primary.connect().execute(f"BEGIN; {statement}")
    if uses_copy:
        with client.cursor().copy("COPY staging (id) FROM STDIN") as copy:
            copy.write_row([1])
    number = query_value(client, "SELECT number FROM staging" if uses_copy else statement)

    assert query_value(replace_primary(stream), statement) > number


def test_unlogged_identity_needs_no_witness(stream):
    client = stream.primary.connect(options="-c walwitness.confirm_reads=off")
    client.execute("CREATE UNLOGGED TABLE staging (number bigint GENERATED ALWAYS AS IDENTITY)")
    with pause_witness(stream):
        assert query_value(client, "INSERT INTO staging DEFAULT VALUES RETURNING number") == 1


def test_successor_does_not_assign_an_id_that_was_shown_without_a_witness(stream):
    client = stream.primary.connect(options="-c walwitness.confirm_reads=off")
    observer = stream.primary.connect()
    stream.witness.stop_process()
    client.execute(f"BEGIN; {INSERT}")
    statement = OTHER_SESSION_QUERIES["status_query"].format(pid=client.info.backend_pid)
    transaction_id = query_value(observer, statement)
    stream.primary.crash_server()
    stream.restart_witness(stream.witness)

    stream.fail_over(stream.standby)
    client = stream.primary.connect()
    client.execute(INSERT)

    assert query_value(client, "SELECT pg_xact_status(%s)", transaction_id) == "aborted"
