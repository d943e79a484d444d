"""A session that ends before the witness confirms its commit gets no reply that suggests one."""

import contextlib
import os
import signal
import socket

import pytest

from lab import EAST_NODE, HOME_NODE, STREAM, TIMEOUT_SECONDS, wait_until
from module_server import NAMES, PRELOAD_SETTINGS, run_module_server
from postgres_lab import ADMINISTRATIVE, PostgresLab
from test_postgres_healthy_replies import encode_message

STATEMENT = [
    (b"P", "", "INSERT INTO payment VALUES (1) RETURNING id", bytes(2)),
    (b"B", "", "", bytes(6)),
    (b"E", "", bytes(4)),
]
COMMAND_TAG = b"INSERT 0 1"


@contextlib.contextmanager
def send_messages(admin, client, messages, wait_event):
    """Yields the stream of replies, once the backend has written and reports `wait_event`."""
    query = "SELECT wait_event FROM pg_stat_activity WHERE pid = %s AND backend_xid IS NOT NULL"
    with contextlib.closing(client):
        pid = client.info.backend_pid
        with socket.socket(fileno=os.dup(client.fileno())) as connection:
            connection.settimeout(TIMEOUT_SECONDS)
            connection.sendall(b"".join(encode_message(*message) for message in messages))
            wait_until(
                lambda: admin.execute(query, [pid]).fetchone() == (wait_event,),
                f"{pid} is in {wait_event}",
            )
            with connection.makefile("rb") as reader:
                yield reader


def send_statement(server, messages, wait_event):
    return send_messages(server.admin, server.connect_client(), messages, wait_event)


@pytest.mark.parametrize("preload_setting", [None, *PRELOAD_SETTINGS])
@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGQUIT], ids=["fast", "immediate"])
@pytest.mark.parametrize("has_sync", [False, True], ids=["before_commit", "in_commit"])
def test_shutdown_sends_no_completion_of_an_unconfirmed_write(
    preload_setting, stop_signal, has_sync
):
    with run_module_server(preload_setting) as server:
        messages = STATEMENT + [(b"S",)] * has_sync
        with send_statement(server, messages, "SyncRep" if has_sync else "ClientRead") as reader:
            server.stop_server(stop_signal)
            assert (COMMAND_TAG in reader.read()) == (not server.has_module)


def test_override_sends_no_completion_of_an_unconfirmed_write():
    with run_module_server("shared_preload_libraries") as server:
        server.admin.execute("ALTER ROLE application SET walwitness.confirmation_timeout = '1s'")
        with send_statement(server, [*STATEMENT, (b"S",)], "SyncRep") as reader:
            server.alter_system(NAMES, "")
            assert COMMAND_TAG not in reader.read()


@pytest.mark.parametrize("preload_setting", [None, "shared_preload_libraries"])
def test_shutdown_sends_no_row_of_a_waiting_commit(preload_setting):
    with run_module_server(preload_setting) as server:
        messages = [(b"Q", "INSERT INTO payment VALUES (1) RETURNING 'row' || id")]
        with send_statement(server, messages, "SyncRep") as reader:
            server.stop_server(signal.SIGQUIT)
            assert (b"row1" in reader.read()) == (not server.has_module)


CANCEL_FLUSHES = pytest.mark.xfail(reason="an error flushes the replies", raises=AssertionError)


@pytest.mark.parametrize("action", ["terminate", pytest.param("cancel", marks=CANCEL_FLUSHES)])
def test_aborted_wait_for_a_standby_sends_no_completion(start_lab, action):
    lab = start_lab("--replicas=1", "--witnesses=2", "--log-hosts=3", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment (id int)")
    lab.wait_for_witnesses(2)
    lab.expected_dead_nodes.add(EAST_NODE)
    lab.run_walwitness("replica", "remove", STREAM, EAST_NODE, "--force")
    report = "SELECT pid FROM pg_stat_replication WHERE write_lsn - flush_lsn = 1"
    wait_until(lambda: lab.query(HOME_NODE, report), "the owner reports no active standby")
    with lab.connect(HOME_NODE, ADMINISTRATIVE) as admin:
        client = lab.connect(HOME_NODE)
        pid = client.info.backend_pid
        with send_messages(admin, client, [*STATEMENT, (b"S",), (b"X",)], "SyncRep") as reader:
            admin.execute(f"SELECT pg_{action}_backend({pid})")
            assert COMMAND_TAG not in reader.read()
