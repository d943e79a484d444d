"""Controllers repair machine and network failures without an operator."""

import time

import pytest
from lab import (
    CONTROLLERS,
    EAST_NODE,
    ETCD_MEMBERS,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    wait_until,
)

FAULT_KINDS = ["kill", "destroy", "pause", "partition", "one_way_partition"]


def inject_fault(lab, kind, name):
    """Returns the function that repairs the fault."""
    if kind in ("kill", "destroy"):
        lab.kill_nodes(name, wipe=kind == "destroy")
        return lambda: lab.start_nodes(name)
    if kind == "pause":
        lab.run_lab("pause", name)
        return lambda: lab.run_lab("resume", name)
    lab.run_lab("partition", name, *(["--one-way"] if kind == "one_way_partition" else []))
    return lambda: lab.run_lab("heal")


def wait_for_new_primary(lab, old_primary):
    return lab.wait_for_stream("the primary changes", lambda entry: entry["primary"] != old_primary)


@pytest.mark.parametrize("kind", FAULT_KINDS)
def test_failed_primary_is_replaced_and_rejoins(start_lab, start_workload, kind):
    lab = start_lab()
    workload = start_workload(lab)

    repair_fault = inject_fault(lab, kind, HOME_NODE)
    entry = wait_for_new_primary(lab, HOME_NODE)
    workload.wait_for_commits()

    assert lab.nodes[entry["log_host"]]["region"] == lab.nodes[entry["primary"]]["region"]
    repair_fault()
    workload.verify_history()


@pytest.mark.parametrize("kind", FAULT_KINDS)
def test_failed_log_host_is_replaced(start_lab, start_workload, kind):
    lab = start_lab()
    workload = start_workload(lab)

    repair_fault = inject_fault(lab, kind, LOG_HOST)
    entry = lab.wait_for_stream("the stream moves", lambda entry: entry["log_host"] != LOG_HOST)
    workload.wait_for_commits()

    assert (entry["primary"], entry["log_host"]) == (HOME_NODE, SPARE_HOST)
    repair_fault()
    workload.verify_history()


def test_streams_of_a_lost_host_are_spread_over_the_others(start_lab, start_workload):
    lab = start_lab("--streams=6", "--log-hosts=3")
    streams = [f"stream-{index}" for index in range(6)]
    workloads = [start_workload(lab, stream, writer_count=1) for stream in streams]

    lab.kill_nodes(LOG_HOST, wipe=True)

    for workload in workloads:
        workload.verify_history()
    hosts = sorted(lab.get_stream(stream)["log_host"] for stream in streams)
    assert hosts == ["host-home-1"] * 3 + ["host-home-2"] * 3


def test_stream_survives_the_loss_of_the_only_host_in_its_zone(start_lab, start_workload):
    lab = start_lab("--log-hosts=1")
    workload = start_workload(lab)
    lab.kill_nodes(LOG_HOST, wipe=True)
    workload.verify_history()


def test_failed_link_to_the_witness_replaces_only_the_witness(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab)

    lab.run_lab("partition", HOME_NODE, LOG_HOST)

    workload.verify_history()
    entry = lab.get_stream()
    assert (entry["primary"], entry["log_host"]) == (HOME_NODE, SPARE_HOST)


def test_most_advanced_replica_is_promoted(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab)
    for host in (LOG_HOST, SPARE_HOST):
        lab.run_lab("partition", EAST_NODE, host)
    workload.wait_for_commits(100)

    lab.kill_nodes(HOME_NODE, wipe=True)

    assert wait_for_new_primary(lab, HOME_NODE)["primary"] == WEST_NODE
    lab.run_lab("heal")
    workload.verify_history(offline_nodes=[HOME_NODE])


def test_consecutive_primary_failures_lose_nothing(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab)
    for _ in range(4):
        primary = lab.get_stream()["primary"]
        lab.kill_nodes(primary, wipe=True)
        wait_for_new_primary(lab, primary)
        workload.wait_for_commits()
        lab.start_nodes(primary)
    workload.verify_history()


def test_controllers_that_lose_their_link_to_a_host_change_nothing(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab)
    term = lab.get_stream()["term"]

    for controller in CONTROLLERS:
        lab.run_lab("partition", controller, LOG_HOST)
    workload.wait_for_commits(1000)

    assert lab.get_stream()["term"] == term
    workload.verify_history()


@pytest.mark.parametrize("survivor", CONTROLLERS)
def test_any_one_controller_performs_a_failover(start_lab, start_workload, survivor):
    lab = start_lab()
    workload = start_workload(lab)

    lab.kill_nodes(HOME_NODE, *(name for name in CONTROLLERS if name != survivor))

    wait_for_new_primary(lab, HOME_NODE)
    workload.verify_history(offline_nodes=[HOME_NODE])


@pytest.mark.parametrize("kind", ["kill", "pause", "partition"])
def test_failover_works_without_one_etcd_member(start_lab, start_workload, kind):
    lab = start_lab()
    workload = start_workload(lab)

    inject_fault(lab, kind, "etcd-home")
    lab.kill_nodes(HOME_NODE)

    wait_for_new_primary(lab, HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.verify_history()


def test_commits_continue_without_etcd_and_controllers(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab)
    term = lab.get_stream()["term"]

    lab.kill_nodes(*ETCD_MEMBERS, *CONTROLLERS)
    workload.wait_for_commits(1000)
    lab.kill_nodes(LOG_HOST)
    lab.start_nodes(LOG_HOST)
    workload.wait_for_commits()
    commit_count = workload.get_commit_count()
    wait_until(lambda: workload.read_sequences[EAST_NODE] >= commit_count, "the replica follows")
    assert lab.get_info(HOME_NODE)["term"] == term

    lab.start_nodes(*ETCD_MEMBERS, *CONTROLLERS)
    lab.kill_nodes(HOME_NODE)
    workload.verify_history(offline_nodes=[HOME_NODE])


def test_failure_during_an_etcd_outage_is_repaired_afterwards(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab)
    lab.kill_nodes(*ETCD_MEMBERS)
    lab.kill_nodes(HOME_NODE, wipe=True)
    workload.wait_for_stall()

    lab.start_nodes(*ETCD_MEMBERS)

    workload.verify_history(offline_nodes=[HOME_NODE])


def test_isolated_home_region_keeps_its_primary(start_lab, start_workload):
    """The majority of etcd cannot seal either copy, so a promotion would lose commits."""
    lab = start_lab()
    workload = start_workload(lab)

    lab.run_lab("partition", "home")
    workload.wait_for_commits(1000)

    assert [lab.get_info(name)["role"] for name in (EAST_NODE, WEST_NODE)] == ["replica"] * 2
    lab.run_lab("heal")
    workload.verify_history()


def test_flapping_link_causes_no_storm_of_failovers(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab)
    flap_count = 12

    for _ in range(flap_count):
        for host in (LOG_HOST, SPARE_HOST):
            lab.run_lab("partition", HOME_NODE, host)
        time.sleep(1.5)
        lab.run_lab("heal")
        time.sleep(0.5)

    workload.verify_history()
    assert lab.get_stream(STREAM)["primary"] == HOME_NODE
    # The term is no count of reconfigurations, because a move within a term skips two numbers.
    log = "".join(lab.read_log(name) for name in CONTROLLERS)
    assert log.count(": claimed term ") + log.count(": changed term=") <= flap_count // 2
