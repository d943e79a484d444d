"""A primary and its log host that both return from disk snapshots, as after a zone's restore."""

import contextlib
import time

import redis
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, STREAM, WEST_NODE


def test_replicas_keep_commits_that_two_old_disks_lack(start_lab):
    lab = start_lab()
    assert lab.create_client(HOME_NODE).set("key", "old")
    # Keeps the term while the members are paused for their copies.
    with lab.pause_nodes(*CONTROLLERS):
        lab.copy_data_directory(HOME_NODE)
        lab.copy_data_directory(LOG_HOST)
    lab.set_on_primary("key", "new")
    lab.wait_for_replicas()
    replica_client = lab.create_client(EAST_NODE, readonly=True, timeout_seconds=3)
    assert replica_client.get("key") == b"new"

    lab.kill_nodes(HOME_NODE, LOG_HOST, wipe=True)
    lab.restore_data_directory(HOME_NODE)
    lab.restore_data_directory(LOG_HOST)
    with lab.pause_nodes(EAST_NODE, WEST_NODE):
        lab.start_nodes(HOME_NODE, LOG_HOST)
        time.sleep(8)

    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        with contextlib.suppress(redis.RedisError):
            assert replica_client.get("key") == b"new"
        time.sleep(0.1)

    assert "--allow-data-loss" in lab.get_stream()["unprotected_reason"]
    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    lab.set_on_primary("later", "value")
    assert lab.create_client(lab.get_stream()["primary"]).get("key") == b"new"


def test_restart_of_both_members_names_the_awaited_replica(start_lab):
    lab = start_lab()
    lab.set_on_primary("key", "value")
    with lab.pause_nodes(*CONTROLLERS):
        lab.copy_data_directory(LOG_HOST)
        lab.kill_nodes(HOME_NODE, WEST_NODE)
        lab.kill_nodes(LOG_HOST, wipe=True)
        lab.restore_data_directory(LOG_HOST)
        lab.start_nodes(HOME_NODE, LOG_HOST)

    lab.wait_for_stream(
        "status names the replica",
        lambda entry: f"wait for replica {WEST_NODE}" in entry["unprotected_reason"],
    )
    lab.start_nodes(WEST_NODE)
    lab.set_on_primary("later", "value")
    assert lab.create_client(lab.get_stream()["primary"]).get("key") == b"value"
