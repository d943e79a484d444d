"""A base backup that succeeds must end on the stream's history, or it cannot recover along it."""

import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, TIMEOUT_SECONDS, wait_until
from module_server import PRELOAD_SETTINGS, WITNESS, run_module_server
from postgres_lab import PostgresLab
from standalone_postgres import POSTGRES_DIRECTORY, query_value
from test_postgres_rejoin_at_cap import fill_cap

UNCONFIRMED_MESSAGE = "has not confirmed the end of the backup"
SHORT_TIMEOUT = "-c walwitness.confirmation_timeout=200ms"


def run_base_backup(lab, directory, options=""):
    command = [POSTGRES_DIRECTORY / "pg_basebackup", "--checkpoint=fast", "--no-sync"]
    command += ["-d", f"{lab.get_conninfo(HOME_NODE)} options='{options}'", "-D", directory]
    return subprocess.run(command, timeout=2 * TIMEOUT_SECONDS, capture_output=True, text=True)


def start_protected_lab(start_lab, *flags):
    lab = start_lab("--replicas=1", *flags, lab_type=PostgresLab)
    lab.commit_on_primary("CREATE TABLE payment ()")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    return lab


def test_base_backup_of_a_deposed_primary_does_not_succeed(start_lab, tmp_path):
    lab = start_protected_lab(start_lab)
    result = run_base_backup(lab, tmp_path / "first")
    assert result.returncode == 0 and UNCONFIRMED_MESSAGE not in result.stderr
    lab.run_lab("partition", HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    result = run_base_backup(lab, tmp_path / "second", SHORT_TIMEOUT)
    assert result.returncode != 0 and UNCONFIRMED_MESSAGE in result.stderr


def test_base_backup_that_awaits_the_witness_fails_in_a_promotion(start_lab, tmp_path):
    lab = start_protected_lab(start_lab, "--no-auto-failover", "--proxy-all-links")
    lab.expected_dead_nodes.add(HOME_NODE)
    lab.run_lab("partition", HOME_NODE)
    with ThreadPoolExecutor() as executor:
        backup = executor.submit(run_base_backup, lab, tmp_path / "backup", SHORT_TIMEOUT)
        requests = lab.get_data_directory(HOME_NODE).glob
        wait_until(lambda: any(requests("pgsql_tmp.walwitness_backup_*")), "the backup has ended")
        lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
        lab.run_lab("heal")
        assert backup.result().returncode != 0


@pytest.mark.parametrize("observer", ["controller", "agent"])
def test_base_backup_succeeds_without_the_witness(start_lab, tmp_path, observer):
    flags = ["--agents"] if observer == "agent" else []
    lab = start_protected_lab(start_lab, "--no-auto-failover", *flags)
    if observer == "agent":
        lab.kill_nodes(*CONTROLLERS)
    lab.kill_nodes(LOG_HOST)
    result = run_base_backup(lab, tmp_path / "backup", SHORT_TIMEOUT)
    assert result.returncode == 0 and UNCONFIRMED_MESSAGE in result.stderr


def test_base_backup_succeeds_at_the_cap_without_a_controller(start_lab, tmp_path):
    lab = fill_cap(start_lab)
    lab.kill_nodes(*CONTROLLERS)
    result = run_base_backup(lab, tmp_path / "backup")
    assert result.returncode == 0 and UNCONFIRMED_MESSAGE in result.stderr


@pytest.mark.parametrize("preload_setting", PRELOAD_SETTINGS)
def test_backup_stop_waits_for_a_witness_that_is_lost_during_the_statement(preload_setting):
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
        requests = server.data_directory.glob
        wait_until(lambda: any(requests("pgsql_tmp.walwitness_backup_*")), "the backup has ended")
        client.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            future.result(TIMEOUT_SECONDS)


def test_backup_of_a_standby_fails_once_its_promotion_has_begun():
    # The server counts as a standby during that command, but its backup ends on the new timeline.
    command = "touch blocked; while [ -e blocked ]; do sleep 0.01; done"
    with run_module_server("shared_preload_libraries", recovery_end_command=command) as server:
        server.stop_server(signal.SIGINT)
        (server.data_directory / "standby.signal").touch()
        server.start_server()
        arguments = ["pg_basebackup", "--dbname=options='-c walwitness.confirm_reads=on'"]
        arguments += ["--checkpoint=fast", "--target=blackhole", "--wal-method=none"]
        server.run_program(*arguments)

        marker_path = server.data_directory / "blocked"
        server.admin.execute("SELECT pg_promote(false)")
        wait_until(marker_path.exists, "the new timeline has begun")
        status = server.start_program(*arguments).wait(TIMEOUT_SECONDS)
        marker_path.unlink()
        statement = "SELECT NOT pg_is_in_recovery()"
        wait_until(lambda: query_value(server.admin, statement), "the promotion has ended")
        assert status != 0 and "is being promoted" in server.log_path.read_text()
