"""Nodes that return with an empty, old or corrupt disk."""

import itertools

import pytest
import redis
from lab import (
    CONTROLLERS,
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    wait_until,
)
from workload import read_contents

SMALL_CHECKPOINTS = "--database-flags=--checkpoint-interval=1MiB"


def list_data_files(lab, name):
    return sorted(path for path in lab.get_data_directory(name).rglob("*") if path.is_file())


def flip_bit(lab, name, marker):
    """Corrupts every copy of `marker` in the files of a dead node."""
    flipped_count = 0
    for path in list_data_files(lab, name):
        contents = path.read_bytes()
        with path.open("r+b") as file:
            offset = -1
            while (offset := contents.find(marker, offset + 1)) >= 0:
                file.seek(offset)
                file.write(bytes([marker[0] ^ 1]))
                flipped_count += 1
    assert flipped_count > 0


def test_witness_process_restart_needs_no_controller(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab, payload_bytes=10_000, interval_seconds=0)
    lab.kill_nodes(*CONTROLLERS)
    term = lab.get_stream()["term"]
    for _ in range(5):
        lab.kill_nodes(LOG_HOST)
        lab.start_nodes(LOG_HOST)
        workload.wait_for_commits()
    workload.verify_history()
    assert lab.get_stream()["term"] == term


def test_planned_witness_reboot_needs_no_controller(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab)
    lab.kill_nodes(*CONTROLLERS)

    lab.stop_nodes(LOG_HOST)
    lab.clear_tmpfs_state(LOG_HOST)
    lab.start_nodes(LOG_HOST)

    workload.verify_history()


@pytest.mark.parametrize("name", [HOME_NODE, LOG_HOST, EAST_NODE])
@pytest.mark.parametrize("disk", ["current", "old", "empty"])
@pytest.mark.parametrize("flags", [(), ("--no-auto-failover",)], ids=["automatic", "manual"])
def test_restarted_node_catches_up_before_it_answers(start_lab, start_workload, name, disk, flags):
    lab = start_lab(SMALL_CHECKPOINTS, *flags)
    workload = start_workload(lab, payload_bytes=20_000)
    if disk == "old":
        lab.copy_data_directory(name)
    workload.wait_for_commits(200)

    lab.kill_nodes(name, wipe=disk == "empty")
    if disk == "old":
        lab.restore_data_directory(name)
    lab.start_nodes(name)
    if flags and name == HOME_NODE and disk != "current":
        lab.retry_walwitness("promote", STREAM, "--to", WEST_NODE)

    workload.verify_history()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_witness_without_the_newest_log_cannot_seal_alone(start_lab, disk):
    lab = start_lab("--no-auto-failover")
    lab.copy_data_directory(LOG_HOST)
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    lab.set_on_primary("key", "acknowledged")
    lab.kill_nodes(HOME_NODE)
    lab.kill_nodes(LOG_HOST, wipe=disk == "empty")
    if disk == "old":
        lab.restore_data_directory(LOG_HOST)
    lab.start_nodes(LOG_HOST, EAST_NODE, WEST_NODE)

    with pytest.raises(CommandError, match=HOME_NODE):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)

    lab.start_nodes(HOME_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert lab.create_client(EAST_NODE).get("key") == b"acknowledged"


def test_replica_on_an_old_disk_serves_no_read_while_it_is_cut_off(start_lab):
    lab = start_lab()
    lab.set_on_primary("key", "old")
    lab.wait_for_replicas()
    lab.copy_data_directory(EAST_NODE)
    lab.set_on_primary("key", "new")
    lab.wait_for_replicas()
    lab.kill_nodes(EAST_NODE)
    lab.restore_data_directory(EAST_NODE)
    lab.run_lab("partition", EAST_NODE)
    lab.start_nodes(EAST_NODE)

    replica = lab.create_client(EAST_NODE, readonly=True)
    with pytest.raises(redis.BusyLoadingError):
        replica.get("key")
    lab.run_lab("heal")
    assert wait_until(lambda: replica.get("key"), "the replica answers") == b"new"


@pytest.mark.parametrize("name", [LOG_HOST, HOME_NODE])
def test_each_file_deleted_in_turn_loses_nothing(start_lab, start_workload, name):
    lab = start_lab("--log-hosts=1", "--capacity=128MiB", SMALL_CHECKPOINTS)
    workload = start_workload(lab, payload_bytes=20_000)
    workload.wait_for_commits(200)
    for index in range(len(list_data_files(lab, name))):
        lab.kill_nodes(name)
        paths = list_data_files(lab, name)
        print("deleting", paths[index % len(paths)])
        paths[index % len(paths)].unlink()
        lab.start_nodes(name)
        workload.wait_for_commits()
        lab.wait_for_replicas()
        if lab.get_stream()["primary"] != HOME_NODE:
            lab.run_walwitness("promote", STREAM, "--to", HOME_NODE)
    workload.verify_history()


@pytest.mark.parametrize("name", [LOG_HOST, HOME_NODE])
@pytest.mark.parametrize("damaged_index", [10, 199], ids=["old_batch", "last_batch"])
def test_flipped_bit_is_repaired_from_the_other_copy(start_lab, name, damaged_index):
    lab = start_lab()
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    expected_contents = {b"key:%d" % index: b"<value %d>" % index * 200 for index in range(200)}
    for key, value in expected_contents.items():
        wait_until(lambda: lab.create_client(HOME_NODE).set(key, value), "the key commits")

    lab.kill_nodes(name)
    flip_bit(lab, name, b"<value %d>" % damaged_index * 20)
    lab.start_nodes(name, EAST_NODE, WEST_NODE)

    lab.set_on_primary("after", 1)
    lab.wait_for_replicas()
    for node in (HOME_NODE, EAST_NODE, WEST_NODE):
        contents = read_contents(lab.create_client(node, readonly=True))
        assert contents == expected_contents | {b"after": b"1"}


@pytest.mark.parametrize("damaged_index", [10, 199], ids=["old_batch", "last_batch"])
def test_flipped_bit_in_the_only_copy_refuses_promotion(start_lab, damaged_index):
    lab = start_lab("--no-auto-failover")
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    primary = lab.create_client(HOME_NODE)
    for index in range(200):
        assert primary.set(f"key:{index}", b"<value %d>" % index * 200)
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.kill_nodes(LOG_HOST)
    flip_bit(lab, LOG_HOST, b"<value %d>" % damaged_index * 20)
    lab.recover_nodes(LOG_HOST, EAST_NODE, WEST_NODE)

    with pytest.raises(CommandError):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert lab.get_stream()["primary"] == HOME_NODE

    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    lab.set_on_primary("new", "value")
    primary = lab.create_client(lab.get_stream()["primary"])
    values = primary.mget([f"key:{index}" for index in range(200)])
    key_count = values.index(None)
    assert key_count <= damaged_index and not any(values[key_count:])
    assert values[:key_count] == [b"<value %d>" % index * 200 for index in range(key_count)]


def test_stream_moved_twice_outlives_its_old_hosts_and_primary(start_lab, start_workload):
    lab = start_lab("--log-hosts=3", "--no-auto-failover")
    workload = start_workload(lab, payload_bytes=10_000)
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    for host in (SPARE_HOST, "host-home-2"):
        workload.wait_for_commits(100)
        lab.run_walwitness("move", STREAM, "--to", host)
    workload.wait_for_commits()

    lab.kill_nodes(LOG_HOST, SPARE_HOST, HOME_NODE, wipe=True)
    lab.start_nodes(EAST_NODE, WEST_NODE)
    lab.retry_walwitness("promote", STREAM)

    workload.verify_history(offline_nodes=[HOME_NODE])


@pytest.mark.parametrize("offline_nodes", [[], [WEST_NODE], [EAST_NODE, WEST_NODE]], ids=len)
def test_new_witness_of_a_primary_that_truncated_its_log(start_lab, start_workload, offline_nodes):
    lab = start_lab(SMALL_CHECKPOINTS)
    workload = start_workload(lab, payload_bytes=100_000)
    workload.wait_for_bytes(30 << 20)
    for name in offline_nodes:
        lab.kill_nodes(name)
    workload.wait_for_bytes(10 << 20)
    resync_counts = list(map(lab.count_resyncs, offline_nodes))

    lab.kill_nodes(LOG_HOST, wipe=True)
    lab.wait_for_stream("the stream moves", lambda entry: entry["log_host"] == SPARE_HOST)
    workload.wait_for_commits()
    for name in offline_nodes:
        lab.start_nodes(name)
    lab.wait_for_replicas()
    lab.kill_nodes(HOME_NODE, wipe=True)

    workload.verify_history(offline_nodes=[HOME_NODE])
    assert list(map(lab.count_resyncs, offline_nodes)) == resync_counts


@pytest.mark.parametrize("names", itertools.combinations([HOME_NODE, LOG_HOST, EAST_NODE], 2))
def test_two_machines_reboot_at_once(start_lab, start_workload, names):
    lab = start_lab()
    workload = start_workload(lab, interval_seconds=0)

    lab.kill_nodes(*names)
    for name in names:
        lab.clear_tmpfs_state(name)
    lab.start_nodes(*names)

    workload.verify_history()
