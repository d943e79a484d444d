"""Rejoins nodes that have, or need, WAL that the witness lacks."""

import contextlib
import os
import signal
from concurrent import futures

import psycopg
import pytest

from lab import CONTROLLERS, EAST_NODE, HOME_NODE, WEST_NODE, CommandError, wait_until
from postgres_lab import retry_sql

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


def test_rewind_keeps_the_wal_of_a_checkpoint_that_spans_segments(start_postgres):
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
    lab.start_nodes(HOME_NODE)
    assert (lab.get_data_directory(HOME_NODE) / "pg_wal" / redo_file).exists()
    workload.verify_nodes()
    assert lab.count_base_backups() == 0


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
