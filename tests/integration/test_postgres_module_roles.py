"""Only the witness's role confirms, and a deposed primary's login gives access to nothing."""

import contextlib
from concurrent import futures

import psycopg
import pytest
from psycopg import errors

from lab import TIMEOUT_SECONDS, wait_until
from module_server import COUNT, PRELOAD_SETTINGS, WITNESS, run_module_server
from postgres_stream import ReplicationClient, format_lsn, parse_lsn, pause_witness
from standalone_postgres import query_value

ROLE_SETTING = "walwitness_node.witness_role"


def report_flush(server, user):
    """Streams under the witness's name, and reports all of the log as flushed."""
    lsn = parse_lsn(query_value(server.admin, "SELECT pg_current_wal_flush_lsn()"))
    client = ReplicationClient(f"host={server.directory} user={user} application_name={WITNESS}")
    client.execute(f"START_REPLICATION {format_lsn(lsn)}")
    statement = "SELECT count(*) FROM pg_stat_replication WHERE usename = %s AND "
    wait_until(lambda: query_value(server.admin, statement + "state = 'streaming'", user), user)
    client.send_status(lsn)
    wait_until(lambda: query_value(server.admin, statement + "flush_lsn > '0/0'", user), "a report")
    server.connections.append(psycopg.Connection(client.connection))


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_only_the_role_of_the_witness_confirms(preload_setting):
    with run_module_server(preload_setting, **{ROLE_SETTING: "witness"}) as server:
        server.admin.execute("CREATE ROLE witness LOGIN REPLICATION")
        server.admin.execute("CREATE ROLE backup LOGIN REPLICATION")
        # A WAL sender has the module only in shared_preload_libraries.
        is_shared = preload_setting == "shared_preload_libraries"
        client = server.connect_client("" if is_shared else f"-c {ROLE_SETTING}=backup")
        commit = server.start_waiting(client, "INSERT INTO payment VALUES (1)")
        with pytest.raises(errors.InsufficientPrivilege) if is_shared else contextlib.nullcontext():
            report_flush(server, "backup")
        with pytest.raises(errors.InsufficientPrivilege):
            server.connect("backup").execute(f"SET walwitness.term_exchange = '{WITNESS}'")
        assert not futures.wait([commit], 0.5).done
        assert server.count_visible_rows() == 0

        report_flush(server, "witness")
        commit.result(TIMEOUT_SECONDS)


def test_role_that_was_created_again_confirms_for_an_older_session():
    create_role = "CREATE ROLE witness LOGIN REPLICATION"
    with run_module_server("session_preload_libraries", **{ROLE_SETTING: "witness"}) as server:
        server.admin.execute(create_role)
        client = server.connect_with_short_timeout()
        server.admin.execute(f"DROP ROLE witness; {create_role}")
        commit = server.start_waiting(client, "INSERT INTO payment VALUES (1)")
        report_flush(server, "witness")
        commit.result(TIMEOUT_SECONDS)


def test_attach_configures_the_role_on_each_node(start_postgres):
    lab, _ = start_postgres()
    names = lab.list_database_nodes()
    assert {lab.query(name, f"SHOW {ROLE_SETTING}")[0] for name in names} == {"walwitness"}


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_login_needs_one_confirmation_even_without_confirm_reads(postgres_stream, preload_setting):
    def connect_analyst():
        return primary.connect("analyst", options="-c walwitness.confirm_reads=off")

    stream = postgres_stream
    stream.create_primary()
    primary = stream.primary
    primary.admin.execute("CREATE ROLE analyst LOGIN; GRANT SELECT ON payment TO analyst")
    stream.attach_with_module(preload_setting)
    old_session = connect_analyst()
    assert query_value(old_session, COUNT) == 0
    with pause_witness(stream):
        assert query_value(old_session, COUNT) == 0

    stream.fail_over(stream.add_standby())
    stream.primary.connect().execute("ALTER ROLE analyst NOLOGIN")

    primary.alter_system("walwitness.confirmation_timeout", "200ms")
    new_session = connect_analyst()
    for statement in (COUNT, "TABLE missing_table", "SET walwitness.confirm_reads = off; " + COUNT):
        with pytest.raises(psycopg.OperationalError, match="is still the primary"):
            new_session.execute(statement)
