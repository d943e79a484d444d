"""A server that starts without the volume of a tablespace."""

import os
import shutil
import signal

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, STREAM, CommandError, wait_until
from postgres_lab import PostgresLab, retry_sql
from postgres_rejoin import run_rejoin, wrap_programs
from test_postgres_rejoin_files import (
    KILL_REJOIN,
    ROW_COUNT,
    count_accounts,
    hash_files,
    link_directories,
    prepare_session_preload,
)

SESSION_PRELOAD, SHARED_PRELOAD = "session_preload_libraries", "shared_preload_libraries"
with_session_preload = pytest.mark.parametrize("preload_setting", [SESSION_PRELOAD])


@pytest.fixture
def preload_setting():
    return SHARED_PRELOAD


@pytest.fixture
def lab(server_directory, start_lab, preload_setting):
    flags = ["--replicas=1"]
    if preload_setting == SESSION_PRELOAD:
        flags.append(prepare_session_preload(server_directory))
    lab = start_lab(*flags, lab_type=PostgresLab)
    link_directories(lab, server_directory)
    lab.start_nodes(EAST_NODE)
    # That problem is reported only after every other check has passed.
    expected_reason = f"{EAST_NODE}: its replay can lose changes of a tablespace"
    lab.wait_for_stream(
        "the standby is ready",
        lambda entry: entry["is_protected"]
        if preload_setting == SHARED_PRELOAD
        else entry["unprotected_reason"].startswith(expected_reason),
    )
    return lab


def unmount_tablespace(location):
    """Returns a function that mounts it again."""
    (directory,) = location.glob("PG_*")
    hidden_directory = directory.rename(location.parent / "unmounted")
    return lambda: hidden_directory.rename(directory)


def crash_backend(lab, name):
    statement = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    (pid,) = lab.query(name, statement)
    os.kill(pid, signal.SIGKILL)
    retry_sql(lambda: lab.query(name, statement) not in ([], [pid]), "it has recovered")


def test_standby_is_promoted_only_with_its_tablespace(lab, server_directory):
    lab.stop_nodes(EAST_NODE)
    mount_tablespace = unmount_tablespace(server_directory / "a=b")
    lab.start_nodes(EAST_NODE)
    lab.wait_for_stream("it says why", lambda entry: "pg_tblspc" in entry["unprotected_reason"])
    lab.kill_nodes(HOME_NODE)
    wait_until(
        lambda: any("cannot be repaired" in lab.read_log(name) for name in CONTROLLERS),
        "the failover is refused",
    )
    assert lab.get_stream()["primary"] == HOME_NODE

    mount_tablespace()
    assert count_accounts(lab, lab.wait_for_new_primary(HOME_NODE)) == ROW_COUNT


def test_standby_that_stopped_without_its_volume_is_promoted_with_every_table(
    lab, server_directory
):
    lab.stop_nodes(EAST_NODE)
    mount_tablespace = unmount_tablespace(server_directory / "a=b")
    with lab.pause_nodes(*CONTROLLERS):
        lab.start_nodes(EAST_NODE)
        lab.query(HOME_NODE, "CREATE TABLE payment TABLESPACE fast AS SELECT 1", options="")
        lab.wait_until_stopped(EAST_NODE)
        mount_tablespace()
    lab.start_nodes(EAST_NODE)
    lab.kill_nodes(HOME_NODE)
    assert count_accounts(lab, lab.wait_for_new_primary(HOME_NODE)) == ROW_COUNT
    assert lab.query(EAST_NODE, "TABLE payment") == [1]


def test_empty_directory_makes_a_standby_promotable_again(lab, server_directory):
    lab.stop_nodes(EAST_NODE)
    (directory,) = (server_directory / "a=b").glob("PG_*")
    unmount_tablespace(directory.parent)
    lab.start_nodes(EAST_NODE)
    lab.kill_nodes(HOME_NODE)
    directory.mkdir()
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE


def test_rejoin_keeps_a_tablespace_that_the_primary_lacks(lab, server_directory):
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    unmount_tablespace(server_directory / "a=b")
    expected_hashes = hash_files(server_directory / "own")
    for flags in ((), ("--base-backup",)):
        with pytest.raises(CommandError, match="can hold its only copy"):
            run_rejoin(lab, HOME_NODE, *flags)
    assert expected_hashes and hash_files(server_directory / "own") == expected_hashes


@with_session_preload
def test_standby_that_replayed_into_a_missing_tablespace_is_not_promoted(lab, server_directory):
    lab.stop_nodes(EAST_NODE)
    unmount_tablespace(server_directory / "a=b")
    lab.commit_on_primary("CREATE TABLE payment TABLESPACE fast AS SELECT 1")
    lab.start_nodes(EAST_NODE)
    retry_sql(lambda: lab.query(EAST_NODE, "TABLE payment"), "the standby has replayed the table")
    # A promotion that is not refused stops the former primary.
    lab.expected_dead_nodes.add(HOME_NODE)
    with pytest.raises(CommandError, match="pg_tblspc"):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE, "--retry-timeout=5s")


def list_records(lab, name):
    paths = lab.get_data_directory(name).glob("pg_replslot/walwitness.tablespace_*")
    return [path for path in paths if len(path.suffixes) == 1]


@with_session_preload
def test_volume_that_missed_replayed_changes_is_copied_again(lab, server_directory):
    # The readiness check marks a tablespace that no rejoin has.
    (record,) = list_records(lab, EAST_NODE)
    record.unlink()
    wait_until(record.exists, "the tablespace is marked")
    lab.stop_nodes(EAST_NODE)
    mount_tablespace = unmount_tablespace(server_directory / "a=b")
    lab.commit_on_primary("CREATE TABLE payment TABLESPACE fast AS SELECT 1; CHECKPOINT")
    lab.start_nodes(EAST_NODE)
    wait_until(lambda: record.read_text() == "invalid", "a readiness check finds the files")
    lab.stop_nodes(EAST_NODE)
    shutil.rmtree(*(server_directory / "a=b").glob("PG_*"))
    mount_tablespace()

    assert "without the volume" in run_rejoin(lab, EAST_NODE)
    lab.start_nodes(EAST_NODE)
    lab.kill_nodes(HOME_NODE)
    assert count_accounts(lab, lab.wait_for_new_primary(HOME_NODE)) == ROW_COUNT
    assert lab.query(EAST_NODE, "TABLE payment") == [1]
    # As a DROP TABLESPACE that fails can.
    marker = record.read_text()
    next((server_directory / "a=b").glob(f"PG_*/{marker}")).rmdir()
    wait_until(lambda: record.read_text() not in (marker, "invalid"), "the primary has a marker")
    for statement in ("DROP TABLE account, payment", "DROP TABLESPACE fast"):
        lab.query(EAST_NODE, statement)


def test_interrupted_rejoin_keeps_a_standby_whose_volume_is_unmounted(lab, server_directory):
    lab.stop_nodes(EAST_NODE)
    mount_tablespace = unmount_tablespace(server_directory / "a=b")
    programs = wrap_programs(server_directory / "bin", pg_basebackup=KILL_REJOIN)
    with pytest.raises(CommandError, match="exit_status=-9"):
        run_rejoin(lab, EAST_NODE, bin_directory=programs)
    assert (lab.get_data_directory(EAST_NODE) / "global/pg_control").exists()
    lab.kill_nodes(HOME_NODE)
    mount_tablespace()
    lab.start_nodes(EAST_NODE)
    assert count_accounts(lab, lab.wait_for_new_primary(HOME_NODE)) == ROW_COUNT


@with_session_preload
def test_primary_that_has_recovered_without_its_volume_is_replaced(lab, server_directory):
    wait_until(lambda: list_records(lab, HOME_NODE), "the primary's tablespace is marked")
    lab.query(HOME_NODE, "CHECKPOINT")
    lab.commit_on_primary("INSERT INTO account VALUES (0)")
    with lab.pause_nodes(*CONTROLLERS):
        lab.kill_nodes(HOME_NODE)
        unmount_tablespace(server_directory / "own")
        lab.run_lab("start", HOME_NODE)
        assert count_accounts(lab, HOME_NODE) < ROW_COUNT
    assert count_accounts(lab, lab.wait_for_new_primary(HOME_NODE)) == ROW_COUNT + 1
    lab.wait_until_stopped(HOME_NODE)
    assert "without the volume" in run_rejoin(lab, HOME_NODE)
    lab.start_nodes(HOME_NODE)
    assert count_accounts(lab, HOME_NODE) == ROW_COUNT + 1


@with_session_preload
def test_primary_gets_a_new_marker_after_an_earlier_backend_crash(lab, server_directory):
    (record,) = wait_until(lambda: list_records(lab, HOME_NODE), "the tablespace is marked")
    with lab.pause_nodes(*CONTROLLERS):
        crash_backend(lab, HOME_NODE)
        lab.commit_on_primary("INSERT INTO account VALUES (0)")
    # As a DROP TABLESPACE that fails can.
    marker = record.read_text()
    next((server_directory / "own").glob(f"PG_*/{marker}")).rmdir()
    wait_until(lambda: record.read_text() not in (marker, "invalid"), "the primary has a marker")


def test_dropped_tablespace_with_an_orphaned_file_blocks_no_failover(lab, server_directory):
    (database_directory,) = (server_directory / "a=b").glob("PG_*/[0-9]*")
    (database_directory / "99999").touch()
    (marker,) = database_directory.parent.glob("pgsql_tmp.walwitness_*")
    for statement in ("DROP TABLE account", "DROP TABLESPACE fast"):
        lab.commit_on_primary(statement)
    lsn = lab.commit_marker(HOME_NODE)
    wait_until(lambda: lab.has_replayed(EAST_NODE, lsn), "the standby has dropped the tablespace")
    assert not marker.exists() and database_directory.exists()
    lab.kill_nodes(HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE


@with_session_preload
def test_primary_whose_backend_crashes_without_its_volume_has_every_row(lab, server_directory):
    wait_until(lambda: list_records(lab, HOME_NODE), "the primary's tablespace is marked")
    lab.query(HOME_NODE, "CHECKPOINT")
    lab.commit_on_primary("INSERT INTO account VALUES (0)")
    lab.expected_dead_nodes.add(HOME_NODE)
    # A recovery that outlasts the failure timeout would cause a failover.
    with lab.pause_nodes(*CONTROLLERS):
        unmount_tablespace(server_directory / "own")
        crash_backend(lab, HOME_NODE)
        with pytest.raises(psycopg.errors.IoError, match="without its volume"):
            lab.query(HOME_NODE, "SELECT count(*) FROM account", options="")
    assert count_accounts(lab, lab.wait_for_new_primary(HOME_NODE)) == ROW_COUNT + 1
