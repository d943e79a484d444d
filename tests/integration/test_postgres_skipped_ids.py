"""After a recovery, the module skips every transaction ID that a client can have seen."""

import signal
from concurrent import futures

import pytest
from psycopg import errors

from lab import TIMEOUT_SECONDS, wait_until
from module_server import PRELOAD_SETTINGS
from postgres_stream import SEGMENT_BYTES, pause_witness
from standalone_postgres import query_value

SKIPPED_ID_COUNT = 8192
INSERT = "INSERT INTO payment VALUES (1)"
RUNNING_ID = "SELECT max(backend_xid::text::bigint) FROM pg_stat_activity"
SHORT_TIMEOUT = "-c walwitness.confirmation_timeout=300ms"
WITHOUT_WITNESS = f"{SHORT_TIMEOUT} -c walwitness.confirm_reads=off"


def start_stream(stream, preload_setting="shared_preload_libraries", **settings):
    # The long delay keeps the WAL writer from ending the interval in which a crash loses a record.
    stream.create_primary(wal_writer_delay="10s", **settings)
    stream.attach_with_module(preload_setting)
    stream.standby = stream.add_standby()
    stream.commit_rows(1)
    return stream


def format_aborted_writes(write_count, statement=INSERT):
    return f"""DO $$ BEGIN FOR write_index IN 1..{write_count} LOOP
          BEGIN {statement}; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END;
        END LOOP; END $$"""


def throttle_stream(stream):
    stream.standby.stop_server(signal.SIGINT)
    stream.configuration.require_replica = True
    stream.configuration.retention_cap_bytes = 4 * SEGMENT_BYTES
    stream.apply_configuration()
    stream.primary.admin.execute("INSERT INTO payment SELECT generate_series(1, 300000)")
    wait_until(lambda: stream.get_status().throttle_reason, "the stream is throttled")


def read_id_from_error(client):
    with pytest.raises(errors.DiskFull) as error:
        client.execute(f"DO $$ BEGIN RAISE disk_full USING MESSAGE = ({RUNNING_ID}); END $$")
    return error.value.diag.message_primary


def read_id_from_variable(client):
    client.execute(f"DO $$ BEGIN PERFORM set_config('app.id', ({RUNNING_ID})::text, false); END $$")
    return query_value(client, "SHOW app.id")


def read_id_from_extension(client):
    return query_value(client, "SELECT locker::text FROM pgrowlocks('payment')")


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
@pytest.mark.parametrize(
    "read_id", [read_id_from_error, read_id_from_variable, read_id_from_extension]
)
def test_successor_does_not_assign_an_id_from_any_source(postgres_stream, preload_setting, read_id):
    stream = start_stream(postgres_stream, preload_setting)
    writer, observer = stream.primary.connect(), stream.primary.connect(options=WITHOUT_WITNESS)
    writer.execute("CREATE EXTENSION pgrowlocks")
    # This session outlasts the promotion.
    client = stream.standby.connect()
    writer.execute("BEGIN; DELETE FROM payment")
    with pause_witness(stream):
        transaction_id = read_id(observer)
        stream.primary.crash_server()

    stream.fail_over(stream.standby)
    client.execute(INSERT)

    assert query_value(client, "SELECT pg_xact_status(%s)", transaction_id) == "aborted"


def test_restarted_primary_skips_ids_only_after_a_crash_and_its_standby_follows(postgres_stream):
    stream = start_stream(postgres_stream, track_commit_timestamp="on", max_connections=10)
    primary, standby = stream.primary, stream.standby

    def restart_and_count_skipped_ids(signal_number):
        statement = f"{INSERT} RETURNING xmin::text::bigint"
        previous_id = query_value(primary.connect(), statement)
        primary.stop_server(signal_number)
        primary.start_server()
        stream.renew_term()
        return query_value(primary.connect(), statement) - previous_id - 1

    assert restart_and_count_skipped_ids(signal.SIGINT) == 0
    assert restart_and_count_skipped_ids(signal.SIGQUIT) == SKIPPED_ID_COUNT

    standby.wait_for_rows(5)
    statement = """SELECT array_agg(DISTINCT pg_xact_status((id - distance)::text::xid8))
        FROM (SELECT max(xmin::text::bigint) FROM payment) AS newest (id),
          generate_series(1, %s) AS distance"""
    for node in (primary, standby):
        assert query_value(node.admin, statement, SKIPPED_ID_COUNT) == ["aborted"]


def test_no_reply_shows_an_id_that_a_successor_would_not_skip(postgres_stream):
    stream = start_stream(postgres_stream)
    writer, client = stream.primary.connect(), stream.primary.connect(options=WITHOUT_WITNESS)
    writer.execute("SET walwitness.confirm_reads = off")
    with pause_witness(stream):
        # The write gives each of the savepoints an ID.
        writer.execute(f"BEGIN; {'SAVEPOINT a;' * 500}; {INSERT}; ROLLBACK")
        assert query_value(client, "SELECT count(*) FROM payment") == 1
        stream.primary.admin.execute(format_aborted_writes(SKIPPED_ID_COUNT))
        for statement in ["SELECT count(*) FROM payment", RUNNING_ID]:
            with pytest.raises(errors.CannotConnectNow, match="has not confirmed LSN"):
                client.execute(statement)
        assert query_value(client, "SELECT count(pid) FROM pg_stat_activity")

    assert query_value(stream.primary.connect(), "SELECT count(*) FROM payment") == 1


@pytest.mark.parametrize(
    "statement",
    [INSERT, "COMMENT ON TABLE payment IS 'a'", "PERFORM lo_create(0)"],
    ids=["insert", "utility", "function"],
)
def test_writes_without_the_witness_fail_before_reads_would(postgres_stream, statement):
    stream = start_stream(postgres_stream)
    writer, client = (stream.primary.connect(options=WITHOUT_WITNESS) for _ in range(2))
    with pause_witness(stream):
        with pytest.raises(errors.CannotConnectNow, match="has not confirmed LSN"):
            writer.execute(format_aborted_writes(2 * SKIPPED_ID_COUNT, statement))
        assert query_value(client, "SELECT count(*) FROM payment") == 1


def test_lock_queries_answer_while_the_stream_is_throttled(postgres_stream):
    stream = start_stream(postgres_stream)
    writer, client = stream.primary.connect(), stream.primary.connect()
    row_count = 300001
    throttle_stream(stream)
    with futures.ThreadPoolExecutor() as executor:
        statement = f"{INSERT}; {format_aborted_writes(2 * SKIPPED_ID_COUNT)}"
        write = executor.submit(writer.execute, statement)
        try:
            wait_event = "SELECT wait_event FROM pg_stat_activity WHERE backend_xid IS NOT NULL"
            wait_until(
                lambda: ("Extension",) in client.execute(wait_event).fetchall(), "the write waits"
            )
            for statement in [
                "SELECT relation::regclass, * FROM pg_locks",
                "SELECT relname, transactionid FROM pg_locks LEFT JOIN pg_class ON oid = relation",
                "SELECT xmax FROM payment LIMIT 1",
            ]:
                assert client.execute(statement).fetchall()
            assert query_value(client, "SELECT count(*) FROM payment") == row_count
            assert not write.done()
        finally:
            stream.standby.start_server()
        write.result(TIMEOUT_SECONDS)
    assert query_value(client, "SELECT count(*) FROM payment") == row_count + 1


LACKS_MODULE = pytest.mark.xfail(
    reason="autovacuum loads only shared_preload_libraries", raises=AssertionError, strict=False
)


@pytest.mark.parametrize(
    "preload_setting",
    ["shared_preload_libraries", pytest.param("session_preload_libraries", marks=LACKS_MODULE)],
)
def test_autovacuum_takes_no_shown_id_before_the_first_session(postgres_stream, preload_setting):
    stream = start_stream(postgres_stream, preload_setting)
    standby, writer = stream.standby, stream.primary.connect()
    standby.alter_system("autovacuum_naptime", "1s")
    standby.alter_system("autovacuum", "on")
    writer.execute("CREATE TEMPORARY TABLE orphan (id int)")
    stream.commit_rows(1)
    standby.wait_for_rows(2)
    writer.execute(f"BEGIN; {INSERT}")
    with pause_witness(stream):
        transaction_id = stream.primary.query(RUNNING_ID)
        stream.primary.crash_server()
        standby.run_program("pg_ctl", "promote", "-D", standby.data_directory)
        standby.wait_for_log("dropping orphan temp table")

    assert standby.query("SELECT pg_xact_status(%s)", str(transaction_id)) == "aborted"
