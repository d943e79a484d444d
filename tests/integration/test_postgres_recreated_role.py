"""The witness's role is dropped and created again during a transaction."""

import contextlib

from lab import TIMEOUT_SECONDS
from module_server import run_module_server
from test_postgres_module_roles import ROLE_SETTING, report_flush

CREATE_ROLE = "CREATE ROLE witness LOGIN REPLICATION"


@contextlib.contextmanager
def open_transaction():
    with run_module_server("session_preload_libraries", **{ROLE_SETTING: "witness"}) as server:
        server.admin.execute(CREATE_ROLE)
        client = server.connect_with_short_timeout()
        client.execute("BEGIN")
        client.execute("INSERT INTO payment VALUES (1)")
        yield server, client


def test_role_that_was_created_again_confirms_an_open_transaction():
    with open_transaction() as (server, client):
        server.admin.execute(f"DROP ROLE witness; {CREATE_ROLE}")
        commit = server.start_waiting(client, "COMMIT")
        report_flush(server, "witness")
        commit.result(TIMEOUT_SECONDS)


def test_role_that_was_created_again_confirms_a_waiting_commit():
    with open_transaction() as (server, client):
        commit = server.start_waiting(client, "COMMIT")
        server.admin.execute(f"DROP ROLE witness; {CREATE_ROLE}")
        report_flush(server, "witness")
        commit.result(TIMEOUT_SECONDS)
