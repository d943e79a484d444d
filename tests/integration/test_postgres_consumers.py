"""Logical decoding and standbys of the primary receive only what the witness has confirmed. A WAL
sender lacks the module with session_preload_libraries, so those cases show what it prevents."""

import contextlib
import signal
import time
from concurrent import futures

import psycopg
import pytest
from psycopg import errors

from lab import TIMEOUT_SECONDS, wait_until
from postgres_stream import parse_lsn, pause_witness
from standalone_postgres import query_value

SESSION_PRELOAD, SHARED_PRELOAD = "session_preload_libraries", "shared_preload_libraries"
CREATE_SLOT = "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')"
UNCONFIRMED_INSERT = "INSERT INTO payment VALUES (-1)"
CONFIRMED_CHANGE, UNCONFIRMED_CHANGE = "id[integer]:1 ", "id[integer]:-1 "
OBSERVATION_SECONDS = 0.7

with_shared_preload = pytest.mark.parametrize("stream", [SHARED_PRELOAD], indirect=True)


@pytest.fixture(params=[SESSION_PRELOAD, SHARED_PRELOAD])
def stream(postgres_stream, request):
    postgres_stream.create_primary(wal_level="logical")
    postgres_stream.configuration.settings.clear()
    postgres_stream.attach_with_module(request.param)
    postgres_stream.wait_until_protected()
    postgres_stream.covers_senders = request.param == SHARED_PRELOAD
    return postgres_stream


def commit_unconfirmed_row(node):
    """Returns the end of the log before the row."""
    lsn = parse_lsn(node.query("SELECT pg_current_wal_insert_lsn()"))
    node.admin.execute(UNCONFIRMED_INSERT)
    return lsn


class Consumer:
    """Streams the slot `consumer`, and keeps the changes and the highest position."""

    def __init__(self, node):
        self.connection = node.connect(replication="database").pgconn
        self.connection.exec_(b"START_REPLICATION SLOT consumer LOGICAL 0/0")
        self.changes = ""
        self.lsn = 0

    def has_change(self, text):
        self.connection.consume_input()
        while message := bytes(self.connection.get_copy_data(1)[1]):
            self.lsn = max(self.lsn, int.from_bytes(message[1:9], "big"))
            self.changes += message[25:].decode()
        return text in self.changes

    def wait_for_change(self, text):
        wait_until(lambda: self.has_change(text), f"the consumer receives '{text}'")


@pytest.mark.parametrize("is_connected_early", [True, False])
def test_logical_sender_holds_unconfirmed_changes_and_positions(stream, is_connected_early):
    primary = stream.primary
    primary.admin.execute(CREATE_SLOT)
    consumer = Consumer(primary) if is_connected_early else None
    stream.commit_rows(1)
    stream.witness.stop_process()
    end_lsn = commit_unconfirmed_row(primary)
    consumer = consumer or Consumer(primary)
    consumer.wait_for_change(CONFIRMED_CHANGE)
    if stream.covers_senders:
        time.sleep(OBSERVATION_SECONDS)
        assert not consumer.has_change(UNCONFIRMED_CHANGE)
        assert consumer.lsn <= end_lsn
        stream.restart_witness(stream.witness)
        stream.renew_term()
    consumer.wait_for_change(UNCONFIRMED_CHANGE)


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT data FROM pg_logical_slot_get_changes('consumer', NULL, NULL)",
        "SELECT pg_logical_slot_peek_changes('consumer', 'FF/0', NULL)::text",
        """WITH change AS MATERIALIZED (
             SELECT data FROM pg_logical_slot_get_binary_changes('consumer', '0/0', NULL))
           SELECT encode(data, 'escape') FROM change""",
        """SELECT (SELECT string_agg(encode(data, 'escape'), '')
           FROM pg_logical_slot_peek_binary_changes('consumer', NULL, NULL))""",
    ],
    ids=["get", "peek", "get_binary", "peek_binary"],
)
def test_sql_function_decodes_all_that_was_asked_or_fails(stream, statement):
    def read_changes():
        return str(client.execute(statement, prepare=True).fetchall())

    stream.primary.admin.execute(CREATE_SLOT)
    stream.commit_rows(1)
    client = stream.primary.connect(options="-c walwitness.confirm_reads=off")
    confirmed_lsn = stream.primary.query("SELECT pg_current_wal_flush_lsn()")
    stream.commit_rows(1)
    with futures.ThreadPoolExecutor(1) as executor, pause_witness(stream):
        commit_unconfirmed_row(stream.primary)
        peek = "SELECT data FROM pg_logical_slot_peek_changes('consumer', %s, NULL)"
        changes = str(client.execute(peek, [confirmed_lsn]).fetchall())
        assert CONFIRMED_CHANGE in changes and UNCONFIRMED_CHANGE not in changes
        client.execute("SET walwitness.confirmation_timeout = '300ms'")
        with pytest.raises(errors.CannotConnectNow, match="has not confirmed LSN"):
            read_changes()
        client.execute(f"SET walwitness.confirmation_timeout = '{TIMEOUT_SECONDS}s'")
        read = executor.submit(read_changes)
        assert not futures.wait([read], OBSERVATION_SECONDS).done
    assert CONFIRMED_CHANGE in read.result() and UNCONFIRMED_CHANGE in read.result()


@with_shared_preload
def test_sql_function_that_cannot_be_limited_is_refused(stream):
    stream.primary.admin.execute(CREATE_SLOT)
    functions = "generate_series(1, 2), pg_logical_slot_get_changes('consumer', NULL, NULL)"
    with pytest.raises(errors.FeatureNotSupported, match="cannot limit"):
        stream.primary.connect().execute(f"SELECT * FROM ROWS FROM ({functions})")


def test_snapshot_of_a_new_slot_waits_for_the_witness(stream):
    client = stream.primary.connect(replication="database")
    statement = "CREATE_REPLICATION_SLOT consumer LOGICAL test_decoding (SNAPSHOT 'export')"
    with futures.ThreadPoolExecutor(1) as executor, pause_witness(stream):
        commit_unconfirmed_row(stream.primary)
        creation = executor.submit(client.execute, statement)
        timeout_seconds = OBSERVATION_SECONDS if stream.covers_senders else TIMEOUT_SECONDS
        assert bool(futures.wait([creation], timeout_seconds).not_done) == stream.covers_senders
    assert creation.result().fetchone()[0] == "consumer"


@with_shared_preload
def test_query_on_a_replication_connection_needs_the_witness(stream):
    options = "-c walwitness.confirmation_timeout=300ms"
    client = stream.primary.connect(replication="database", options=options)
    with pause_witness(stream), pytest.raises(errors.CannotConnectNow):
        client.execute("TABLE payment")


def add_direct_standby(stream, **settings):
    conninfo = f"{stream.primary.conninfo} application_name=direct"
    standby = stream.copy_primary("direct")
    (standby.data_directory / "standby.signal").touch()
    standby.append_settings(primary_conninfo=conninfo, **settings)
    standby.start_server()
    return standby


def test_direct_standby_stops_at_the_confirmed_position(stream):
    standby = add_direct_standby(stream, **{SHARED_PRELOAD: "", SESSION_PRELOAD: ""})
    # After its restart, one message would hold both rows.
    standby.stop_server(signal.SIGINT)
    stream.commit_rows(1)
    with pause_witness(stream):
        commit_unconfirmed_row(stream.primary)
        standby.start_server()
        standby.wait_for_rows(1 if stream.covers_senders else 2)
        time.sleep(OBSERVATION_SECONDS)
        assert standby.count_rows() == (1 if stream.covers_senders else 2)
    stream.commit_rows(5000)
    standby.wait_for_rows(5002)


@with_shared_preload
def test_standby_in_a_handover_receives_all_log_but_shows_none(stream):
    standby = stream.add_standby()
    client = standby.connect()

    def can_read():
        try:
            return query_value(client, "SELECT count(*) FROM payment") == 0
        except errors.CannotConnectNow:
            return False

    wait_until(can_read, "the standby has caught up")
    with pause_witness(stream):
        commit_unconfirmed_row(stream.primary)
        standby.alter_system("walwitness_standby.unverified_log", "on")
        standby.alter_system("primary_slot_name", "")
        conninfo = f"{stream.primary.conninfo} application_name=walwitness_handover"
        standby.alter_system("primary_conninfo", conninfo)
        standby.wait_for_rows(1)
        with pytest.raises(errors.CannotConnectNow, match="can hold unconfirmed WAL"):
            client.execute("TABLE payment")


@with_shared_preload
@pytest.mark.parametrize("kind", ["physical", "logical"])
def test_standby_in_a_handover_sends_no_log_until_it_is_verified(stream, kind):
    if kind == "logical" and stream.primary.admin.info.server_version < 160000:
        pytest.skip("a standby decodes since PostgreSQL 16")
    standby = stream.add_standby(hot_standby_feedback="on")
    if kind == "logical":
        with futures.ThreadPoolExecutor(1) as executor:
            creation = executor.submit(standby.admin.execute, CREATE_SLOT)
            log_snapshot = "SELECT pg_log_standby_snapshot()"
            wait_until(lambda: stream.primary.query(log_snapshot) and creation.done(), "a slot")
        consumer = Consumer(standby)
    else:
        cascade = stream.copy_primary("cascade")
        (cascade.data_directory / "standby.signal").touch()
        cascade.append_settings(primary_conninfo=standby.conninfo, **{SHARED_PRELOAD: ""})
        cascade.start_server()

    def has_row(change, row_count):
        if kind == "logical":
            return consumer.has_change(change)
        return cascade.count_rows() == row_count

    stream.commit_rows(1)
    wait_until(lambda: has_row(CONFIRMED_CHANGE, 1), "the standby sends the confirmed row")
    with pause_witness(stream):
        commit_unconfirmed_row(stream.primary)
        standby.alter_system("walwitness_standby.unverified_log", "on")
        standby.alter_system("primary_slot_name", "")
        conninfo = f"{stream.primary.conninfo} application_name=walwitness_handover"
        standby.alter_system("primary_conninfo", conninfo)
        standby.wait_for_rows(2)
        time.sleep(OBSERVATION_SECONDS)
        assert not has_row(UNCONFIRMED_CHANGE, 2)
    standby.alter_system("walwitness_standby.unverified_log", "off")
    wait_until(lambda: has_row(UNCONFIRMED_CHANGE, 2), "the standby sends the verified row")


@contextlib.contextmanager
def answer_backups(primary):
    """Does what a controller would do for a backup whose end no witness confirms."""

    def remove_request():
        pattern = "pgsql_tmp.walwitness_backup_*"
        (path,) = wait_until(lambda: list(primary.data_directory.glob(pattern)), "the backup ends")
        path.unlink()

    with futures.ThreadPoolExecutor() as executor:
        answer = executor.submit(remove_request)
        yield
        answer.result()


@with_shared_preload
def test_held_senders_block_no_base_backup_and_no_shutdown(stream):
    primary = stream.primary
    primary.admin.execute(CREATE_SLOT)
    consumer = Consumer(primary)
    stream.witness.stop_process()
    commit_unconfirmed_row(primary)
    with answer_backups(primary):
        add_direct_standby(stream)
    statement = """SELECT count(*) FROM pg_stat_activity
        WHERE backend_type = 'walsender' AND wait_event = 'Extension'"""
    wait_until(lambda: primary.query(statement) == 2, "both WAL senders are held")
    primary.stop_server(signal.SIGINT)
    with pytest.raises(psycopg.OperationalError):
        consumer.wait_for_change(UNCONFIRMED_CHANGE)


def test_consumer_without_the_module_makes_the_stream_unprotected(stream):
    stream.primary.admin.execute(CREATE_SLOT)
    standby = add_direct_standby(stream)
    if stream.covers_senders:
        # The next check of the settings reports this, and would report the consumers too.
        stream.primary.alter_system("full_page_writes", "off")
        stream.wait_for_reason("full_page_writes")
        assert SHARED_PRELOAD not in stream.get_status().unprotected_reason
        return
    stream.wait_for_reason("replication client 'direct', slot consumer")
    stream.wait_for_reason(f"add walwitness to {SHARED_PRELOAD} and restart")
    standby.crash_server()
    stream.primary.admin.execute("SELECT pg_drop_replication_slot('consumer')")
    stream.wait_until_protected()


@pytest.mark.parametrize("stream", [SESSION_PRELOAD], indirect=True)
def test_process_without_the_module_makes_the_stream_unprotected(stream):
    primary = stream.primary
    primary.connect().execute("TABLE payment")
    session = primary.connect(options=f"-c {SESSION_PRELOAD}=")
    stream.wait_for_reason(f"without the module (PID {session.info.backend_pid})")
    session.close()
    stream.wait_until_protected()

    publisher = stream.add_node("publisher")
    publisher.create_cluster(wal_level="logical")
    publisher.start_server()
    publisher.admin.execute("CREATE PUBLICATION everything FOR ALL TABLES")
    primary.admin.execute(
        f"CREATE SUBSCRIPTION copy CONNECTION '{publisher.conninfo}' PUBLICATION everything"
    )
    pid = wait_until(lambda: primary.query("SELECT pid FROM pg_stat_subscription"), "a worker runs")
    stream.wait_for_reason(f"without the module (PID {pid})")
