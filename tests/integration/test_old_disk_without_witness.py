"""A primary that returns on an old disk, while its log host has lost the log."""

import contextlib
import time

import redis
from lab import EAST_NODE, HOME_NODE, LOG_HOST, WEST_NODE


def test_replicas_keep_commits_that_both_members_have_lost(start_lab):
    lab = start_lab()
    assert lab.create_client(HOME_NODE).set("key", "old")
    lab.copy_data_directory(HOME_NODE)
    lab.set_on_primary("key", "new")
    lab.wait_for_replicas()
    replica_client = lab.create_client(EAST_NODE, readonly=True, timeout_seconds=3)
    assert replica_client.get("key") == b"new"

    lab.kill_nodes(HOME_NODE, LOG_HOST, wipe=True)
    lab.restore_data_directory(HOME_NODE)
    with lab.pause_nodes(EAST_NODE, WEST_NODE):
        lab.start_nodes(HOME_NODE, LOG_HOST)
        time.sleep(8)

    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        with contextlib.suppress(redis.RedisError):
            assert replica_client.get("key") == b"new"
        time.sleep(0.1)
