"""Operator commands under load."""

import json

import pytest
from lab import (
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    get_replica_states,
    wait_until,
)


def test_switchover(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab, payload_bytes=10_000)
    for primary in (EAST_NODE, WEST_NODE, HOME_NODE):
        lab.run_walwitness("promote", STREAM, "--to", primary)
        entry = lab.get_stream()
        assert entry["primary"] == primary
        assert lab.nodes[entry["log_host"]]["region"] == lab.nodes[primary]["region"]
        workload.wait_for_commits()
    workload.verify_history()


def test_move_back_and_forth(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab, payload_bytes=10_000)
    for host in (SPARE_HOST, LOG_HOST, "host-east-0", SPARE_HOST):
        lab.run_walwitness("move", STREAM, "--to", host)
        assert lab.get_stream()["log_host"] == host
        workload.wait_for_commits()
    workload.verify_history()


def test_drained_host_can_be_destroyed(start_lab, start_workload):
    lab = start_lab("--streams=4", "--no-auto-failover")
    workloads = [start_workload(lab, f"stream-{index}", writer_count=1) for index in range(4)]

    lab.run_walwitness("drain", LOG_HOST)
    lab.kill_nodes(LOG_HOST, wipe=True)

    for workload in workloads:
        assert lab.get_stream(workload.stream)["log_host"] == SPARE_HOST
        workload.verify_history()


def test_added_replica_can_replace_the_others(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab, payload_bytes=10_000)
    workload.wait_for_commits(200)

    replica = lab.run_lab("add-replica", STREAM, "--region=west").strip()
    lab.refresh_nodes()
    workload.add_reader(replica)
    lab.wait_for_replica_state(replica, "active")
    for name in (EAST_NODE, WEST_NODE):
        lab.run_walwitness("replica", "remove", STREAM, name)
    assert get_replica_states(lab.get_stream()) == {replica: "active"}
    with pytest.raises(CommandError, match="only replica"):
        lab.run_walwitness("replica", "remove", STREAM, replica)
    workload.wait_for_commits()
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.wait_for_stream("the new replica is promoted", lambda entry: entry["primary"] == replica)
    lab.run_walwitness("replica", "add", STREAM, EAST_NODE)

    workload.verify_history(offline_nodes=[HOME_NODE])


def test_requested_resync(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab, payload_bytes=10_000)
    resync_count = lab.count_resyncs(EAST_NODE)

    lab.run_walwitness("resync", STREAM, EAST_NODE)

    wait_until(lambda: lab.count_resyncs(EAST_NODE) > resync_count, "the replica resyncs")
    workload.verify_history()


def test_deleted_stream_commits_nothing_and_disturbs_no_other(start_lab, start_workload):
    lab = start_lab("--streams=2", "--log-hosts=1")
    deleted_workload, other_workload = (start_workload(lab, f"stream-{index}") for index in (0, 1))

    lab.run_walwitness("stream", "delete", STREAM)

    deleted_workload.wait_for_stall()
    streams = json.loads(lab.run_walwitness("status", "--json"))["streams"]
    assert [entry["name"] for entry in streams] == ["stream-1"]
    other_workload.verify_history()


def test_rolling_restart_of_every_node(start_lab, start_workload):
    lab = start_lab("--log-hosts=1")
    workload = start_workload(lab)
    for name in lab.nodes:
        lab.stop_nodes(name)
        lab.start_nodes(name)
        workload.wait_for_commits()
    workload.verify_history()


@pytest.mark.parametrize("is_clean", [False, True])
def test_restart_of_the_whole_cluster(start_lab, start_workload, is_clean):
    lab = start_lab()
    workload = start_workload(lab)

    (lab.stop_nodes if is_clean else lab.kill_nodes)(*lab.nodes)
    lab.start_nodes(*lab.nodes)

    workload.verify_history()
