"""Switchovers after which only the former primary could take over."""

import contextlib
import os
import signal
from concurrent import futures

import pytest

from lab import EAST_NODE, HOME_NODE, STREAM, WEST_NODE, wait_until
from postgres_lab import retry_sql
from postgres_rejoin import run_rejoin


def switch_over(lab, workload):
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.wait_until_stopped(HOME_NODE)
    row_count = workload.count_rows(EAST_NODE)
    wait_until(lambda: workload.count_rows(EAST_NODE) > row_count + 20, "the successor commits")


@pytest.mark.parametrize("variant", ["start", "rejoin", "archive", "third_node_down"])
def test_former_primary_takes_over_without_its_successor(start_postgres, variant):
    flags = [] if variant == "third_node_down" else ["--replicas=1"]
    if variant == "archive":
        flags.append("--database-flags=--archive_mode=on --archive_command=true")
    lab, workload = start_postgres(*flags)
    if variant == "third_node_down":
        lab.kill_nodes(WEST_NODE)
    switch_over(lab, workload)
    lab.kill_nodes(EAST_NODE, wipe=True)
    if variant == "rejoin":
        run_rejoin(lab, HOME_NODE)
    lab.start_nodes(HOME_NODE)
    assert lab.wait_for_new_primary(EAST_NODE) == HOME_NODE
    workload.verify_nodes(absent_nodes={EAST_NODE, WEST_NODE})


def test_agent_starts_the_former_primary_after_its_successor_is_lost(start_postgres):
    lab, workload = start_postgres("--replicas=1", "--agents")
    agent_pid = lab.nodes[HOME_NODE]["agent_pid"]
    os.kill(agent_pid, signal.SIGSTOP)
    try:
        switch_over(lab, workload)
        lab.kill_nodes(EAST_NODE, wipe=True)
    finally:
        os.kill(agent_pid, signal.SIGCONT)
    assert lab.wait_for_new_primary(EAST_NODE) == HOME_NODE
    workload.verify_nodes()


def test_switchovers_of_two_nodes_need_no_rewind_and_leave_no_slots(start_postgres):
    lab, workload = start_postgres("--replicas=1", "--agents", "--tls")
    for old_primary, new_primary in [(HOME_NODE, EAST_NODE), (EAST_NODE, HOME_NODE)] * 2:
        lab.query(old_primary, "SELECT pg_create_physical_replication_slot('backup', true)")
        lab.retry_walwitness("promote", STREAM, "--to", new_primary)
        retry_sql(
            lambda: lab.query(old_primary, "SELECT pg_is_in_recovery()", options="") == [True],
            f"{old_primary} serves reads as a standby",
        )
        retry_sql(lambda: not lab.list_slots(old_primary), f"{old_primary} has no slots")
        workload.wait_for_commits()
    workload.verify_nodes()
    assert lab.count_base_backups() == 0
    for name in (HOME_NODE, EAST_NODE):
        assert not (lab.get_data_directory(name) / "backup_label.old").exists()


@pytest.mark.parametrize("lost_node", [HOME_NODE, EAST_NODE])
def test_node_is_lost_during_the_shutdown_of_the_former_primary(start_postgres, lost_node):
    lab, workload = start_postgres("--replicas=1", "--agents")
    query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    (checkpointer_pid,) = lab.query(HOME_NODE, query)
    os.kill(checkpointer_pid, signal.SIGSTOP)
    with futures.ThreadPoolExecutor(1) as executor:
        executor.submit(lab.run_walwitness, "promote", STREAM, "--to", EAST_NODE)
        wait_until(lambda: "fast shutdown" in lab.read_log(HOME_NODE), "the shutdown begins")
        assert lab.query(EAST_NODE, "SELECT pg_is_in_recovery()") == [True]
        lab.kill_nodes(lost_node, wipe=True)
        with contextlib.suppress(ProcessLookupError):
            os.kill(checkpointer_pid, signal.SIGCONT)
    lab.wait_for_new_primary(lost_node)
    workload.verify_nodes()
