"""A mirror that cannot copy the owner's slots."""

import contextlib
import subprocess
import time
from dataclasses import dataclass

import pytest
import redis
from lab import CONTROLLERS, EAST_NODE, HOME_NODE, STREAM, list_witnesses
from native_protocol import send_request
from postgres_lab import PostgresLab
from standalone_postgres import POSTGRES_DIRECTORY


@dataclass
class BeginResync:
    """The request with which `postgres rejoin` begins a base backup."""

    TYPE, RESPONSE = 17, bytes
    stream: str
    system_id: int
    term: int
    replica: str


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


@pytest.mark.parametrize("removes_mirror", [True, False], ids=["after_removal", "before_removal"])
def test_postgres_waits_without_active_standby_while_witnesses_are_partitioned(
    start_lab, removes_mirror
):
    lab = start_lab("--witnesses=2", "--replicas=1", "--log-hosts=3", lab_type=PostgresLab)
    entry = lab.wait_for_witnesses(2)
    owner, mirror = list_witnesses(entry)
    system_id = lab.query(HOME_NODE, "SELECT system_identifier FROM pg_control_system()")[0]
    if not removes_mirror:
        lab.kill_nodes(*CONTROLLERS)
    lab.run_lab("partition", owner, mirror)
    lab.kill_nodes(EAST_NODE, wipe=True)
    request = BeginResync(STREAM, system_id % 2**64, entry["term"], EAST_NODE)
    send_request(("127.0.0.1", lab.get_port(owner, "peer_address")), request)
    lab.wait_for_replica_state(EAST_NODE, "resyncing")
    if removes_mirror:
        lab.wait_for_stream("the removal", lambda entry: mirror not in list_witnesses(entry))

    command = [POSTGRES_DIRECTORY / "psql", lab.get_conninfo(HOME_NODE), "-c", "CREATE TABLE a ()"]
    with pytest.raises(subprocess.TimeoutExpired):
        subprocess.run(command, timeout=5, check=True)
