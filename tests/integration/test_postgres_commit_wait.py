"""Whatever ends the server's own wait, a commit is neither acknowledged nor shown without the
witness."""

import contextlib
import os
import signal
import subprocess
from concurrent import futures

import psycopg
import pytest
from psycopg import errors

from lab import TIMEOUT_SECONDS, wait_until
from module_server import COUNT, NAMES, PRELOAD_SETTINGS, WITNESS, run_module_server
from standalone_postgres import POSTGRES_DIRECTORY, query_value

INSERT = "INSERT INTO payment VALUES (1)"
# A receiver that is no witness, and that the module lets flush unconfirmed WAL.
STANDBY = "pg_basebackup"
SIGNAL_EXTENSION = """
#include <postgres.h>
#include <signal.h>
#include <fmgr.h>
extern void StatementCancelHandler(int);
PG_MODULE_MAGIC;
static pqsigfunc next_handler = StatementCancelHandler;
static void handle_signal(int signal_number) { next_handler(signal_number); }
PGDLLEXPORT void _PG_init(void) {
#if IS_CHAINED && PG_VERSION_NUM < 180000
  next_handler =
#endif
  pqsignal(SIGINT, handle_signal);
}
"""


@pytest.fixture(params=PRELOAD_SETTINGS)
def server(request):
    with run_module_server(request.param) as server:
        yield server


def start_listener(server):
    """Returns the connection, whose `payloads` lists its notifications."""
    listener = server.connect_client()
    listener.payloads = []
    listener.add_notify_handler(lambda notify: listener.payloads.append(notify.payload))
    listener.execute("LISTEN payments")
    return listener


def read_until_closed(connection):
    with pytest.raises(psycopg.OperationalError):
        for notify in connection.notifies():
            connection.payloads.append(notify.payload)
            return


def test_flush_of_another_standby_does_not_end_the_wait(server):
    server.start_receiver(STANDBY)
    client = server.connect_client()
    pid = client.info.backend_pid
    commit = server.start_waiting(client, INSERT)

    # The postmaster signals one process at a time, so a WAL sender can reload first.
    server.admin.execute(f"ALTER SYSTEM SET {NAMES} = '{STANDBY}'")
    os.kill(query_value(server.admin, "SELECT pid FROM pg_stat_replication"), signal.SIGHUP)

    statement = "SELECT wait_event IS DISTINCT FROM 'SyncRep' FROM pg_stat_activity WHERE pid = %s"
    wait_until(lambda: query_value(server.admin, statement, pid), "the server's wait ends")
    assert server.count_visible_rows() == 0
    server.alter_system(NAMES, WITNESS)
    server.complete_with_witness(commit)


@pytest.mark.parametrize("level", ["log", "panic"])
def test_cancel_does_not_end_the_wait_at_any_log_level(server, level):
    server.alter_system("log_min_messages", level)
    client = server.connect_client("-c client_min_messages=error")
    commit = server.start_waiting(client, INSERT)
    client.cancel()
    assert not futures.wait([commit], 0.3).done
    assert server.count_visible_rows() == 0
    server.complete_with_witness(commit)
    assert query_value(client, "SHOW log_min_messages") == level


@pytest.mark.parametrize("is_chained", [False, True])
def test_extension_can_install_a_signal_handler(server, is_chained):
    arguments = [POSTGRES_DIRECTORY / "pg_config", "--includedir-server", "--includedir"]
    flags = [f"-I{path}" for path in subprocess.check_output(arguments, text=True).split()]
    flags += [f"-I{server.directory}", f"-DIS_CHAINED={is_chained:d}", "-shared", "-fPIC"]
    # The headers of a server built against glibc before 2.26 include this file.
    (server.directory / "xlocale.h").write_text("#include <locale.h>\n")
    library_path = server.directory / "signal_extension.so"
    command = ["cc", *flags, "-o", library_path, "-x", "c", "-"]
    subprocess.run(command, input=SIGNAL_EXTENSION, text=True, check=True)
    client = server.connect("postgres")
    server.complete_with_witness(server.start_waiting(client, "INSERT INTO payment VALUES (2)"))
    server.disconnect_witness()
    client.execute(f"LOAD '{library_path}'")

    sleep = server.start_waiting(client, "SELECT pg_sleep(600)", "PgSleep")
    client.cancel()
    assert isinstance(sleep.exception(TIMEOUT_SECONDS), errors.QueryCanceled)
    commit = server.start_waiting(client, INSERT)
    client.cancel()
    assert not futures.wait([commit], 0.3).done
    assert server.count_visible_rows() == 1
    server.complete_with_witness(commit)


@pytest.mark.parametrize("event", ["fast_shutdown", "timeout"])
def test_abandoned_commit_shows_no_notification_and_no_row(server, event):
    server.admin.execute(INSERT)
    server.start_receiver(WITNESS)
    server.admin.execute("ALTER ROLE application SET walwitness.confirmation_timeout = '500ms'")
    # The postmaster signals its newest child first.
    reader = server.connect_client()
    listeners = [start_listener(server) for _ in range(60)]
    writer = server.connect_client()
    server.disconnect_witness()
    commit = server.start_waiting(writer, "UPDATE payment SET id = 2; NOTIFY payments, 'paid'")
    reader.execute("BEGIN")
    read = server.start_waiting(reader, "SELECT id FROM payment FOR SHARE", "transactionid")

    if event == "fast_shutdown":
        server.stop_server(signal.SIGINT)
    else:
        server.alter_system(NAMES, "")

    assert isinstance(commit.exception(TIMEOUT_SECONDS), psycopg.OperationalError)
    assert isinstance(read.exception(TIMEOUT_SECONDS), psycopg.OperationalError)
    for listener in listeners:
        read_until_closed(listener)
        assert listener.payloads == []


def test_notification_of_an_abandoned_commit_arrives_once_it_is_confirmed(server):
    listener = start_listener(server)
    writer = server.connect_with_short_timeout()
    commit = server.start_waiting(writer, f"{INSERT}; NOTIFY payments, 'paid'")
    server.alter_system(NAMES, "")
    assert isinstance(commit.exception(TIMEOUT_SECONDS), psycopg.OperationalError)
    server.wait_for_event(listener.info.backend_pid, "Extension")
    server.alter_system(NAMES, WITNESS)
    server.start_receiver(WITNESS)
    assert query_value(listener, COUNT) == 1
    assert listener.payloads == ["paid"]


def test_crash_of_the_postmaster_does_not_show_the_commit(server):
    # The loop does not sleep, because a wait would end the process.
    block = """DO $$ BEGIN
        PERFORM set_config('application_name', 'polling', false);
        WHILE pg_stat_file('stop', true) IS NULL LOOP END LOOP;
        RAISE NOTICE 'row_count=%', (SELECT count(*) FROM payment);
      END $$"""
    observer = server.connect("postgres")
    observer.payloads = []
    observer.add_notify_handler(lambda notify: observer.payloads.append(notify.payload))
    observer.execute("LISTEN payments")
    commit = server.start_waiting(server.connect_client(), f"{INSERT}; NOTIFY payments, 'paid'")
    with futures.ThreadPoolExecutor(1) as executor:
        observation = executor.submit(observer.execute, block)
        try:
            statement = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'polling'"
            wait_until(lambda: query_value(server.admin, statement), "the observer polls")
            server.postmaster.kill()
            assert isinstance(commit.exception(TIMEOUT_SECONDS), psycopg.OperationalError)
        finally:
            (server.data_directory / "stop").touch()
        with contextlib.suppress(psycopg.OperationalError):
            observation.result(TIMEOUT_SECONDS)
    assert observer.notices[0] == "row_count=0"
    assert observer.payloads == []


def test_nextval_waits_in_a_transaction_with_an_id_and_no_wal(server):
    server.admin.execute("CREATE UNLOGGED TABLE staging (number bigint); CREATE SEQUENCE number")
    server.admin.execute("GRANT ALL ON staging, number TO application")
    client = server.connect_client()
    statement = "INSERT INTO staging VALUES (nextval('number'))"
    # This logs a range of values, and any hint bits of the catalogs.
    server.complete_with_witness(server.start_waiting(client, statement))
    server.disconnect_witness()
    server.complete_with_witness(server.start_waiting(client, statement))


def test_advance_of_a_replication_origin_waits(server):
    server.admin.execute("SELECT pg_replication_origin_create('publisher')")
    statement = "SELECT pg_replication_origin_advance('publisher', '1/0')"
    server.complete_with_witness(server.start_waiting(server.connect("postgres"), statement))
