"""An autocommit write can run before the term is confirmed, but none of its replies is sent."""

import signal

import psycopg
import pytest
from psycopg import errors, pq

from lab import wait_until
from postgres_stream import pause_witness
from standalone_postgres import query_value

SCHEMA = """
    CREATE TABLE account (id int PRIMARY KEY, serial_number serial);
    INSERT INTO account VALUES (1);
    CREATE UNLOGGED TABLE cache (id int);
    CREATE SEQUENCE call_count;
    CREATE FUNCTION count_call() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
      RETURN nextval('call_count') > 0; END $$;
    CREATE FUNCTION count_trigger_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
      NEW.id := nextval('call_count'); RETURN NEW; END $$;
    CREATE TABLE checked (id int CHECK (count_call()));
    CREATE TABLE partitioned (id int) PARTITION BY LIST (id);
    CREATE TABLE triggered PARTITION OF partitioned DEFAULT;
    CREATE TRIGGER counter BEFORE INSERT ON triggered
      FOR EACH ROW EXECUTE FUNCTION count_trigger_call()"""
INSERT = "INSERT INTO account VALUES (2)"
DUPLICATE = "INSERT INTO account VALUES (1)"
# Each INSERT into account that runs takes a serial number, also if it aborts.
RUN_COUNT = "SELECT last_value - 1 FROM account_serial_number_seq"


@pytest.fixture(params=["session_preload_libraries", "shared_preload_libraries"])
def stream(postgres_stream, request):
    stream = postgres_stream
    stream.create_primary()
    primary = stream.primary
    primary.admin.execute(SCHEMA)
    # With checksums, setting a hint bit writes WAL, which makes any write wait in its commit.
    primary.admin.execute("VACUUM")
    settings = {"walwitness.deferral_window": "1h", "walwitness.confirmation_timeout": "10min"}
    stream.attach_with_module(request.param, **settings)
    primary.connect().execute("TABLE account")
    return stream


@pytest.fixture
def deposed_primary(stream):
    node = stream.primary
    stream.fail_over(stream.add_standby())
    stream.primary.admin.execute("DELETE FROM account")
    stream.commit_rows(1)
    node.alter_system("walwitness.confirmation_timeout", "150ms")
    return node


def send_pipeline(client, statements, end_with_sync=True):
    client.pgconn.enter_pipeline_mode()
    for statement in statements:
        client.pgconn.send_query_params(statement.encode(), [])
    if end_with_sync:
        client.pgconn.pipeline_sync()
    else:
        client.pgconn.send_flush_request()
    wait_until(lambda: client.pgconn.flush() == 0, "the pipeline is sent")


def has_result(client):
    client.pgconn.consume_input()
    return not client.pgconn.is_busy()


def read_result(client):
    """Returns the next statement's SQLSTATE, or else its command tag."""
    wait_until(lambda: has_result(client), "a result arrives")
    result = client.pgconn.get_result()
    assert client.pgconn.get_result() is None
    return result.error_field(pq.DiagnosticField.SQLSTATE) or result.command_status


def wait_for_event(node, client, event):
    statement = "SELECT wait_event = %s FROM pg_stat_activity WHERE pid = %s"
    wait_until(lambda: node.query(statement, event, client.info.backend_pid), f"the {event} wait")


def test_write_without_a_commit_record_is_refused(deposed_primary):
    client = deposed_primary.connect()
    for statement in [
        DUPLICATE,
        f"{DUPLICATE} ON CONFLICT DO NOTHING",
        "UPDATE account SET id = 3 WHERE id = 2",
        "INSERT INTO cache VALUES (1)",
        "INSERT INTO cache SELECT id FROM account RETURNING id",
    ]:
        with pytest.raises(errors.CannotConnectNow):
            client.execute(statement)
        result = client.pgconn.exec_params(statement.encode(), [])
        assert result.error_field(pq.DiagnosticField.SQLSTATE) == b"57P03"
    assert deposed_primary.query(RUN_COUNT) > 0, "the writes ran before their confirmation"
    assert deposed_primary.query("SELECT count(*) FROM cache") == 0


@pytest.mark.parametrize(
    "statements, end_with_sync",
    [
        ([INSERT], False),
        ([INSERT, DUPLICATE], True),
        ([INSERT, "SELECT 1"], True),
        ([INSERT, "BEGIN"], True),
        ([INSERT, *["DELETE FROM cache"] * 500], True),
    ],
    ids=["flush", "error", "status_query", "begin", "full_buffer"],
)
def test_pipeline_sends_no_row_count_early(deposed_primary, statements, end_with_sync):
    client = deposed_primary.connect()
    send_pipeline(client, statements, end_with_sync)
    assert read_result(client) == b"57P03"
    assert deposed_primary.query(RUN_COUNT) > 0, "the write ran before its confirmation"
    assert deposed_primary.query("SELECT count(*) FROM account") == 1


def test_write_that_does_not_qualify_does_not_run(deposed_primary):
    for setup, statement in [
        ("BEGIN", INSERT),
        ("", f"{INSERT}; {DUPLICATE}"),
        ("SET walwitness.deferral_window = '1ms'", INSERT),
        ("SET walwitness.deferral_window = 0", INSERT),
        ("SET exit_on_error = on", DUPLICATE),
        ("", "INSERT INTO account SELECT 2 WHERE count_call()"),
        ("", "INSERT INTO checked VALUES (1)"),
        ("", "INSERT INTO triggered VALUES (1)"),
        ("", "INSERT INTO partitioned VALUES (1)"),
    ]:
        client = deposed_primary.connect()
        client.execute(setup)
        with pytest.raises(psycopg.OperationalError, match="is still the primary"):
            client.execute(statement)
    assert deposed_primary.query(RUN_COUNT) == 0
    assert not deposed_primary.query("SELECT is_called FROM call_count")


def test_first_write_of_a_block_runs_but_sends_no_reply(deposed_primary):
    client = deposed_primary.connect()
    for statement in [
        "UPDATE account SET id = 3 WHERE id = 2",
        "INSERT INTO account VALUES (1, 1)",
        "DELETE FROM account",
    ]:
        client.execute("BEGIN")
        with pytest.raises(errors.CannotConnectNow):
            client.execute(statement)
        assert client.execute("COMMIT").statusmessage == "ROLLBACK"
    assert deposed_primary.query("SELECT xmax::text FROM account") != "0", "the DELETE ran"


def test_notice_is_not_sent(deposed_primary):
    client = deposed_primary.connect()
    # to_tsvector raises a notice for a word that is too long.
    statement = "DELETE FROM account WHERE to_tsvector(repeat('x', 3000 * id)) = ''"
    deposed_primary.admin.execute(f"BEGIN; {statement}; ROLLBACK")
    assert deposed_primary.admin.notices
    with pytest.raises(errors.CannotConnectNow):
        client.execute(statement)
    assert client.notices == []


def test_timeout_drops_earlier_row_counts(deposed_primary):
    client = deposed_primary.connect()
    client.execute("SET statement_timeout = '2s'; SET walwitness.confirmation_timeout = '10min'")
    send_pipeline(client, [INSERT, "INSERT INTO cache SELECT 1 FROM pg_sleep(600)"])
    assert read_result(client) == b"57014"


@pytest.mark.parametrize("ending", ["shutdown", "cleared_names"])
def test_unconfirmed_commit_sends_no_row_count(deposed_primary, ending):
    client = deposed_primary.connect()
    send_pipeline(client, ["DELETE FROM account"])
    wait_for_event(deposed_primary, client, "SyncRep")
    assert not has_result(client)
    if ending == "shutdown":
        deposed_primary.stop_server(signal.SIGINT)
    else:
        deposed_primary.alter_system("synchronous_standby_names", "")
    with pytest.raises(psycopg.OperationalError):
        wait_until(lambda: has_result(client), "the connection closes")


def test_current_primary_sends_every_reply_in_order(stream):
    client = stream.primary.connect()
    with pause_witness(stream):
        send_pipeline(client, [INSERT])
        wait_for_event(stream.primary, client, "SyncRep")
        assert not has_result(client)
    assert read_result(client) == b"INSERT 0 1"

    client = stream.primary.connect()
    assert client.execute("UPDATE account SET id = 4 WHERE id = 3").rowcount == 0
    with pytest.raises(errors.UniqueViolation):
        client.execute(DUPLICATE)
    inserts = [f"INSERT INTO account VALUES ({id})" for id in range(3, 503)]
    send_pipeline(client, [*inserts, DUPLICATE])
    assert [read_result(client) for _ in range(501)] == [b"INSERT 0 1"] * 500 + [b"23505"]
    assert query_value(stream.primary.connect(), "SELECT count(*) FROM account") == 2


def test_timeout_on_a_current_primary_follows_the_earlier_replies(stream):
    client = stream.primary.connect()
    send_pipeline(client, [INSERT, "INSERT INTO cache SELECT 1 FROM pg_sleep(600)"])
    wait_for_event(stream.primary, client, "PgSleep")
    client.cancel()
    assert [read_result(client) for _ in range(2)] == [b"INSERT 0 1", b"57014"]


def test_lock_that_is_granted_while_a_notice_is_held_is_not_missed(stream):
    node, client = stream.primary, stream.primary.connect()
    # The server sends "still waiting" after it has read the lock's state and before it sleeps.
    client.execute("SET log_lock_waits = on; SET deadlock_timeout = 1")
    client.execute("SET client_min_messages = log")
    lock_holder = node.connect()
    lock_holder.execute(f"BEGIN; {INSERT}")
    with pause_witness(stream):
        send_pipeline(client, [INSERT])
        wait_for_event(node, client, "Extension")
        lock_holder.execute("ROLLBACK")
    assert read_result(client) == b"INSERT 0 1"
