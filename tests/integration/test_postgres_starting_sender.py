"""A WAL sender completes its login while a statement reads pg_stat_replication.

That view joins the transaction's snapshot of the sessions with the current WAL senders. Since
PostgreSQL 18, the snapshot includes sessions that are still authenticating, with an empty
application_name. A test cannot pause a statement between the two reads, so it takes the statement
from the server's log, and runs it in a transaction that already has its snapshot.
"""

import contextlib
import re
import socket
import struct

from lab import HOME_NODE, TIMEOUT_SECONDS, wait_until
from postgres_lab import ADMINISTRATIVE, PostgresLab
from standalone_postgres import query_value

PROTOCOL_VERSION = 3 << 16
PASSWORD_REQUEST = struct.pack(">I", 3)
CREATE_ROLE = "CREATE ROLE sender LOGIN REPLICATION PASSWORD 'secret'"


def require_password(data_directory):
    path = data_directory / "pg_hba.conf"
    path.write_text("host replication sender 127.0.0.0/8 password\n" + path.read_text())


def reload_configuration(connection):
    """Returns once the postmaster has reloaded, and so has signaled `connection`."""
    statement = "SELECT pg_conf_load_time()"
    load_time = query_value(connection, statement)
    connection.execute("SELECT pg_reload_conf()")
    wait_until(lambda: query_value(connection, statement) > load_time, "the server has reloaded")


def find_logged_statement(log, start):
    """Returns the first statement that begins with `start`. A tab precedes each further line."""
    match = re.search(rf"^\t\s*({re.escape(start)}.*\n(?:\t.*\n)*)[^\t]", log, re.MULTILINE)
    return match and match[1]


def read_message(file):
    kind, size = struct.unpack(">cI", file.read(5))
    return kind, file.read(size - 4)


@contextlib.contextmanager
def log_in_after_snapshot(connection, address, application_name):
    """Opens a transaction whose snapshot precedes the password of a replication client."""
    client = socket.create_connection(address, TIMEOUT_SECONDS)
    with client, client.makefile("rb") as file:
        body = f"user\0sender\0replication\0true\0application_name\0{application_name}\0\0".encode()
        client.sendall(struct.pack(">II", len(body) + 8, PROTOCOL_VERSION) + body)
        assert read_message(file) == (b"R", PASSWORD_REQUEST)
        with connection.transaction():
            connection.execute("TABLE pg_stat_activity")
            client.sendall(b"p" + struct.pack(">I", 11) + b"secret\0")
            while read_message(file)[0] != b"Z":
                pass
            yield client


def start_replication(client, connection):
    """Returns once the sender of `client` is no longer idle."""
    lsn = query_value(connection, "SELECT pg_current_wal_flush_lsn()::text")
    body = f"START_REPLICATION {lsn}\0".encode()
    client.sendall(b"Q" + struct.pack(">I", len(body) + 4) + body)
    assert client.recv(1) == b"W"


def test_witness_reports_an_unnamed_client_but_no_starting_or_idle_sender(postgres_stream):
    stream = postgres_stream
    stream.create_primary()
    primary = stream.primary
    primary.admin.execute(CREATE_ROLE)
    require_password(primary.data_directory)
    stream.configuration.settings.clear()
    stream.attach_with_module("session_preload_libraries", log_statement="all")
    stream.wait_until_protected()
    start = "SELECT current_setting('server_version_num'),"
    statement = wait_until(
        lambda: find_logged_statement(primary.log_path.read_text(), start), "the check is logged"
    )
    statement = statement.replace("$1", "'walwitness_1'")

    connection = primary.connect("walwitness", application_name="walwitness_test")
    with log_in_after_snapshot(connection, primary.address, "walwitness_auxiliary") as client:
        start_replication(client, connection)
        assert "replication client" not in str(connection.execute(statement).fetchone())

    with log_in_after_snapshot(primary.admin, primary.address, "") as client:
        assert "replication client" not in str(connection.execute(statement).fetchone())
        start_replication(client, connection)
        assert "replication client ''" in str(connection.execute(statement).fetchone())
        stream.wait_for_reason("replication client '' can receive commits")
    stream.wait_until_protected()


def test_controller_counts_no_starting_sender_as_another_client(start_lab):
    flag = "--database-flags=--log_statement=all --max_wal_senders=37"
    lab = start_lab("--replicas=0", "--region-rtt=0ms", flag, lab_type=PostgresLab)
    lab.commit_on_primary(CREATE_ROLE)
    require_password(lab.get_data_directory(HOME_NODE))
    statement = wait_until(
        lambda: find_logged_statement(lab.read_log(HOME_NODE), "WITH RECURSIVE node AS"),
        "the state query is logged",
    )
    # The statement is the text of a PREPARE, which others follow.
    statement = statement.partition(";")[0]
    address = ("127.0.0.1", lab.get_port(HOME_NODE))

    with lab.connect(HOME_NODE, ADMINISTRATIVE) as connection:
        reload_configuration(connection)
        with log_in_after_snapshot(connection, address, "walwitness_auxiliary"):
            assert 37 in connection.execute(statement).fetchone()
        with log_in_after_snapshot(connection, address, ""):
            connection.execute("SELECT pg_stat_clear_snapshot()")
            assert 36 in connection.execute(statement).fetchone()
