"""Work that is slow, large or distant is not taken for a failure, and work that hangs still is."""

import contextlib
import os
import signal
import socket
import time
from concurrent import futures

import pytest

from lab import EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE, wait_until
from postgres_lab import retry_sql
from postgres_rejoin import run_rejoin

# Each exceeds the timeout that judges the step.
PROMOTION_SECONDS = 7
RECOVERY_SECONDS = 24
LOGIN_SECONDS = 22
SILENCE_SECONDS = 4


@contextlib.contextmanager
def slow_down_call(lab, name, function, title="postgres"):
    """Yields a function that returns once a process with `title` is in the call."""
    directory = lab.get_data_directory(name)
    marker_path = directory / f"slow_{function}"
    marker_path.write_text(title)
    try:
        yield lambda: wait_until((directory / "slow_call_reached").exists, f"{function} is called")
    finally:
        marker_path.unlink(missing_ok=True)


def find_process(lab, name, backend_type):
    query = f"SELECT pid FROM pg_stat_activity WHERE backend_type = '{backend_type}'"
    return lab.query(name, query)[0]


def test_slow_promotion_keeps_its_node(start_slow_postgres):
    lab, workload = start_slow_postgres()
    lab.expected_dead_nodes.add(HOME_NODE)
    with futures.ThreadPoolExecutor(1) as executor:
        with slow_down_call(lab, EAST_NODE, "unlink", "startup") as wait_for_call:
            command = executor.submit(lab.retry_walwitness, "promote", STREAM, "--to", EAST_NODE)
            wait_for_call()
            time.sleep(PROMOTION_SECONDS)
            entry = lab.get_stream()
        command.result()
    assert (entry["primary"], entry["pending"]) == (EAST_NODE, None)
    workload.verify_nodes(absent_nodes={HOME_NODE})
    assert lab.get_stream()["primary"] == EAST_NODE


def test_promotion_that_stops_working_loses_its_node(start_slow_postgres):
    lab, workload = start_slow_postgres()
    lab.expected_dead_nodes.update((HOME_NODE, EAST_NODE))
    startup_pid = find_process(lab, EAST_NODE, "startup")
    with futures.ThreadPoolExecutor(1) as executor:
        with slow_down_call(lab, EAST_NODE, "unlink", "startup") as wait_for_call:
            executor.submit(lab.run_walwitness, "promote", STREAM, "--to", EAST_NODE)
            wait_for_call()
            os.kill(startup_pid, signal.SIGSTOP)
            assert lab.wait_for_new_primary(EAST_NODE) == WEST_NODE
        lab.kill_nodes(EAST_NODE)
    workload.verify_nodes(absent_nodes={HOME_NODE, EAST_NODE})


def test_agent_lets_a_slow_recovery_finish(start_slow_postgres):
    lab, workload = start_slow_postgres("--agents", "--replicas=1")
    log_offset = len(lab.read_log(EAST_NODE))
    with slow_down_call(lab, EAST_NODE, "pread", "startup recovering") as wait_for_call:
        lab.run_lab("kill", EAST_NODE)
        (lab.get_data_directory(EAST_NODE) / "slow_call_reached").unlink(missing_ok=True)
        wait_for_call()
        time.sleep(RECOVERY_SECONDS)
    workload.verify_nodes()
    log = lab.read_log(EAST_NODE)[log_offset:]
    assert "stalled" not in log and log.count("starting PostgreSQL") == 1


def test_primary_with_a_long_queue_of_logins_keeps_its_role(start_slow_postgres):
    lab, workload = start_slow_postgres("--replicas=1")
    with slow_down_call(lab, HOME_NODE, "fork"):
        for _ in range(2 * LOGIN_SECONDS):
            socket.create_connection(("127.0.0.1", lab.get_port(HOME_NODE))).close()
        time.sleep(LOGIN_SECONDS)
        entry = lab.get_stream()
    assert (entry["primary"], entry["state"]) == (HOME_NODE, "serving")
    workload.verify_nodes()


def test_overloaded_primary_keeps_its_term_while_its_wal_sender_waits(start_slow_postgres):
    lab, workload = start_slow_postgres("--replicas=1")
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    query = "SELECT pid FROM pg_stat_replication WHERE sync_priority > 0"
    (sender_pid,) = lab.query(HOME_NODE, query)
    with slow_down_call(lab, HOME_NODE, "fork"):
        for _ in range(2 * LOGIN_SECONDS):
            socket.create_connection(("127.0.0.1", lab.get_port(HOME_NODE))).close()
        wait_until(lambda: "is overloaded" in lab.read_log(LOG_HOST), "the overload is found")
        term = lab.get_stream()["term"]
        os.kill(sender_pid, signal.SIGSTOP)
        time.sleep(SILENCE_SECONDS)
        os.kill(sender_pid, signal.SIGCONT)
        workload.wait_for_commits()
        entry = lab.get_stream()
    assert (entry["primary"], entry["term"]) == (HOME_NODE, term)
    workload.verify_nodes()


def fill_wal_directory(lab, name, file_count):
    """The files belong to no timeline, and follow every segment, so that no server uses them."""
    directory = lab.get_data_directory(name) / "pg_wal"
    for index in range(file_count):
        os.mknod(directory / f"FFFF0000{index // 256 + 16:08X}{index % 256:08X}", 0o644)


def test_stream_with_large_wal_directories_is_repaired(start_postgres):
    lab, workload = start_postgres()
    fill_wal_directory(lab, HOME_NODE, 131072)
    for name in (EAST_NODE, WEST_NODE):
        fill_wal_directory(lab, name, 4096)
    lab.kill_nodes(LOG_HOST, wipe=True)
    assert lab.wait_for_term_above(1)["primary"] == HOME_NODE

    # Only the next primary keeps the log that WEST_NODE lacks, which spans two timelines.
    lab.wait_for_stream("the stream is protected", lambda entry: entry["is_protected"])
    lab.alter_system(EAST_NODE, "wal_keep_size", "1GB")
    lab.stop_nodes(WEST_NODE)
    lab.write_log(20)
    lab.kill_nodes(HOME_NODE, wipe=True)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    lab.write_log(20)
    entry = lab.get_stream()
    lab.kill_nodes(entry["log_host"], wipe=True)
    lab.wait_for_term_above(entry["term"])
    lab.start_nodes(WEST_NODE)
    workload.verify_nodes(absent_nodes={HOME_NODE})
    assert lab.count_base_backups() == 0


def test_demoted_primary_leaves_its_archive_backlog_to_its_successor(
    start_postgres, server_directory
):
    lab, workload = start_postgres("--replicas=1", "--database-flags=--archive_mode=on")
    archive, gate_path = server_directory, server_directory / "gate"
    copy = f"cp %p {archive}/$$ && mv {archive}/$$ {archive}/%f"
    wait = f"touch {archive}/waiting; while [ -e {gate_path} ]; do sleep 0.05; done"
    lab.alter_system(HOME_NODE, "archive_command", f"{wait}; echo %f >> {archive}/names; {copy}")
    lab.alter_system(EAST_NODE, "archive_command", copy)

    def write_segment(name):
        return lab.query(name, "SELECT pg_walfile_name(pg_switch_wal())")[0]

    def read_own_names():
        return (archive / "names").read_text().split()

    first_path = archive / write_segment(HOME_NODE)
    wait_until(first_path.exists, "the first segment is archived")
    lab.wait_for_stream("the witness tracks the archive", lambda entry: entry["archived_lsn"])
    gate_path.touch()
    (archive / "waiting").unlink()
    own_count = len(read_own_names())
    backlog = []
    for _ in range(3):
        workload.wait_for_commits()
        backlog.append(write_segment(HOME_NODE))
    wait_until((archive / "waiting").exists, "archive_command runs")
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    gate_path.unlink()
    lab.wait_until_stopped(HOME_NODE)

    assert read_own_names()[own_count:] == backlog[:1]
    wait_until(lambda: all((archive / name).exists() for name in backlog), "the archive is whole")
    workload.verify_nodes(absent_nodes={HOME_NODE})


@pytest.mark.parametrize("uses_rejoin", [False, True])
def test_switchover_interrupts_a_slow_shutdown_checkpoint_and_needs_no_rewind(
    start_slow_postgres, uses_rejoin
):
    lab, workload = start_slow_postgres("--replicas=1")
    with slow_down_call(lab, HOME_NODE, "fsync", "checkpointer"):
        lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
        lab.wait_until_stopped(HOME_NODE)
    assert "immediate shutdown" in lab.read_log(HOME_NODE)
    wait_until(lambda: workload.count_rows(EAST_NODE) > 20, "the successor commits")
    if uses_rejoin:
        assert "already a standby on the stream's history" in run_rejoin(lab, HOME_NODE)
    lab.kill_nodes(EAST_NODE, wipe=True)
    lab.start_nodes(HOME_NODE)
    assert lab.wait_for_new_primary(EAST_NODE) == HOME_NODE
    workload.verify_nodes(absent_nodes={EAST_NODE})


def test_rejoin_waits_for_a_slow_checkpoint_of_the_primary(start_slow_postgres):
    lab, workload = start_slow_postgres()
    lab.stop_nodes(EAST_NODE)
    with futures.ThreadPoolExecutor(1) as executor:
        with slow_down_call(lab, HOME_NODE, "fsync", "checkpointer") as wait_for_call:
            command = executor.submit(run_rejoin, lab, EAST_NODE, "--base-backup", "--timeout=3s")
            wait_for_call()
            futures.wait([command], timeout=12)
        command.result()
    lab.start_nodes(EAST_NODE)
    workload.verify_nodes()


def test_failover_between_distant_regions(start_postgres):
    lab, workload = start_postgres("--replicas=1", "--region-rtt=250ms")
    lab.kill_nodes(HOME_NODE)
    assert lab.wait_for_new_primary(HOME_NODE) == EAST_NODE
    retry_sql(lambda: workload.count_rows(EAST_NODE) > 0, "the successor commits")
    workload.verify_nodes(absent_nodes={HOME_NODE})
