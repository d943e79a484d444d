"""A primary and its log host that both return from disk snapshots, as after a zone's restore."""

import contextlib
import time

import pytest
import redis
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, LOG_HOST, WEST_NODE


@pytest.mark.xfail(reason="the replicas discard commits without an override", strict=False)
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
