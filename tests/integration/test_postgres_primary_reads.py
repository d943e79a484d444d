"""A primary answers only while its term is current."""

import signal
from concurrent import futures

import pytest
from psycopg import errors, pq

from lab import TIMEOUT_SECONDS, wait_until
from postgres_stream import SEGMENT_BYTES, pause_witness
from standalone_postgres import query_value

COUNT = "SELECT count(*) FROM payment"
INSERT = "INSERT INTO payment VALUES (1)"
EXCHANGE = "SET walwitness.term_exchange = 'walwitness_1' /* COPY BOTH */"
EXCHANGE_PIDS = "SELECT pid FROM pg_stat_activity WHERE starts_with(query, 'SET walwitness.term_')"


@pytest.fixture(params=["session_preload_libraries", "shared_preload_libraries"])
def stream(postgres_stream, request):
    stream = postgres_stream
    stream.create_primary(max_connections=20, max_prepared_transactions=1)
    primary = stream.primary
    primary.admin.execute("CREATE ROLE application LOGIN; GRANT ALL ON payment TO application")
    stream.attach_with_module(request.param)
    wait_for_exchange(primary)
    query_value(primary.connect(), COUNT)
    return stream


def wait_for_exchange(node):
    wait_until(lambda: node.admin.execute(EXCHANGE_PIDS).fetchall(), "the witness confirms reads")


def run_exchange(session, before_reply=lambda: None, after_reply=lambda: None):
    """Runs the witness's statement once, and returns each counter that the module sends."""
    connection = session.pgconn
    connection.nonblocking = 0
    result = connection.exec_(EXCHANGE.encode())
    if result.status == pq.ExecStatus.COMMAND_OK:  # The server has another term.
        return
    assert result.status == pq.ExecStatus.COPY_BOTH, result.error_message
    while (message := connection.get_copy_data(0))[0] > 0:
        before_reply()
        connection.put_copy_data(message[1])
        connection.flush()
        after_reply()
    connection.put_copy_end()
    while result := connection.get_result():
        assert result.status == pq.ExecStatus.COMMAND_OK, result.error_message


def connect_client(node, confirm_reads=True, user="postgres"):
    options = "" if confirm_reads else "-c walwitness.confirm_reads=off"
    client = node.connect(user, options=options)
    if user == "postgres":
        client.execute(f"SET walwitness.confirmation_timeout = '{TIMEOUT_SECONDS}s'")
    return client


def assert_refused(client, statement=COUNT):
    client.execute("SET walwitness.confirmation_timeout = '300ms'")
    with pytest.raises(errors.CannotConnectNow, match="is still the primary"):
        client.execute(statement)


def depose_primary(stream):
    """Only the witness is sealed. The new primary then commits one row."""
    old_primary = stream.primary
    stream.fail_over(stream.add_standby())
    stream.commit_rows(1)
    return old_primary


def test_deposed_primary_returns_no_stale_row(stream):
    client = connect_client(stream.primary)
    assert query_value(client, COUNT) == 0
    old_primary = depose_primary(stream)

    assert_refused(client)
    assert query_value(connect_client(old_primary, confirm_reads=False), COUNT) == 0
    assert old_primary.count_rows() == 0, "an administrative session is exempt"
    assert not query_value(client, "SELECT pg_is_in_recovery()"), "monitoring is exempt"
    assert query_value(connect_client(stream.primary, user="application"), COUNT) == 1


def test_clients_skip_a_primary_until_it_confirms_its_term(stream):
    def get_reported_state(client):
        shown_value = query_value(client, "SHOW transaction_read_only")
        return shown_value, client.info.parameter_status("default_transaction_read_only")

    def read_status_after_login(client):
        """Parses only the bytes that libpq has already received."""
        client.pgconn.is_busy()
        return client.pgconn.parameter_status(b"default_transaction_read_only")

    primary = stream.primary
    confirmed_session = primary.connect("application", options="-c walwitness.confirm_reads=off")
    confirmed_session.execute(COUNT)
    with pause_witness(stream):
        for user in ("application", "postgres"):
            with pytest.raises(errors.OperationalError, match="session is read-only"):
                primary.connect(user, target_session_attrs="read-write")
        options = "-c walwitness.administrative=on"
        primary.connect(target_session_attrs="read-write", options=options)
        options = "-c walwitness.confirm_reads=off"
        with pytest.raises(errors.OperationalError, match="session is read-only"):
            primary.connect("application", target_session_attrs="read-write", options=options)
        # Only an ordinary user's login needs a confirmation.
        assert query_value(primary.connect(options=options), COUNT) == 0
        assert query_value(confirmed_session, COUNT) == 0
        reader, writer = primary.connect(), primary.connect("application")
        assert read_status_after_login(reader) == b"on", "asyncpg reads only this status"
        assert query_value(reader, "SELECT pg_is_in_recovery()") is False
        assert get_reported_state(reader) == ("on", "off")
    writer.execute(INSERT)
    assert get_reported_state(writer) == get_reported_state(reader) == ("off", "off")
    primary.connect("application", target_session_attrs="read-write").execute(INSERT)
    client = primary.connect("application", target_session_attrs="read-write", options=options)
    assert get_reported_state(client) == ("off", "off")


def test_deposed_primary_gives_no_stale_error_or_row_count(stream):
    client = connect_client(stream.primary)
    client.execute("CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1)")
    client.execute(f"CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE sql AS '{COUNT}'")
    for _ in range(6):
        client.execute(COUNT, prepare=True)
    depose_primary(stream)
    for statement in [
        COUNT,
        "INSERT INTO account VALUES (1)",
        "UPDATE payment SET id = 2",
        "SELECT count_rows()",
        "COPY payment TO '/dev/null'",
        "COMMIT PREPARED 'unknown'",
    ]:
        assert_refused(client, statement)


def test_read_that_runs_before_its_confirmation_has_no_reply_and_no_effect(stream):
    stream.commit_rows(200)
    stream.primary.admin.execute("CREATE SEQUENCE number")
    old_primary = depose_primary(stream)
    client = old_primary.connect(options="-c walwitness.confirmation_timeout=150ms")
    # The last result exceeds the buffer for held replies.
    for statement in (b"SELECT nextval('number')", b"TABLE payment LIMIT 1", b"TABLE payment"):
        for begin_statement in ("", "BEGIN"):
            client.execute(begin_statement)
            client.pgconn.send_query_params(statement, [])
            client.pgconn.set_single_row_mode()
            results = list(iter(client.pgconn.get_result, None))
            assert [result.error_field(ord("C")) for result in results] == [b"57P03"]
            client.execute("ROLLBACK")
    assert not old_primary.query("SELECT is_called FROM number")


def test_statement_timeout_ends_the_wait_of_a_read(stream):
    client = stream.primary.connect(options="-c statement_timeout=1s")
    with pause_witness(stream), pytest.raises(errors.QueryCanceled):
        client.execute(COUNT)


def test_open_transactions_on_a_deposed_primary(stream):
    reader, snapshot_reader, locker, writer = (connect_client(stream.primary) for _ in range(4))
    reader.execute(f"BEGIN; {COUNT}")
    snapshot_reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {COUNT}")
    locker.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK payment IN ACCESS SHARE MODE")
    writer.execute(f"BEGIN; {INSERT}")
    depose_primary(stream)

    assert_refused(reader)
    assert_refused(locker)
    assert query_value(snapshot_reader, COUNT) == 0, "its snapshot precedes the failover"
    snapshot_reader.execute("COMMIT")
    assert_refused(snapshot_reader)
    assert writer.execute(INSERT).rowcount == 1, "its commit would wait for the witness"
    assert_refused(writer, f"{INSERT} RETURNING id")


def test_later_write_of_a_transaction_passes_no_stale_row_to_a_function(stream):
    stream.primary.admin.execute(
        """CREATE TABLE account AS SELECT 100 AS balance;
        CREATE TABLE audited AS TABLE account;
        CREATE FUNCTION report(balance int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
          RAISE NOTICE 'balance=%', balance; RETURN balance; END $$;
        CREATE FUNCTION report_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          RAISE NOTICE 'balance=%', OLD.balance; RETURN NEW; END $$;
        CREATE TRIGGER audit BEFORE UPDATE ON audited FOR EACH ROW EXECUTE FUNCTION report_row()"""
    )
    statements = ["UPDATE audited SET balance = 1", "UPDATE account SET balance = report(balance)"]
    clients = [connect_client(stream.primary) for _ in statements]
    for client, statement in zip(clients, statements):
        # After one run, the function's expressions pass no hook of the parser.
        client.execute(statement)
        client.notices.clear()
        client.execute(f"BEGIN; {INSERT}")
    depose_primary(stream)
    for client, statement in zip(clients, statements):
        assert_refused(client, statement)
        assert client.notices == []


@pytest.mark.parametrize("seal", ["setting", "slot"])
def test_sealed_primary_ignores_a_witness_that_is_not_sealed(stream, seal):
    """The test's own session stands for a witness that has not noticed the seal."""
    primary = stream.primary
    stream.witness.stop_process()
    witness_session = primary.connect("walwitness")
    client = connect_client(primary)

    def exchange_until_done(function, *arguments):
        with futures.ThreadPoolExecutor(1) as executor:
            future = executor.submit(function, *arguments)
            while not future.done():
                run_exchange(witness_session)
            return future.result()

    assert exchange_until_done(query_value, client, COUNT) == 0
    if seal == "setting":
        primary.alter_system("synchronous_standby_names", "walwitness_2")
    else:
        wait_until(lambda: primary.get_slot_value("walwitness_1", "active") == "false", "no sender")
        primary.query("SELECT pg_drop_replication_slot('walwitness_1')")
    exchange_until_done(assert_refused, client)


def test_message_from_before_the_statement_confirms_nothing(stream):
    stream.witness.stop_process()
    witness_session = stream.primary.connect("walwitness")
    clients = [connect_client(stream.primary) for _ in range(2)]
    is_waiting = "SELECT wait_event = 'Extension' FROM pg_stat_activity WHERE pid = %s"
    reads = []

    def start_next_read():
        if len(reads) == len(clients):
            return
        client = clients[len(reads)]
        pid = client.info.backend_pid
        reads.append(executor.submit(query_value, client, COUNT))
        wait_until(lambda: stream.primary.query(is_waiting, pid), "the read waits")

    outcomes = []

    def record_outcome():
        if not outcomes:
            outcomes.append((reads[0].result(TIMEOUT_SECONDS), futures.wait(reads[1:], 0.5).done))

    with futures.ThreadPoolExecutor(2) as executor:
        start_next_read()
        while not all(read.done() for read in reads):
            run_exchange(witness_session, start_next_read, record_outcome)
    assert outcomes == [(0, set())]
    assert reads[1].result() == 0


def test_module_refuses_the_exchange_of_the_first_release(stream):
    with pytest.raises(errors.FeatureNotSupported, match="upgrade it to 0.3.0 first"):
        stream.primary.connect("walwitness").execute(EXCHANGE.removesuffix("/* COPY BOTH */"))


def test_read_waits_for_a_paused_witness_and_can_be_canceled(stream):
    client, canceled_client = connect_client(stream.primary), connect_client(stream.primary)
    canceled_client.execute("SET statement_timeout = '200ms'")
    with futures.ThreadPoolExecutor(1) as executor:
        with pause_witness(stream):
            read = executor.submit(query_value, client, COUNT)
            with pytest.raises(errors.QueryCanceled):
                canceled_client.execute(COUNT)
            assert not futures.wait([read], 0.5).done
        assert read.result(TIMEOUT_SECONDS) == 0


def test_reads_continue_while_commits_wait_for_a_replica(stream):
    stream.add_standby().stop_server(signal.SIGINT)
    stream.configuration.require_replica = True
    stream.configuration.retention_cap_bytes = 4 * SEGMENT_BYTES
    stream.apply_configuration()
    stream.primary.admin.execute("INSERT INTO payment SELECT generate_series(1, 300000)")
    wait_until(lambda: stream.get_status().throttle_reason, "the stream is throttled")
    assert query_value(connect_client(stream.primary), COUNT) == 300000
    assert stream.get_status().flush_lsn < stream.primary.get_flush_lsn()


def test_reads_continue_when_the_witness_gets_no_connection_slot(stream):
    primary = stream.primary
    client = connect_client(primary)
    primary.admin.execute("ALTER ROLE walwitness CONNECTION LIMIT 0")
    primary.admin.execute(f"SELECT pg_terminate_backend(pid, 60000) FROM ({EXCHANGE_PIDS}) AS pids")
    assert query_value(client, COUNT) == 0
    assert not primary.admin.execute(EXCHANGE_PIDS).fetchall()

    primary.admin.execute("ALTER ROLE walwitness CONNECTION LIMIT -1")
    wait_for_exchange(primary)


def test_only_a_replication_role_can_confirm_the_term(stream):
    with pytest.raises(errors.InsufficientPrivilege, match="REPLICATION"):
        connect_client(stream.primary, user="application").execute(EXCHANGE)


def test_exchanges_are_not_logged(stream):
    stream.primary.alter_system("log_statement", "all")
    client = connect_client(stream.primary)
    for _ in range(20):
        client.execute(COUNT)
    log = stream.primary.log_path.read_text()
    assert COUNT in log and EXCHANGE not in log
