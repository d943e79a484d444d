"""A mirror that cannot copy the owner's slots."""

import contextlib
import time

import pytest
import redis
from lab import EAST_NODE, HOME_NODE, STREAM, list_witnesses


@pytest.mark.xfail(reason="the mirror acknowledges on its outdated copy of the slots", strict=False)
def test_commits_wait_without_active_replica_while_witnesses_are_partitioned(start_lab):
    lab = start_lab("--witnesses=2", "--replicas=1", "--log-hosts=3")
    owner, mirror = list_witnesses(lab.wait_for_witnesses(2))
    lab.wait_for_replicas()
    lab.run_lab("partition", owner, mirror)
    # The primary is the only source of a snapshot, so the resync cannot finish.
    lab.run_lab("partition", EAST_NODE, HOME_NODE)
    lab.retry_walwitness("resync", STREAM, EAST_NODE, "--force", "--no-wait")
    lab.wait_for_replica_state(EAST_NODE, "resyncing")
    time.sleep(10)

    is_acknowledged = False
    with contextlib.suppress(redis.RedisError):
        is_acknowledged = lab.create_client(HOME_NODE).set("key", "value")
    entry = lab.get_stream()
    assert [replica["state"] for replica in entry["replicas"]] == ["resyncing"]
    assert not is_acknowledged, entry["throttle_reason"]
