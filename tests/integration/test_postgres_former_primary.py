"""When and how a node that was the primary starts again."""

import contextlib
import os
import signal
import threading
import time
from concurrent import futures

import pytest

from etcd_backup import restore_snapshot, save_snapshot
from lab import EAST_NODE, HOME_NODE, STREAM, wait_until
from postgres_lab import retry_sql
from postgres_rejoin import run_rejoin
from test_postgres_agent import get_http_status

# How long haproxy.cfg takes to mark a server down that is stopped, or that hangs.
STOPPED_FALL_SECONDS = 1.5
MAX_FALL_SECONDS = 4.5


@pytest.mark.parametrize("archive_mode", ["off", "on"])
def test_cleanly_stopped_primary_rejoins_without_a_copy(start_postgres, archive_mode):
    flags = f"--database-flags=--archive_mode={archive_mode} --archive_command=true"
    lab, workload = start_postgres("--replicas=1", flags)
    lab.query(HOME_NODE, "SELECT pg_create_physical_replication_slot('backup', true)")
    lab.stop_nodes(HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    assert "was shut down cleanly" in run_rejoin(lab, HOME_NODE)
    lab.start_nodes(HOME_NODE)
    assert "backup" not in lab.list_slots(HOME_NODE)
    lab.kill_nodes(EAST_NODE, wipe=True)
    assert lab.wait_for_new_primary(EAST_NODE) == HOME_NODE
    workload.verify_nodes(absent_nodes={EAST_NODE})
    assert "BASE_BACKUP" not in lab.read_log(EAST_NODE)


def test_demoted_primary_starts_only_after_a_load_balancer_has_left_it(start_postgres):
    lab, _ = start_postgres("--replicas=1", "--agents", "--region-rtt=0ms")
    lab.expected_dead_nodes.add(HOME_NODE)
    lock_path = lab.get_data_directory(HOME_NODE) / "postmaster.pid"
    old_pid = lock_path.read_text().split()[0]
    primary_times, running_times, stop_event = [], [], threading.Event()

    def check_role():
        while not stop_event.wait(0.02):
            request_time = time.monotonic()
            if get_http_status(lab, HOME_NODE, "/primary") == 200:
                primary_times.append(request_time)

    def has_restarted():
        read_time = time.monotonic()
        with contextlib.suppress(FileNotFoundError, IndexError):
            if lock_path.read_text().split()[0] != old_pid:
                return True
            running_times.append(read_time)
        return False

    with futures.ThreadPoolExecutor(2) as executor:
        try:
            executor.submit(check_role)
            wait_until(lambda: not has_restarted() and primary_times, "it is the primary")
            executor.submit(lab.retry_walwitness, "promote", STREAM, "--to", EAST_NODE)
            wait_until(has_restarted, "the agent starts it")
            start_time = time.monotonic()
        finally:
            stop_event.set()
    assert (
        start_time - running_times[-1] > STOPPED_FALL_SECONDS
        or start_time - primary_times[-1] > MAX_FALL_SECONDS
    )


def test_agent_starts_a_primary_that_the_restored_registry_does_not_know(start_postgres):
    lab, workload = start_postgres("--replicas=1", "--agents")
    save_snapshot(lab)
    lab.expected_dead_nodes.update((HOME_NODE, EAST_NODE))
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    wait_until(lambda: workload.count_rows(EAST_NODE) > 20, "the successor commits")
    wait_until(lambda: get_http_status(lab, HOME_NODE, "/replica") == 200, "the standby serves")
    restore_snapshot(lab)
    start_time = lab.query(EAST_NODE, "SELECT pg_postmaster_start_time()")
    os.kill(lab.refresh_nodes()[EAST_NODE]["pid"], signal.SIGQUIT)
    retry_sql(
        lambda: lab.query(EAST_NODE, "SELECT pg_postmaster_start_time()") != start_time,
        "the agent starts the primary",
    )
    lab.retry_walwitness("registry", "recover")
    workload.verify_nodes()
