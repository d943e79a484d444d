"""Rejoins nodes that have, or need, WAL that the witness lacks."""

import contextlib
import os
import signal
import subprocess
from concurrent import futures

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, PROGRAM_DIRECTORY, WEST_NODE
from lab import CommandError, wait_until
from postgres_lab import retry_sql
from standalone_postgres import POSTGRES_DIRECTORY, SERVER_USER_ARGUMENTS
from walwitness_lab.model import LabError, load_lab
from walwitness_lab.postgres_database import PostgresDatabase

LOCAL_COMMIT = "SET synchronous_commit = local; "


def test_copy_with_commits_that_a_failover_dropped_is_not_started(start_postgres):
    lab, workload = start_postgres()
    lab.kill_nodes(WEST_NODE, wipe=True)
    lab.run_lab("pause", *CONTROLLERS)
    activity = "SELECT pid FROM pg_stat_activity WHERE "
    (checkpointer_pid,) = lab.query(HOME_NODE, activity + "backend_type = 'checkpointer'")
    os.kill(checkpointer_pid, signal.SIGSTOP)
    backup_pids = "SELECT pid FROM pg_stat_progress_basebackup"
    with futures.ThreadPoolExecutor(1) as executor:
        # The lab's lock would keep its other commands waiting, so signals stand in for them.
        rejoin = executor.submit(lab.start_nodes, WEST_NODE)
        wait_until(lambda: lab.query(HOME_NODE, backup_pids), "the backup awaits its checkpoint")
        (sender_pid,) = lab.query(HOME_NODE, activity + "application_name = 'walwitness_1'")
        os.kill(sender_pid, signal.SIGSTOP)
        lab.query(HOME_NODE, LOCAL_COMMIT + "CREATE TABLE abandoned ()")
        os.kill(checkpointer_pid, signal.SIGCONT)
        wait_until(
            lambda: not lab.query(HOME_NODE, activity + "application_name = 'pg_basebackup'"),
            "the backup ends",
        )
        os.kill(lab.nodes[HOME_NODE]["pid"], signal.SIGQUIT)
        for name in CONTROLLERS:
            os.kill(lab.nodes[name]["pid"], signal.SIGCONT)
        with pytest.raises(CommandError, match="log that the witness has not confirmed"):
            rejoin.result()
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    lab.wait_until_stopped(HOME_NODE)
    lab.start_nodes(WEST_NODE, HOME_NODE)
    workload.verify_nodes()
    with pytest.raises(psycopg.errors.UndefinedTable):
        lab.query(WEST_NODE, "TABLE abandoned")


@pytest.mark.parametrize("is_wiped", [False, True], ids=["rewind", "base_backup"])
def test_last_standby_rejoins_a_stream_that_waits_at_its_cap(start_postgres, is_wiped):
    lab, workload = start_postgres("--replicas=1", "--stream-cap=64MiB")
    lab.kill_nodes(HOME_NODE, wipe=is_wiped)
    lab.wait_for_new_primary(HOME_NODE)
    workload.wait_for_commits()
    message = "pg_logical_emit_message(true, 'test', repeat('x', 1048576))"
    lab.query(EAST_NODE, f"{LOCAL_COMMIT}SELECT {message} FROM generate_series(1, 128)")
    lab.wait_for_stream("commits are throttled", lambda entry: entry["throttle_reason"])
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == int(is_wiped)


@pytest.mark.parametrize("is_removed", [False, True], ids=["kept", "removed"])
def test_rewind_needs_the_wal_of_a_checkpoint_that_spans_segments(start_postgres, is_removed):
    lab, workload = start_postgres()
    lab.commit_on_primary("CREATE TABLE dirty AS SELECT generate_series(1, 100000)")
    with contextlib.closing(lab.connect(HOME_NODE)) as connection:
        connection.pgconn.send_query(b"SELECT pg_backup_start('spread', fast => false)")
        wait_until(lambda: "starting: force wait" in lab.read_log(HOME_NODE), "a checkpoint starts")
        # The start of a checkpoint is logged after its redo position is chosen.
        lab.commit_on_primary("SELECT pg_switch_wal()")
        lab.alter_system(HOME_NODE, "checkpoint_completion_target", "0")
        assert connection.pgconn.get_result().ntuples == 1
    (redo_file,) = lab.query(HOME_NODE, "SELECT redo_wal_file FROM pg_control_checkpoint()")
    workload.wait_for_commits()
    lab.kill_nodes(HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)

    def is_redo_file_removed():
        lab.query(primary, "CHECKPOINT")
        return not (lab.get_data_directory(primary) / "pg_wal" / redo_file).exists()

    retry_sql(is_redo_file_removed, f"{primary} removes {redo_file}")
    redo_path = lab.get_data_directory(HOME_NODE) / "pg_wal" / redo_file
    if is_removed:
        # As after a reboot: the deposed primary runs, and its checkpoint removes old segments.
        database = PostgresDatabase(load_lab(lab.directory))
        database.release_node(database.lab.get_node(HOME_NODE))
        command = [POSTGRES_DIRECTORY / "postgres", "--single", "-D", redo_path.parents[1]]
        command.append("--shared_preload_libraries=")
        subprocess.run(command, input=b"", cwd="/", check=True, **SERVER_USER_ARGUMENTS)
        redo_path.unlink(missing_ok=True)
    lab.start_nodes(HOME_NODE)
    assert is_removed or redo_path.exists()
    workload.verify_nodes()
    assert lab.count_base_backups() == int(is_removed)


def get_wal_file_name(lab, name):
    return lab.query(name, "SELECT pg_walfile_name(pg_current_wal_lsn())")[0]


def test_deposed_primary_keeps_the_wal_for_a_rewind_across_its_checkpoints(start_postgres):
    lab, workload = start_postgres()
    lab.write_log(40)
    lab.wait_for_stream("the log is released", lambda entry: entry["start_lsn"] >= 48 << 20)
    lab.run_lab("partition", HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    lab.query(HOME_NODE, "CHECKPOINT")
    lab.kill_nodes(HOME_NODE)
    lab.run_lab("heal")
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == 0


def test_rewind_waits_for_a_command_that_the_killed_server_left(start_postgres):
    lab, workload = start_postgres()
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    data_directory = lab.get_data_directory(HOME_NODE)
    expected_content = (data_directory / "global/pg_control").read_bytes()
    copy_path = data_directory.with_name("archived_control")
    command = f"(sleep 8; cp global/pg_control {copy_path}) &"
    subprocess.run(
        ["sh", "-c", command], cwd=data_directory, start_new_session=True, check=True,
        **SERVER_USER_ARGUMENTS,
    )
    lab.start_nodes(HOME_NODE)
    assert copy_path.read_bytes() == expected_content
    workload.verify_nodes()
    assert lab.count_base_backups() == 0


def test_rewind_does_not_copy_recycled_segments(start_postgres):
    lab, workload = start_postgres()
    lab.kill_nodes(HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)
    workload.wait_for_commits()
    future_name = get_wal_file_name(lab, primary)[:-2] + "F0"
    (lab.get_data_directory(primary) / "pg_wal" / future_name).write_bytes(bytes(16 << 20))
    lab.start_nodes(HOME_NODE)
    assert not (lab.get_data_directory(HOME_NODE) / "pg_wal" / future_name).exists()
    workload.verify_nodes()
    assert lab.count_base_backups() == 0


@pytest.mark.parametrize("is_wal_kept", [True, False], ids=["kept", "removed"])
def test_former_primary_with_a_broken_slot_is_rewound_if_the_primary_has_the_wal(
    start_postgres, is_wal_kept
):
    lab, workload = start_postgres("--stream-cap=32MiB")
    lab.kill_nodes(HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)
    workload.wait_for_commits()
    fork_path = lab.get_data_directory(primary) / "pg_wal" / get_wal_file_name(lab, primary)
    lab.alter_system(primary, "wal_keep_size", "1GB" if is_wal_kept else "0")
    lab.write_log(64)
    lab.wait_for_replica_state(HOME_NODE, "broken")
    wait_until(
        lambda: lab.query(primary, "CHECKPOINT") or fork_path.exists() == is_wal_kept,
        f"{primary} removes unneeded WAL",
    )
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == int(not is_wal_kept)


def test_rejoin_that_is_killed_after_each_program_finishes(
    start_postgres, server_directory, monkeypatch
):
    monkeypatch.setattr("walwitness_lab.postgres_database.PROGRAM_DIRECTORY", PROGRAM_DIRECTORY)
    lab, workload = start_postgres()
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    config_path = lab.get_data_directory(HOME_NODE) / "postgresql.conf"
    config_path.write_text(config_path.read_text() + "work_mem = 7MB\n")
    calls_path = server_directory / "calls"
    # Each program kills its parent after the first call with a new number within a run.
    for name in ("initdb", "pg_basebackup", "pg_controldata", "pg_ctl", "pg_rewind", "postgres"):
        (server_directory / name).write_text(
            f'#!/bin/sh\n{POSTGRES_DIRECTORY / name} "$@"\nstatus=$?\necho {name} >> {calls_path}\n'
            f"mkdir {calls_path}.{name}.$(grep -cx {name} {calls_path}) 2>&- && kill -KILL $PPID\n"
            "exit $status\n"
        )
        (server_directory / name).chmod(0o755)
    database = PostgresDatabase(load_lab(lab.directory))
    database.lab.options.postgres_bin = str(server_directory)
    node = database.lab.get_node(HOME_NODE)
    database.release_node(node)
    for kill_count in range(1, 100):
        calls_path.unlink(missing_ok=True)
        try:
            database.rejoin_node(node)
            break
        except LabError as error:
            assert len(list(server_directory.glob("calls.*"))) == kill_count, error
    for name in ("pg_rewind", "pg_basebackup", "initdb"):
        assert (server_directory / f"calls.{name}.1").exists()
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.query(HOME_NODE, "SHOW work_mem") == ["7MB"]


def test_rewound_node_follows_a_witness_that_moved_before_it_streamed(start_postgres):
    lab, workload = start_postgres()
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    workload.wait_for_commits()
    log_host = lab.get_stream()["log_host"]
    lab.run_lab("partition", HOME_NODE, log_host)
    lab.start_nodes(HOME_NODE)
    lab.kill_nodes(log_host, wipe=True)
    workload.verify_nodes()
    assert lab.count_base_backups() == 0
