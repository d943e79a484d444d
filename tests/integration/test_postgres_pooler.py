"""PgBouncer repeats the parameters of a pool's first server connection to all of its clients."""

import subprocess

import psycopg
import pytest

from lab import wait_until
from postgres_stream import pause_witness
from standalone_postgres import SERVER_USER_ARGUMENTS, query_value


def test_pool_that_opens_while_the_witness_is_away_recovers(postgres_stream, server_directory):
    def connect_client(**options):
        return psycopg.connect(
            host=str(server_directory), port=6432, user="postgres", autocommit=True, **options
        )

    stream = postgres_stream
    stream.create_primary()
    stream.attach_with_module("shared_preload_libraries")
    (server_directory / "users").write_text('"postgres" ""\n')
    (server_directory / "pgbouncer.ini").write_text(
        f"[databases]\npostgres = {stream.primary.conninfo}\n[pgbouncer]\nlisten_port = 6432\n"
        f"unix_socket_dir = {server_directory}\npool_mode = transaction\n"
        f"auth_type = trust\nauth_file = {server_directory}/users\n"
    )
    arguments = ["/usr/sbin/pgbouncer", server_directory / "pgbouncer.ini"]
    with subprocess.Popen(arguments, **SERVER_USER_ARGUMENTS) as pooler:
        try:
            wait_until((server_directory / ".s.PGSQL.6432").exists, "PgBouncer listens")
            with pause_witness(stream), pytest.raises(psycopg.OperationalError, match="read-only"):
                connect_client(target_session_attrs="read-write")
            with connect_client() as client:
                assert query_value(client, "SELECT count(*) FROM payment") == 0
            with connect_client(target_session_attrs="read-write") as client:
                client.execute("INSERT INTO payment VALUES (1)")
        finally:
            pooler.kill()
