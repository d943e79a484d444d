"""Switchovers after which only the former primary could take over."""

import contextlib
import os
import signal
import subprocess
from concurrent import futures

import pytest

from lab import EAST_NODE, HOME_NODE, STREAM, WEST_NODE, CommandError, wait_until
from postgres_lab import retry_sql
from postgres_rejoin import run_rejoin
from standalone_postgres import POSTGRES_DIRECTORY
from test_postgres_slot_failover import COUNT_INSERTS, needs_slot_synchronization, start_slot_lab
from walwitness_lab.postgres_programs import give_to_server_user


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


def test_logical_consumer_does_not_delay_the_shutdown(start_postgres):
    lab, workload = start_postgres("--replicas=1", "--database-flags=--wal_level=logical")
    lab.query(HOME_NODE, "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')")
    flags = ("--start", "--slot=consumer", "--file=/dev/null", "-d", lab.get_conninfo(HOME_NODE))
    with subprocess.Popen([POSTGRES_DIRECTORY / "pg_recvlogical", *flags]) as consumer:
        try:
            query = "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'consumer' AND active"
            wait_until(lambda: lab.query(HOME_NODE, query), "the consumer streams")
            consumer.send_signal(signal.SIGSTOP)
            switch_over(lab, workload)
        finally:
            consumer.kill()
    lab.start_nodes(HOME_NODE)
    workload.verify_nodes()


@needs_slot_synchronization
def test_slot_of_a_stopped_consumer_follows_switchovers_of_two_nodes(start_postgres):
    lab = start_slot_lab(start_postgres, "--replicas=1")
    lab.expected_dead_nodes.add(HOME_NODE)
    for row_id, name in enumerate((EAST_NODE, HOME_NODE, EAST_NODE)):
        lab.retry_walwitness("promote", STREAM, "--to", name)
        retry_sql(lambda: not lab.query(name, "SELECT pg_is_in_recovery()")[0], "it is promoted")
        lab.commit_on_primary(f"INSERT INTO payment VALUES ({row_id})")
    assert lab.query(EAST_NODE, COUNT_INSERTS + " AND data ~ 'payment'") == [3]


@needs_slot_synchronization
def test_former_primary_takes_over_with_its_failover_slot(start_postgres):
    lab = start_slot_lab(start_postgres, "--replicas=1")
    lab.commit_on_primary("INSERT INTO payment VALUES (1)")
    agent_pid = lab.nodes[HOME_NODE]["agent_pid"]
    os.kill(agent_pid, signal.SIGSTOP)
    try:
        lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
        lab.commit_on_primary("INSERT INTO payment VALUES (2)")
        lab.kill_nodes(EAST_NODE, wipe=True)
    finally:
        os.kill(agent_pid, signal.SIGCONT)
    assert lab.wait_for_new_primary(EAST_NODE) == HOME_NODE
    lab.commit_on_primary("INSERT INTO payment VALUES (3)")
    assert lab.query(HOME_NODE, COUNT_INSERTS + " AND data ~ 'payment'") == [3]


@pytest.mark.parametrize("variant", ["crashed", "stopped_by_controller", "witness_lost"])
def test_failed_primary_is_promoted_with_an_override_once_its_successor_is_lost(
    start_postgres, variant
):
    lab, workload = start_postgres("--replicas=1")
    workload.wait_for_commits()
    if variant == "stopped_by_controller":
        lab.run_lab("partition", HOME_NODE)
    else:
        lab.kill_nodes(HOME_NODE)
    lab.wait_for_new_primary(HOME_NODE)
    if variant == "stopped_by_controller":
        lab.run_lab("heal")
        lab.wait_until_stopped(HOME_NODE)
    workload.wait_for_commits()
    workload.stop_threads()
    lab.kill_nodes(EAST_NODE, wipe=True)
    if variant == "witness_lost":
        lab.kill_nodes(lab.get_stream()["log_host"], wipe=True)
    signal_path = lab.get_data_directory(HOME_NODE) / "standby.signal"
    signal_path.touch()
    give_to_server_user(signal_path, is_recursive=False)
    lab.run_lab("start", HOME_NODE)
    retry_sql(lambda: lab.query(HOME_NODE, "SELECT pg_is_in_recovery()"), "it runs as a standby")
    if variant == "crashed":
        with pytest.raises(CommandError, match="only 'promote --allow-data-loss' can use it"):
            lab.run_walwitness("promote", STREAM, "--to", HOME_NODE, "--retry-timeout=3s")
    flags = ("--allow-data-loss", "--retry-timeout=3s")
    lab.run_walwitness("promote", STREAM, "--to", HOME_NODE, *flags)

    run_rejoin(lab, EAST_NODE)
    lab.start_nodes(EAST_NODE)
    lab.commit_on_primary("INSERT INTO ledger VALUES (-1)")
    expected_rows = {row for row, name in workload.acknowledged_rows.items() if name == HOME_NODE}
    rows = set(lab.query(HOME_NODE, "SELECT id FROM ledger", options=""))
    assert rows >= expected_rows | {-1}
    retry_sql(
        lambda: set(lab.query(EAST_NODE, "SELECT id FROM ledger", options="")) == rows,
        "the new standby has the primary's rows",
    )


def test_demoted_primary_whose_last_log_was_missed_is_promoted_with_an_override(start_postgres):
    lab, workload = start_postgres("--replicas=1")
    workload.wait_for_commits()
    query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    pids = [*lab.query(HOME_NODE, query), lab.nodes[HOME_NODE]["pid"]]
    os.kill(pids[0], signal.SIGSTOP)
    with futures.ThreadPoolExecutor(1) as executor:
        executor.submit(lab.run_walwitness, "promote", STREAM, "--to", EAST_NODE)
        try:
            wait_until(lambda: "fast shutdown" in lab.read_log(HOME_NODE), "the shutdown begins")
            os.kill(pids[1], signal.SIGSTOP)
            wait_until(lambda: workload.count_rows(EAST_NODE) > 20, "the successor commits")
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
    workload.stop_threads()
    lab.wait_until_stopped(HOME_NODE)
    lab.expected_dead_nodes.add(EAST_NODE)
    lab.kill_nodes(EAST_NODE, wipe=True)
    lab.run_lab("start", HOME_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", HOME_NODE, "--allow-data-loss")
    run_rejoin(lab, EAST_NODE)
    lab.start_nodes(EAST_NODE)
    lab.commit_on_primary("INSERT INTO ledger VALUES (-1)")
    expected_rows = {row for row, name in workload.acknowledged_rows.items() if name == HOME_NODE}
    assert set(lab.query(HOME_NODE, "SELECT id FROM ledger", options="")) >= expected_rows
