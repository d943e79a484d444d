"""Demotions with a slow shutdown, or followed by the loss of the witness."""

import os
import signal
from concurrent import futures

from lab import EAST_NODE, HOME_NODE, STREAM, wait_until
from postgres_lab import retry_sql
from postgres_rejoin import run_rejoin
from test_postgres_demotion import switch_over

RETRY_TIMEOUT_SECONDS = 10
# Exceeds RETRY_TIMEOUT_SECONDS by more than two request timeouts of 3 s.
CHECKPOINT_SECONDS = 18


def test_promote_waits_for_a_shutdown_checkpoint_longer_than_its_retry_timeout(start_postgres):
    lab, workload = start_postgres("--replicas=1")
    lab.expected_dead_nodes.add(HOME_NODE)
    query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    (checkpointer_pid,) = lab.query(HOME_NODE, query)
    os.kill(checkpointer_pid, signal.SIGSTOP)
    with futures.ThreadPoolExecutor(1) as executor:
        flags = ("--to", EAST_NODE, f"--retry-timeout={RETRY_TIMEOUT_SECONDS}s")
        command = executor.submit(lab.run_walwitness, "promote", STREAM, *flags)
        try:
            wait_until(lambda: "fast shutdown" in lab.read_log(HOME_NODE), "the shutdown begins")
            futures.wait([command], timeout=CHECKPOINT_SECONDS)
        finally:
            os.kill(checkpointer_pid, signal.SIGCONT)
        assert f"primary={EAST_NODE}" in command.result()
    workload.verify_nodes(absent_nodes={HOME_NODE})


def test_demoted_primary_needs_no_base_backup_after_the_loss_of_the_witness(start_postgres):
    lab, workload = start_postgres("--replicas=1")
    switch_over(lab, workload)
    entry = lab.get_stream()
    lab.kill_nodes(entry["log_host"], wipe=True)
    lab.wait_for_term_above(entry["term"])
    assert "already a standby" in run_rejoin(lab, HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()
    assert lab.count_base_backups() == 0


def test_demoted_primary_becomes_a_standby_although_its_archive_command_hangs(
    start_postgres, server_directory, monkeypatch
):
    lab, workload = start_postgres("--replicas=1", "--agents", "--database-flags=--archive_mode=on")
    lab.expected_dead_nodes.add(HOME_NODE)
    marker_path = server_directory / "archiving"
    command = f"touch {marker_path}; while [ -e {marker_path} ]; do sleep 1; done"
    lab.alter_system(HOME_NODE, "archive_command", command)
    lab.query(HOME_NODE, "SELECT pg_switch_wal()")
    wait_until(marker_path.exists, "archive_command runs")
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    monkeypatch.setattr("lab.TIMEOUT_SECONDS", 40)
    retry_sql(
        lambda: lab.query(HOME_NODE, "SELECT pg_is_in_recovery()") == [True],
        "the former primary is a standby",
    )
    workload.verify_nodes()
