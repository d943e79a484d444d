"""Caps, broken replicas, resync and throttling."""

import contextlib

import pytest
from lab import (
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    STREAM,
    WEST_NODE,
    get_replica_states,
    wait_until,
)

MIB = 1 << 20
BULK_LOAD = {"payload_bytes": 100_000}


def get_disk_bytes(directory, pattern="*"):
    disk_bytes = 0
    for path in directory.rglob(pattern):
        with contextlib.suppress(FileNotFoundError):
            disk_bytes += path.stat().st_size if path.is_file() else 0
    return disk_bytes


def test_replica_past_the_cap_is_broken_durably_and_resyncs(start_lab, start_workload):
    lab = start_lab("--stream-cap=8MiB", "--no-auto-failover")
    workload = start_workload(lab, **BULK_LOAD)
    resync_count = lab.count_resyncs(WEST_NODE)

    lab.run_lab("partition", WEST_NODE)
    lab.wait_for_replica_state(WEST_NODE, "broken")
    workload.wait_for_bytes(8 * MIB)
    lab.kill_nodes(LOG_HOST)
    lab.start_nodes(LOG_HOST)
    workload.wait_for_commits()
    assert get_replica_states(lab.get_stream()) == {EAST_NODE: "active", WEST_NODE: "broken"}

    lab.run_lab("heal")
    lab.wait_for_replica_state(WEST_NODE, "active")
    workload.verify_history()
    assert lab.count_resyncs(WEST_NODE) > resync_count


@pytest.mark.parametrize("crashed_node", [WEST_NODE, EAST_NODE, HOME_NODE, LOG_HOST])
def test_resync_survives_a_crash(start_lab, start_workload, crashed_node):
    # The bandwidth limit makes the transfer of the 6 MB snapshot last for seconds.
    lab = start_lab("--stream-cap=16MiB", "--region-bandwidth=2MB", "--log-hosts=1")
    for index in range(60):
        lab.set_on_primary(f"ballast:{index}", bytes([index]) * 100_000)
    lab.wait_for_replicas()
    workload = start_workload(lab, payload_bytes=1000)
    lab.kill_nodes(WEST_NODE, wipe=True)
    lab.start_nodes(WEST_NODE)
    directory = lab.get_data_directory(WEST_NODE)
    wait_until(lambda: get_disk_bytes(directory, "checkpoint*") > MIB, "the transfer is under way")

    lab.kill_nodes(crashed_node)
    lab.start_nodes(crashed_node)

    workload.verify_history()


def test_last_replica_throttles_only_its_stream(start_lab, start_workload):
    lab = start_lab("--streams=2", "--log-hosts=1", "--stream-cap=8MiB", "--capacity=128MiB")
    throttled_workload = start_workload(lab, **BULK_LOAD)
    other_workload = start_workload(lab, "stream-1", **BULK_LOAD)

    lab.kill_nodes(EAST_NODE, WEST_NODE)
    throttled_workload.wait_for_stall()
    other_workload.wait_for_bytes(16 * MIB)

    entry = lab.get_stream()
    assert "active" in get_replica_states(entry).values()
    assert entry["throttle_reason"]
    assert not lab.get_stream("stream-1")["throttle_reason"]
    other_workload.verify_history()
    # The kept replica and the witness together still hold every acknowledged commit.
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.start_nodes(EAST_NODE, WEST_NODE)
    throttled_workload.verify_history(offline_nodes=[HOME_NODE])


def test_cap_changes_while_running_and_follows_a_promotion(start_lab, start_workload):
    lab = start_lab("--stream-cap=8MiB")
    workload = start_workload(lab, **BULK_LOAD)
    lab.run_walwitness("stream", "set", STREAM, "--cap=512MiB")
    lab.kill_nodes(WEST_NODE)
    workload.wait_for_bytes(16 * MIB)
    assert get_replica_states(lab.get_stream())[WEST_NODE] == "active"

    lab.run_walwitness("stream", "set", STREAM, "--cap=8MiB")
    lab.wait_for_replica_state(WEST_NODE, "broken")
    lab.start_nodes(WEST_NODE)
    lab.wait_for_replica_state(WEST_NODE, "active")

    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert lab.get_stream()["effective_cap_bytes"] == 8 * MIB
    lab.kill_nodes(WEST_NODE)
    lab.wait_for_replica_state(WEST_NODE, "broken")
    workload.verify_history(offline_nodes=[WEST_NODE])


def test_offline_replica_below_the_cap_needs_no_resync(start_lab, start_workload):
    lab = start_lab("--stream-cap=512MiB", "--database-flags=--checkpoint-interval=1MiB")
    workload = start_workload(lab, payload_bytes=50_000)
    lab.kill_nodes(WEST_NODE)
    resync_count = lab.count_resyncs(WEST_NODE)
    workload.wait_for_bytes(12 * MIB)

    lab.kill_nodes(LOG_HOST)
    lab.start_nodes(LOG_HOST)
    workload.wait_for_bytes(4 * MIB)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    workload.wait_for_bytes(4 * MIB)
    assert get_replica_states(lab.get_stream())[WEST_NODE] == "active"
    lab.start_nodes(WEST_NODE)

    workload.verify_history()
    assert lab.count_resyncs(WEST_NODE) == resync_count


def test_lagging_stream_pins_no_segments_of_a_busy_one(start_lab, start_workload):
    capacity_bytes = 64 * MIB
    lab = start_lab("--streams=2", "--log-hosts=1", f"--capacity={capacity_bytes}")
    lagging_workload = start_workload(lab, payload_bytes=100, writer_count=1)
    lab.kill_nodes(WEST_NODE)
    resync_count = lab.count_resyncs(WEST_NODE)
    busy_workload = start_workload(lab, "stream-1", payload_bytes=200_000, interval_seconds=0.005)

    for _ in range(12):
        busy_workload.wait_for_bytes(capacity_bytes // 4)
        assert get_disk_bytes(lab.get_data_directory(LOG_HOST)) <= capacity_bytes
    busy_workload.verify_history()
    lab.start_nodes(WEST_NODE)

    lagging_workload.verify_history()
    assert lab.count_resyncs(WEST_NODE) == resync_count


def test_full_host_still_promotes_and_recovers(start_lab, start_workload):
    capacity_bytes = 64 * MIB
    lab = start_lab(
        "--streams=2", "--log-hosts=1", f"--capacity={capacity_bytes}", "--stream-cap=1GiB"
    )
    workloads = [start_workload(lab, f"stream-{index}", **BULK_LOAD) for index in range(2)]
    lab.run_lab("partition", LOG_HOST, "east")
    lab.run_lab("partition", LOG_HOST, "west")
    for workload in workloads:
        workload.wait_for_stall()
    assert get_disk_bytes(lab.get_data_directory(LOG_HOST)) <= capacity_bytes

    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.run_lab("heal")

    wait_until(lambda: lab.get_stream()["primary"] != HOME_NODE, "a replica is promoted")
    for workload in workloads:
        workload.verify_history(offline_nodes=[HOME_NODE])


def test_deleting_a_stream_on_a_full_host_frees_its_space(start_lab, start_workload):
    capacity_bytes = 64 * MIB
    lab = start_lab(
        "--streams=2", "--log-hosts=1", f"--capacity={capacity_bytes}", "--stream-cap=1GiB"
    )
    lab.kill_nodes(EAST_NODE, WEST_NODE, "stream-1-east", "stream-1-west")
    start_workload(lab, **BULK_LOAD).wait_for_stall()
    workload = start_workload(lab, "stream-1", **BULK_LOAD)
    workload.wait_for_stall()
    entry = lab.get_stream("stream-1")
    assert entry["throttle_reason"]

    lab.run_walwitness("stream", "delete", STREAM)

    lab.wait_for_stream(
        "commits use the freed space",
        lambda current: current["commit_lsn"] > entry["commit_lsn"] + 8 * MIB,
        "stream-1",
    )
    assert get_disk_bytes(lab.get_data_directory(LOG_HOST)) <= capacity_bytes
    lab.start_nodes("stream-1-east", "stream-1-west")
    workload.verify_history()


def test_status_gives_the_headroom_of_a_lagging_replica(start_lab, start_workload):
    cap_bytes = 512 * MIB
    lab = start_lab(f"--stream-cap={cap_bytes}")
    workload = start_workload(lab, **BULK_LOAD)
    lab.kill_nodes(WEST_NODE)
    workload.wait_for_bytes(4 * MIB)

    def has_headroom(entry):
        replica = next(replica for replica in entry["replicas"] if replica["name"] == WEST_NODE)
        return (
            0 < replica["headroom_bytes"] <= cap_bytes - 4 * MIB
            and (replica["headroom_seconds"] or 0) > 0
        )

    lab.wait_for_stream("the headroom has fallen, and has a time estimate", has_headroom)
