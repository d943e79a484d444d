"""In the extended protocol, a session that ends before its commit gets no CommandComplete."""

import contextlib
import os
import signal
import socket

import pytest

from lab import TIMEOUT_SECONDS, wait_until
from module_server import NAMES, PRELOAD_SETTINGS, run_module_server
from test_postgres_healthy_replies import encode_message

STATEMENT = [
    (b"P", "", "INSERT INTO payment VALUES (1) RETURNING id", bytes(2)),
    (b"B", "", "", bytes(6)),
    (b"E", "", bytes(4)),
]
COMMAND_TAG = b"INSERT 0 1"


@contextlib.contextmanager
def send_statement(server, messages, wait_event):
    """Yields the stream of replies, once the backend has written and reports `wait_event`."""
    query = "SELECT wait_event FROM pg_stat_activity WHERE pid = %s AND backend_xid IS NOT NULL"
    with contextlib.closing(server.connect_client()) as client:
        pid = client.info.backend_pid
        with socket.socket(fileno=os.dup(client.fileno())) as connection:
            connection.settimeout(TIMEOUT_SECONDS)
            connection.sendall(b"".join(encode_message(*message) for message in messages))
            wait_until(
                lambda: server.admin.execute(query, [pid]).fetchone() == (wait_event,),
                f"{pid} is in {wait_event}",
            )
            with connection.makefile("rb") as reader:
                yield reader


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
