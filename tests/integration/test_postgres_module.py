"""Tests walwitness.so on real servers. A test that branches on `has_module` also runs without the
module, to show the behavior that the module prevents."""

import os
import re
import shutil
import signal
import threading
from concurrent import futures

import psycopg
import pytest
from psycopg import errors

from lab import TIMEOUT_SECONDS, wait_until
from module_server import COUNT, NAMES, PRELOAD_SETTINGS, WITNESS, run_module_server
from standalone_postgres import query_value

INSERT = "INSERT INTO payment VALUES (1)"
RETRY = f"{INSERT} ON CONFLICT DO NOTHING"
CANCEL_WARNING = "canceling wait for synchronous replication due to user request"
# A receiver that is no witness, and that the module lets flush unconfirmed WAL.
STANDBY = "pg_basebackup"

with_module = pytest.mark.parametrize("server", PRELOAD_SETTINGS, indirect=True)
without_module = pytest.mark.parametrize("server", [None], indirect=True)


@pytest.fixture(params=[None, *PRELOAD_SETTINGS])
def server(request):
    with run_module_server(request.param) as server:
        yield server


@pytest.mark.parametrize(
    "preparation, statement",
    [
        ("SELECT", INSERT),
        (f"BEGIN; {INSERT}", "COMMIT"),
        (f"BEGIN; {INSERT}", "PREPARE TRANSACTION 'new'"),
        ("SELECT", "COMMIT PREPARED 'old'"),
        ("SELECT", "ROLLBACK PREPARED 'old'"),
    ],
    ids=["autocommit", "commit", "prepare", "commit_prepared", "rollback_prepared"],
)
def test_cancel_does_not_end_the_wait(server, preparation, statement):
    server.admin.execute("SET ROLE application")
    server.admin.execute("BEGIN; INSERT INTO payment VALUES (2); PREPARE TRANSACTION 'old'")
    server.admin.execute("RESET ROLE")
    client = server.connect_client()
    client.execute(preparation)
    commit = server.start_waiting(client, statement)

    client.cancel()

    if server.has_module:
        assert server.count_visible_rows() == 0
        server.complete_with_witness(commit)
        assert client.notices == []
    else:
        commit.result(TIMEOUT_SECONDS)
        assert client.notices == [CANCEL_WARNING]
    # The cancel does not reach the next statement, and a later cancel works.
    sleep = server.start_waiting(client, "SELECT pg_sleep(600)", "PgSleep")
    client.cancel()
    assert isinstance(sleep.exception(TIMEOUT_SECONDS), errors.QueryCanceled)


def test_statement_timeout_does_not_end_the_wait_in_a_procedure(server):
    client = server.connect_client("-c statement_timeout=3s")
    if server.has_module:
        call = server.start_waiting(client, "CALL insert_payments(1)")
        server.admin.execute("SELECT pg_sleep(3)")
        assert server.count_visible_rows() == 0
        server.complete_with_witness(call)
    else:
        client.execute("CALL insert_payments(1)")
        assert client.notices == [CANCEL_WARNING]


@with_module
def test_cancel_stops_a_procedure_after_the_commit_is_confirmed(server):
    client = server.connect_client()
    call = server.start_waiting(client, "CALL insert_payments(2)")
    client.cancel()
    with pytest.raises(errors.QueryCanceled):
        server.complete_with_witness(call)
    assert server.count_visible_rows() == 1


def test_termination_does_not_make_the_commit_visible(server):
    client = server.connect_client()
    pid = client.info.backend_pid
    commit = server.start_waiting(client, INSERT)

    server.admin.execute("SELECT pg_terminate_backend(%s)", [pid])

    if server.has_module:
        retry = server.start_waiting(server.connect_client(), RETRY, "transactionid")
        assert not futures.wait([commit], 0.5).done
        assert query_value(server.connect_client(), COUNT) == 0
        server.complete_with_witness(retry)
    statement = "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = %s"
    wait_until(lambda: query_value(server.admin, statement, pid), "the backend exits")
    assert query_value(server.connect_client(), COUNT) == 1


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGQUIT], ids=["fast", "immediate"])
def test_restart_does_not_expose_an_unconfirmed_commit(server, stop_signal):
    commit = server.start_waiting(server.connect_client(), INSERT)
    server.stop_server(stop_signal)
    assert isinstance(commit.exception(TIMEOUT_SECONDS), psycopg.OperationalError)

    server.start_server()

    statements = [COUNT, RETRY, "DO $$ BEGIN END $$"]
    if server.has_module:
        held = [server.start_waiting(server.connect_client(), s, "Extension") for s in statements]
        cursors = server.complete_with_witness(*held)
    else:
        cursors = [server.connect_client().execute(statement) for statement in statements]
    assert cursors[0].fetchone() == (1,)
    assert cursors[1].rowcount == 0


@with_module
def test_restarted_primary_admits_only_administration(server):
    server.stop_server(signal.SIGINT)
    server.start_server()
    server.start_receiver(STANDBY)

    superuser = server.connect_with_short_timeout("postgres")
    superuser.execute("SELECT pg_create_physical_replication_slot('witness', true)")
    superuser.execute("SELECT * FROM pg_stat_replication")
    superuser.execute("CHECKPOINT")
    superuser.execute(f"ALTER SYSTEM SET {NAMES} = '{WITNESS}'")
    for connection, statement in [
        (superuser, COUNT),
        (server.connect_with_short_timeout(), "SELECT pg_xact_status('3')"),
    ]:
        with pytest.raises(errors.CannotConnectNow, match=f"witness {WITNESS} has not confirmed"):
            connection.execute(statement)
    assert server.count_visible_rows() == 0


@with_module
def test_standby_without_a_witness_is_refused_and_is_held_after_promotion(server):
    server.stop_server(signal.SIGINT)
    (server.data_directory / "standby.signal").touch()
    server.start_server()
    client = server.connect_client()
    with pytest.raises(errors.CannotConnectNow, match="has not caught up"):
        client.execute(COUNT)

    assert query_value(server.connect("postgres"), "SELECT pg_promote()")
    client.execute("BEGIN; COMMIT")

    server.complete_with_witness(server.start_waiting(client, COUNT, "Extension"))


@pytest.mark.parametrize("level", ["local", "off"])
def test_commit_waits_at_any_synchronous_commit_level(server, level):
    client = server.connect_client()
    client.execute(f"SET synchronous_commit = {level}")
    if server.has_module:
        commit = server.start_waiting(client, INSERT)
        assert server.count_visible_rows() == 0
        server.complete_with_witness(commit)
    else:
        client.execute(INSERT)
    assert server.count_visible_rows() == 1
    assert query_value(client, "SHOW synchronous_commit") == level


@pytest.mark.parametrize(
    "statement", ["SELECT nextval('number')", "SELECT pg_logical_emit_message(false, 'a', 'b')"]
)
def test_commit_without_a_transaction_id_waits(server, statement):
    # This logs a range of values, so the client's call writes no WAL.
    server.admin.execute("CREATE SEQUENCE number; GRANT ALL ON number TO application")
    server.admin.execute("SELECT nextval('number')")
    client = server.connect_client()
    if server.has_module:
        server.complete_with_witness(server.start_waiting(client, statement))
    else:
        assert client.execute(statement).rowcount == 1


@with_module
def test_failure_during_commit_restores_the_session(server):
    server.start_receiver(WITNESS)
    clients = [server.connect_client("-c synchronous_commit=off") for _ in range(2)]
    for index, client in enumerate(clients):
        client.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {COUNT}")
        client.execute("INSERT INTO payment VALUES (%s)", [index])
    clients[0].execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        clients[1].execute("COMMIT")

    assert query_value(clients[1], "SHOW synchronous_commit") == "off"
    sleep = server.start_waiting(clients[1], "SELECT pg_sleep(600)", "PgSleep")
    clients[1].cancel()
    assert isinstance(sleep.exception(TIMEOUT_SECONDS), errors.QueryCanceled)


@with_module
def test_parallel_query_and_maintenance_commands_work(server):
    server.start_receiver(WITNESS)
    client = server.connect_client("-c parallel_setup_cost=0 -c min_parallel_table_scan_size=0")
    client.execute("INSERT INTO payment SELECT generate_series(1, 10000)")
    client.execute("CREATE INDEX CONCURRENTLY ON payment (id)")
    client.execute("VACUUM (FULL, ANALYZE) payment")
    plan = client.execute(f"EXPLAIN ANALYZE {COUNT}").fetchall()
    assert re.search(r"Workers Launched: [1-9]", str(plan))
    assert query_value(client, COUNT) == 10000


@with_module
def test_remote_apply_is_refused(server):
    with pytest.raises(errors.FeatureNotSupported, match="remote_apply"):
        server.connect_client("-c synchronous_commit=remote_apply").execute(INSERT)
    assert server.count_visible_rows() == 0


@with_module
@pytest.mark.parametrize("witness", [WITNESS, "walwitness_1_4"])
def test_either_listed_witness_releases_a_canceled_commit(server, witness):
    names = f"ANY 1 ({WITNESS}, walwitness_1_4, walwitness_1_revision_5)"
    server.alter_system(NAMES, names)
    server.start_receiver("walwitness_1_3")
    client = server.connect_client()
    commit = server.start_waiting(client, INSERT)
    client.cancel()
    server.complete_with_witness(commit, name=witness)
    assert client.notices == []


@with_module
@pytest.mark.parametrize("names", [f"ANY 1 ({WITNESS}, walwitness_2)", f"ANY 2 ({WITNESS})"])
def test_list_with_two_terms_or_another_quorum_is_refused(server, names):
    server.alter_system(NAMES, names)
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match=NAMES):
        server.connect_client().execute(INSERT)


@pytest.mark.parametrize("server", ["session_preload_libraries"], indirect=True)
def test_sessions_with_a_replaced_module_file_are_listed(server):
    setting = "SHOW walwitness.outdated_processes"
    old_session = server.connect_client()
    assert query_value(server.connect("postgres"), setting) == ""
    replacement = shutil.copy(server.module_path, server.directory / "replacement")
    os.replace(replacement, server.module_path)
    pids = query_value(server.connect("postgres"), setting).split()
    assert str(old_session.info.backend_pid) in pids


@pytest.mark.parametrize("names", ["", STANDBY, "*", f"{STANDBY}, {WITNESS}"])
def test_commit_fails_unless_only_the_witness_is_synchronous(server, names):
    server.start_receiver(STANDBY)
    client = server.connect_client()
    client.execute(f"BEGIN; {INSERT}")
    server.alter_system(NAMES, names)
    wait_until(lambda: query_value(client, f"SHOW {NAMES}") == names, "the client reloads")
    if server.has_module:
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match=NAMES):
            client.execute("COMMIT")
        assert server.count_visible_rows() == 0
    else:
        client.execute("COMMIT")


@pytest.mark.parametrize("names", ["", STANDBY])
@pytest.mark.parametrize(
    "statement", [INSERT, f"BEGIN; {INSERT}; PREPARE TRANSACTION 'new'"], ids=["commit", "prepare"]
)
def test_changed_names_do_not_release_a_waiting_commit(server, names, statement):
    server.start_receiver(STANDBY)
    client = server.connect_client()
    pid = client.info.backend_pid
    commit = server.start_waiting(client, statement)

    server.alter_system(NAMES, names)

    if server.has_module:
        server.wait_for_event(pid, "Extension")
        server.alter_system(NAMES, WITNESS)
        read = server.start_waiting(server.connect_client(), COUNT, "Extension")
        server.complete_with_witness(commit, read)
    else:
        commit.result(TIMEOUT_SECONDS)
    assert client.notices == []


def test_retry_that_waited_for_a_released_commit_is_not_acknowledged(server):
    connect = server.connect_with_short_timeout if server.has_module else server.connect_client
    client = connect()
    commit = server.start_waiting(client, INSERT)
    retry = server.start_waiting(connect(), RETRY, "transactionid")

    server.alter_system(NAMES, "")

    if server.has_module:
        assert isinstance(commit.exception(TIMEOUT_SECONDS), psycopg.OperationalError)
        assert "the witness has not confirmed LSN" in client.notices[0]
        assert isinstance(retry.exception(TIMEOUT_SECONDS), errors.CannotConnectNow)
    else:
        assert retry.result(TIMEOUT_SECONDS).rowcount == 0


def test_commit_waits_before_the_checkpointer_has_reloaded(server):
    server.stop_server(signal.SIGINT)
    (server.data_directory / "postgresql.auto.conf").write_text(f"{NAMES} = ''\n")
    server.start_server()
    server.admin.execute("CHECKPOINT")
    statement = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    checkpointer_pid = query_value(server.admin, statement)
    server.wait_for_event(checkpointer_pid, "CheckpointerMain")
    os.kill(checkpointer_pid, signal.SIGSTOP)
    try:
        server.alter_system(NAMES, WITNESS)
        if not server.has_module:
            server.connect_client().execute(INSERT)
            return
        server.start_receiver(WITNESS)
        commit = server.start_waiting(server.connect_client(), INSERT, "Extension")
        assert not futures.wait([commit], 0.5).done
    finally:
        os.kill(checkpointer_pid, signal.SIGCONT)
    commit.result(TIMEOUT_SECONDS)


@with_module
def test_only_the_witness_of_the_new_term_releases_a_waiting_commit(server):
    commit = server.start_waiting(server.connect_client(), INSERT)
    server.alter_system(NAMES, "walwitness_2")
    server.start_receiver(WITNESS)
    assert query_value(server.connect_client(), COUNT) == 0
    server.complete_with_witness(commit, name="walwitness_2")


@with_module
def test_acknowledged_commits_are_confirmed_under_cancels_and_term_changes(server):
    clients = [server.connect_client("-c synchronous_commit=off") for _ in range(4)]
    pids = [client.info.backend_pid for client in clients]
    server.admin.execute("CREATE TABLE event (id serial); ALTER TABLE event OWNER TO application")
    acknowledged_ids = []
    is_stopping = threading.Event()

    def insert_rows(client):
        while not is_stopping.is_set():
            try:
                statement = "INSERT INTO event DEFAULT VALUES RETURNING id"
                acknowledged_ids.append(query_value(client, statement))
            except errors.QueryCanceled:
                pass

    def cancel_clients():
        server.admin.execute("SELECT pg_cancel_backend(unnest(%s::int[]))", [pids])

    executor = futures.ThreadPoolExecutor(len(clients))
    writers = [executor.submit(insert_rows, client) for client in clients]
    try:
        for term in range(2, 6):
            server.alter_system(NAMES, f"walwitness_{term}")
            server.start_receiver(f"walwitness_{term}")
            expected_count = len(acknowledged_ids) + 50
            wait_until(
                lambda: cancel_clients() or len(acknowledged_ids) >= expected_count, "rows commit"
            )
            server.disconnect_witness()
            first_unconfirmable_id = query_value(server.admin, "SELECT nextval('event_id_seq')")
            for _ in range(20):
                cancel_clients()
                server.admin.execute("SELECT pg_sleep(0.01)")
            assert max(acknowledged_ids) < first_unconfirmable_id
    finally:
        is_stopping.set()
    server.complete_with_witness(*writers, name=f"walwitness_{term}")
    stored_ids = query_value(server.admin, "SELECT array_agg(id) FROM event")
    assert set(acknowledged_ids) <= set(stored_ids)
    assert [client.notices for client in clients] == [[]] * len(clients)


@with_module
def test_unconfirmed_reads_and_unlogged_writes_need_no_witness(server):
    server.admin.execute("CREATE UNLOGGED TABLE cache (id int); GRANT ALL ON cache TO application")
    client = server.connect_client()
    assert client.execute("INSERT INTO cache VALUES (1)").rowcount == 1
    assert query_value(client, COUNT) == 0


@with_module
def test_ordinary_user_cannot_change_the_settings(server):
    client = server.connect_client()
    with pytest.raises(errors.InsufficientPrivilege):
        client.execute("SET walwitness.administrative = on")
    with pytest.raises(errors.CantChangeRuntimeParam):
        client.execute("SET walwitness.enforce = off")
    try:
        client = server.connect_client("-c walwitness.administrative=on")
    except psycopg.OperationalError as error:
        assert "permission denied" in str(error)
    else:
        assert query_value(client, "SHOW walwitness.administrative") == "off"


@without_module
def test_attach_and_detach_need_no_restart(server):
    statement = "SELECT max(setting) FROM pg_settings WHERE name = 'walwitness.version'"
    old_client = server.connect_client()
    server.start_receiver(WITNESS)

    server.alter_system("session_preload_libraries", server.module_path)

    client = server.connect_client()
    assert re.fullmatch(r"\d+\.\d+\.\d+", query_value(client, statement))
    assert query_value(old_client, statement) is None
    client.execute(INSERT)
    server.disconnect_witness()
    commit = server.start_waiting(server.connect_with_short_timeout(), "DELETE FROM payment")

    server.admin = server.connect("postgres")
    server.admin.execute("ALTER SYSTEM SET walwitness.enforce = allow_data_loss")
    server.alter_system(NAMES, "")

    assert isinstance(commit.exception(TIMEOUT_SECONDS), psycopg.OperationalError)
    assert server.connect_client().execute(INSERT).rowcount == 1
