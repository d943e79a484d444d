"""Fast-path calls, errors and queries of superusers show no stale or unconfirmed state."""

import ctypes
import ctypes.util
import signal

import pytest
from psycopg import errors, pq

from lab import wait_until
from standalone_postgres import query_value

SCHEMA = """
    CREATE ROLE application LOGIN;
    CREATE TYPE currency AS ENUM ('EUR');
    CREATE FUNCTION get_fee() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
    CREATE TABLE account (id int PRIMARY KEY);
    SELECT lo_from_bytea(4711, 'old');
    GRANT ALL ON LARGE OBJECT 4711 TO application"""
MISSING_TABLE = "SELECT * FROM refund"
DATA_QUERIES = [
    "SELECT count(*) FROM pg_class WHERE relname = 'refund'",
    "SELECT count(*) FROM pg_tables",
    "SELECT count(*) FROM pg_prepared_xacts",
    "SELECT (SELECT count(*) FROM pg_largeobject) FROM pg_stat_activity",
    "SELECT pg_xact_status('3')",
    "SELECT pg_current_snapshot()",
    "SELECT to_regclass('refund')",
    "SELECT 'currency'::regtype",
    "SELECT 'EUR'::currency",
    "SELECT lo_get(4711)",
    "SELECT get_fee()",
    "EXECUTE echo(pg_xact_status('3'))",
    "UPDATE pg_database SET datconnlimit = 1 WHERE false",
    *(f"TABLE pg_{name}" for name in ("roles", "user", "database", "tablespace")),
    "TABLE pg_db_role_setting",
    "SELECT rolcanlogin FROM pg_authid WHERE rolname = 'application'",
    "SELECT rolname FROM pg_authid WHERE oid = '16384'",
    "SELECT rolname FROM pg_authid LEFT JOIN pg_stat_activity ON oid = usesysid",
    "SELECT rolname FROM pg_authid, pg_stat_activity WHERE oid = usesysid OR rolcanlogin",
    "SELECT rolname FROM pg_authid JOIN pg_stat_activity ON oid <> usesysid",
    "SELECT pg_get_userbyid(16384)",
]
STATUS_QUERIES = [
    "SELECT 1",
    "EXECUTE echo('text')",
    "SELECT pg_is_in_recovery(), now() - pg_last_xact_replay_timestamp(), version()",
    "SELECT datname, age(datfrozenxid), pg_database_size(oid) FROM pg_database"
    " JOIN pg_stat_database USING (datname)",
    "SELECT json_agg(slot) FROM pg_replication_slots AS slot",
    # Patroni runs the next two, and pg_rewind the third.
    "SELECT (SELECT rolname FROM pg_authid WHERE oid = usesysid) FROM pg_stat_get_activity(NULL)",
    "SELECT datname FROM pg_get_replication_slots() JOIN pg_database ON datoid = oid",
    "SELECT pg_tablespace_location(oid), pg_read_binary_file('PG_VERSION')"
    " FROM pg_ls_dir('.') AS name LEFT JOIN pg_tablespace ON name <> '' AND oid::text = name",
    *(f"TABLE pg_{name}" for name in ("settings", "file_settings", "locks")),
    *(f"TABLE pg_stat_{name}" for name in ("activity", "replication", "wal_receiver", "database")),
    *(f"TABLE pg_stat_{name}" for name in ("archiver", "bgwriter", "wal", "replication_slots")),
]


class Scenario:
    """`node` answers until `invalidate` makes its state stale or unconfirmed."""

    def __init__(self, stream, kind):
        self.stream, self.kind = stream, kind
        self.node = stream.primary
        if kind == "restarted_standby":
            self.node = stream.add_standby()
            self.node.restart_and_copy_disk()

    def invalidate(self):
        stream = self.stream
        if self.kind == "restarted_primary":
            stream.witness.stop_process()
            self.node.admin.execute("SELECT lo_put(4711, 0, 'new'); DROP TABLE payment")
            self.node.stop_server(signal.SIGINT)
            self.node.start_server()
            return
        if self.kind == "deposed_primary":
            stream.fail_over(stream.add_standby())
        stream.primary.admin.execute("SELECT lo_put(4711, 0, 'new'); CREATE TABLE refund ()")
        stream.commit_rows(1)
        if self.kind == "restarted_standby":
            self.node.restart_from_copy(primary_conninfo="")

    def connect_client(self, user="application"):
        # On a restarted primary, the setting must not be what holds the statement.
        is_off = self.kind == "restarted_primary"
        return self.node.connect(user, options="-c walwitness.confirm_reads=off" * is_off)


@pytest.fixture(params=["session_preload_libraries", "shared_preload_libraries"])
def stream(postgres_stream, request):
    stream = postgres_stream
    stream.create_primary()
    primary = stream.primary
    primary.admin.execute(SCHEMA)
    stream.attach_with_module(request.param)
    return stream


@pytest.fixture(params=["deposed_primary", "restarted_primary", "restarted_standby"])
def scenario(stream, request):
    scenario = Scenario(stream, request.param)
    scenario.invalidate()
    scenario.node.alter_system("walwitness.confirmation_timeout", "150ms")
    # Holding an error must not depend on logging it, as emit_log_hook does.
    scenario.node.alter_system("log_min_messages", "panic")
    return scenario


def read_large_object(client):
    """Returns the content or the error message. The caller has begun a transaction."""
    libpq = ctypes.CDLL(ctypes.util.find_library("pq"))
    connection = ctypes.c_void_p(client.pgconn.pgconn_ptr)
    read_mode = 0x40000
    descriptor = libpq.lo_open(connection, 4711, read_mode)
    if descriptor < 0:
        return client.pgconn.error_message
    content = ctypes.create_string_buffer(16)
    assert libpq.lo_read(connection, descriptor, content, ctypes.c_size_t(16)) == 3
    return content.value


def call_function(client, function_oid):
    """Calls a function without parameters through the fast-path protocol; returns its SQLSTATE."""
    libpq = ctypes.CDLL(ctypes.util.find_library("pq"))
    libpq.PQfn.restype = ctypes.c_void_p
    libpq.PQresultErrorField.restype = ctypes.c_char_p
    connection = ctypes.c_void_p(client.pgconn.pgconn_ptr)
    value, length = ctypes.create_string_buffer(256), ctypes.c_int()
    result = libpq.PQfn(connection, function_oid, value, ctypes.byref(length), 0, None, 0)
    return libpq.PQresultErrorField(ctypes.c_void_p(result), pq.DiagnosticField.SQLSTATE)


def get_sqlstate(result):
    return result.error_field(pq.DiagnosticField.SQLSTATE)


def read_pipeline_result(connection):
    """Sends Flush instead of Sync, and returns the first result."""
    connection.send_flush_request()
    connection.flush()
    wait_until(lambda: connection.consume_input() or not connection.is_busy(), "a result arrives")
    return connection.get_result()


def test_deposed_primary_returns_no_stale_large_object(stream):
    scenario = Scenario(stream, "deposed_primary")
    client = scenario.connect_client("postgres")
    # The first call looks up the functions with a query.
    with client.transaction():
        assert read_large_object(client) == b"old"
    scenario.invalidate()
    client.execute("SET walwitness.confirmation_timeout = '150ms'; BEGIN")
    assert b"is still the primary" in read_large_object(client)


def test_fast_path_call_is_refused(scenario):
    function_oid = scenario.node.query("SELECT 'pg_current_snapshot'::regproc::oid")
    assert call_function(scenario.node.admin, function_oid) is None
    for user in ("application", "postgres"):
        assert call_function(scenario.connect_client(user), function_oid) == b"57P03"


def test_errors_from_parsing_and_planning_are_replaced(scenario):
    statements = [
        MISSING_TABLE,
        "SELECT refund_id FROM account",
        "SELECT 1 / (get_fee() - 1)",
        f"PREPARE query AS {MISSING_TABLE}",
        f"SET work_mem = '8MB'; SELECT pg_is_in_recovery(); {MISSING_TABLE}",
        f"BEGIN; SAVEPOINT first; {MISSING_TABLE}",
    ]
    for user in ("application", "postgres"):
        client = scenario.connect_client(user)
        result = client.pgconn.exec_params(MISSING_TABLE.encode(), [])
        assert get_sqlstate(result) == b"57P03"
        for statement in statements:
            with pytest.raises(errors.CannotConnectNow):
                client.execute(statement)
        client.execute("ROLLBACK")
        assert query_value(client, "SHOW work_mem") == "4MB"

        client.pgconn.enter_pipeline_mode()
        client.pgconn.send_query_params(MISSING_TABLE.encode(), [])
        assert get_sqlstate(read_pipeline_result(client.pgconn)) == b"57P03"


def test_error_that_ends_the_session_is_replaced(scenario):
    client = scenario.connect_client()
    client.execute("SET exit_on_error = on")
    with pytest.raises(errors.OperationalError, match="has not (confirmed|caught up)"):
        client.execute(MISSING_TABLE)


def test_set_does_not_show_whether_an_object_exists(scenario):
    client = scenario.connect_client()
    for statement in ("SET ROLE application", "SET ROLE missing", "SET default_tablespace = x"):
        with pytest.raises(errors.CannotConnectNow):
            client.execute(statement)


def test_statement_is_not_prepared_without_confirmation(scenario):
    client = scenario.connect_client()
    assert get_sqlstate(client.pgconn.prepare(b"first", b"TABLE account")) == b"57P03"
    client.execute("BEGIN")
    assert get_sqlstate(client.pgconn.prepare(b"second", b"TABLE account")) == b"57P03"
    client.execute("ROLLBACK")
    with pytest.raises(errors.CannotConnectNow):
        client.execute("PREPARE third AS TABLE account")


def test_confirmation_for_sync_does_not_cover_the_next_message(stream):
    stream.primary.alter_system("walwitness.confirmation_timeout", "1s")
    standby = stream.add_standby()
    clients = [stream.primary.connect() for _ in range(2)]
    for client in clients:
        client.execute("BEGIN")
    # Each leaves a reply that only ReadyForQuery sends.
    assert get_sqlstate(clients[0].pgconn.prepare(b"first", b"TABLE account")) is None
    assert get_sqlstate(clients[1].pgconn.exec_params(b"SELECT pg_current_snapshot()", [])) is None
    stream.fail_over(standby)
    for client in clients:
        assert get_sqlstate(client.pgconn.exec_(b"TABLE account")) == b"57P03"


def test_superuser_can_run_only_status_queries(scenario):
    client = scenario.connect_client("postgres")
    client.execute("SET walwitness.administrative = on")
    client.execute("PREPARE echo(text) AS SELECT $1; PREPARE cached AS SELECT get_fee()")
    client.execute("EXECUTE cached; RESET walwitness.administrative")
    for statement in [*DATA_QUERIES, "EXECUTE cached"]:
        with pytest.raises(errors.CannotConnectNow):
            client.execute(statement)
            pytest.fail(f"{statement} was not refused")
    for statement in STATUS_QUERIES:
        client.execute(statement)
        client.execute(statement, prepare=True)
    with pytest.raises(errors.UndefinedFile):
        client.execute("SELECT pg_read_file('missing')")
    with pytest.raises(errors.UndefinedObject):
        client.execute("ALTER SYSTEM SET missing = 1")


def test_current_primary_sends_the_original_replies(stream):
    client = stream.primary.connect("application")
    for statement in (MISSING_TABLE, f"BEGIN ISOLATION LEVEL REPEATABLE READ; {MISSING_TABLE}"):
        with pytest.raises(errors.UndefinedTable, match="refund"):
            client.execute(statement)
    client.execute("ROLLBACK")
    with pytest.raises(errors.OperationalError, match='"refund" does not exist'):
        stream.primary.connect("application", options="-c exit_on_error=on").execute(MISSING_TABLE)
    assert get_sqlstate(client.pgconn.prepare(b"query", b"TABLE account")) is None
    assert client.pgconn.describe_prepared(b"query").fname(0) == b"id"
    client.pgconn.enter_pipeline_mode()
    client.pgconn.send_query_params(MISSING_TABLE.encode(), [])
    assert get_sqlstate(read_pipeline_result(client.pgconn)) == b"42P01"
