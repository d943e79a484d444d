"""A base backup that succeeds must end on the stream's history, or it cannot recover along it."""

import subprocess

import psycopg
import pytest

from lab import HOME_NODE, TIMEOUT_SECONDS
from module_server import PRELOAD_SETTINGS, WITNESS, run_module_server
from postgres_lab import PostgresLab
from standalone_postgres import POSTGRES_DIRECTORY, query_value
from test_postgres_rejoin_at_cap import fill_cap

UNCONFIRMED_MESSAGE = "has not confirmed the end of the backup"
SHORT_TIMEOUT = "-c walwitness.confirmation_timeout=200ms"


class BackupSucceeded(Exception):
    pass


def run_base_backup(conninfo, directory, options=""):
    command = [POSTGRES_DIRECTORY / "pg_basebackup", "--checkpoint=fast", "--no-sync"]
    command += ["-d", f"{conninfo} options='{options}'", "-D", directory]
    return subprocess.run(command, timeout=2 * TIMEOUT_SECONDS, capture_output=True, text=True)


def test_base_backup_of_a_deposed_primary_does_not_succeed(start_lab, tmp_path):
    lab = start_lab("--replicas=1", lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment ()")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    lab.run_lab("partition", HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    result = run_base_backup(lab.get_conninfo(HOME_NODE), tmp_path / "backup", SHORT_TIMEOUT)
    assert result.returncode != 0
    assert UNCONFIRMED_MESSAGE in result.stderr


def test_base_backup_at_the_cap_succeeds_with_a_warning(start_lab, tmp_path):
    lab = fill_cap(start_lab)
    result = run_base_backup(lab.get_conninfo(HOME_NODE), tmp_path / "backup")
    assert result.returncode == 0
    assert UNCONFIRMED_MESSAGE in result.stderr


@pytest.mark.parametrize(
    "preload_setting",
    [
        "shared_preload_libraries",
        pytest.param(
            "session_preload_libraries",
            marks=pytest.mark.xfail(
                reason="a WAL sender lacks the module", raises=BackupSucceeded, strict=True
            ),
        ),
    ],
)
def test_base_backup_succeeds_only_with_the_witness(preload_setting, tmp_path):
    with run_module_server(preload_setting, wal_keep_size="64MB") as server:
        conninfo = f"host={server.directory} user=postgres"
        options = "-c walwitness.confirm_reads=on"
        result = run_base_backup(conninfo, tmp_path / "first", f"{options} {SHORT_TIMEOUT}")
        if result.returncode == 0:
            raise BackupSucceeded
        assert UNCONFIRMED_MESSAGE in result.stderr

        server.start_receiver(WITNESS)
        result = run_base_backup(conninfo, tmp_path / "second", options)
        assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_backup_stop_fails_if_the_witness_is_lost_during_the_statement(preload_setting):
    with run_module_server(preload_setting, wal_keep_size="64MB") as server:
        server.start_receiver(WITNESS)
        client = server.connect("postgres", options="-c walwitness.confirm_reads=on")
        client.execute("SELECT pg_backup_start('confirmed', fast => true)")
        assert query_value(client, "SELECT lsn FROM pg_backup_stop(false)")

        client.execute("SELECT pg_backup_start('unconfirmed', fast => true)")
        server.admin.execute("SELECT pg_advisory_lock(1)")
        statement = """SELECT pg_advisory_lock(1),
            set_config('walwitness.confirmation_timeout', '200ms', true), pg_backup_stop(false)"""
        future = server.start_waiting(client, statement, "advisory")
        server.disconnect_witness()
        server.admin.execute("SELECT pg_advisory_unlock(1)")
        with pytest.raises(psycopg.errors.CannotConnectNow, match=UNCONFIRMED_MESSAGE):
            future.result(TIMEOUT_SECONDS)
