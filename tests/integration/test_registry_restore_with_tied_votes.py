"""etcd is restored while the only log host that knows the lost term is unreachable."""

import contextlib
import json
import time
from pathlib import Path

import pytest
import redis
from etcd_backup import restore_snapshot, run_as_operator, save_snapshot, wait_for_cluster_id
from lab import (
    CONTROLLERS,
    EAST_NODE,
    ETCD_MEMBERS,
    HOME_NODE,
    LOG_HOST,
    STREAM,
    CommandError,
    wait_until,
)

SECOND_HOST, DRAINED_HOST = "host-east-0", "host-west-0"
DRAIN_KEY = f"/walwitness/drain/{SECOND_HOST}"
NODE_KEY = f"/walwitness/nodes/{SECOND_HOST}"
DRAIN_RECORD = json.dumps({"host": SECOND_HOST, "version": 1})


def wait_for_process_ids(lab, min_count=1):
    arguments = ("get", "--print-value-only", "/walwitness/cluster")
    wait_until(
        lambda: len(json.loads(run_as_operator(lab, *arguments) or "{}").get("process_ids", []))
        >= min_count,
        f"{min_count} processes of etcd are listed",
    )


class SecondPrimaryError(AssertionError):
    pass


def read_marks(lab, host):
    paths = sorted(lab.get_data_directory(host).glob("registry-marks-*"))
    return b"".join(path.read_bytes() for path in paths)


def save_snapshot_without_second_host(lab, is_known_to_log_host):
    """Stops LOG_HOST either after or before it has seen SECOND_HOST register."""
    with lab.pause_nodes(*CONTROLLERS):
        lab.kill_nodes(SECOND_HOST)
        if is_known_to_log_host:
            lab.kill_nodes(LOG_HOST)
        marks = read_marks(lab, LOG_HOST)
        wait_until(lambda: run_as_operator(lab, "del", NODE_KEY), "the node record is deleted")
        if not is_known_to_log_host:
            wait_until(lambda: read_marks(lab, LOG_HOST) != marks, "the log host has stored that")
        save_snapshot(lab)
        lab.kill_nodes(LOG_HOST, EAST_NODE, DRAINED_HOST)
        lab.start_nodes(SECOND_HOST)


def restore_with_tied_votes(start_lab, changes_token, host_state="listed"):
    """Returns a lab in which only the members of term 1 run. They lack the key "lost"."""
    lab = start_lab("--log-hosts=1", "--replicas=1")
    wait_for_cluster_id(lab)
    lab.retry_walwitness("drain", DRAINED_HOST)
    lab.set_on_primary("first", "value")
    lab.wait_for_replicas()
    wait_for_process_ids(lab)
    vote = f"voter/{SECOND_HOST}".encode()
    wait_until(lambda: vote in read_marks(lab, LOG_HOST), "the log host has stored the voters")
    if host_state in ("unlisted", "unknown"):
        save_snapshot_without_second_host(lab, is_known_to_log_host=host_state == "unlisted")
    else:
        save_snapshot(lab)
        lab.kill_nodes(LOG_HOST, EAST_NODE, DRAINED_HOST)
    lab.set_on_primary("lost", "value")

    lab.kill_nodes(*CONTROLLERS)
    for name in (HOME_NODE, SECOND_HOST):
        for peer in (*ETCD_MEMBERS, *CONTROLLERS, LOG_HOST, EAST_NODE):
            lab.run_lab("partition", name, peer)
    token = json.loads((lab.directory / "lab.json").read_text())["identifier"]
    restore_snapshot(lab, "new-token" if changes_token else token)
    lab.start_nodes(LOG_HOST, EAST_NODE, *CONTROLLERS)
    return lab


def assert_no_second_primary(lab):
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        with contextlib.suppress(redis.RedisError):
            if lab.create_client(EAST_NODE, timeout_seconds=1).set("second", "value"):
                raise SecondPrimaryError(EAST_NODE)
        time.sleep(0.2)


@pytest.mark.parametrize("changes_token", [True, False], ids=["new_cluster_id", "same_cluster_id"])
def test_restore_yields_no_second_primary(start_lab, changes_token):
    lab = restore_with_tied_votes(start_lab, changes_token)

    assert_no_second_primary(lab)
    assert lab.create_client(HOME_NODE).set("later", "value")
    report = "etcd has lost writes" if changes_token else "every member of etcd has restarted"
    wait_until(lambda: report in lab.run_walwitness("status"), "the report")

    lab.run_lab("heal")
    wait_until(lambda: "etcd has lost writes" in lab.run_walwitness("status"), "the rollback")
    lab.retry_walwitness("registry", "recover", f"--ignore={DRAINED_HOST}")
    lab.wait_for_replicas()
    lab.kill_nodes(HOME_NODE)
    client = lab.create_client(EAST_NODE)
    wait_until(lambda: client.set("second", "value"), "the replica is promoted")
    assert client.mget("lost", "later") == [b"value", b"value"]


UNKNOWN_HOST_MARK = pytest.mark.xfail(
    reason="no answering node has seen the host that stored the lost term",
    raises=SecondPrimaryError,
    strict=False,
)


@pytest.mark.parametrize(
    "host_state", ["drained", "wiped", "unlisted", pytest.param("unknown", marks=UNKNOWN_HOST_MARK)]
)
def test_restore_is_noticed_without_the_host_of_the_lost_term(start_lab, host_state):
    lab = restore_with_tied_votes(start_lab, changes_token=False, host_state=host_state)
    if host_state == "drained":
        wait_until(lambda: run_as_operator(lab, "put", DRAIN_KEY, DRAIN_RECORD), "the drain")
    elif host_state == "wiped":
        lab.kill_nodes(HOME_NODE)
        lab.kill_nodes(SECOND_HOST, wipe=True)
        lab.run_lab("heal")
        lab.start_nodes(SECOND_HOST)

    assert_no_second_primary(lab)
    wait_until(lambda: "may have been restored" in lab.run_walwitness("status"), "the report")


def test_recovery_discards_no_commits_of_two_primaries(start_lab):
    lab = restore_with_tied_votes(start_lab, changes_token=False)
    # Declares the host lost, which takes its vote away.
    wait_until(lambda: run_as_operator(lab, "put", DRAIN_KEY, DRAIN_RECORD), "the host is drained")
    # No partition of the lab applies to a command.
    with lab.pause_nodes(HOME_NODE, SECOND_HOST):
        lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE, "--trust-disk")
    client = lab.create_client(EAST_NODE)
    wait_until(lambda: client.set("second", "value"), "the replica is promoted")

    with pytest.raises(CommandError, match="to discard the commits"):
        lab.run_walwitness("registry", "recover", f"--ignore={DRAINED_HOST}")
    assert lab.create_client(HOME_NODE).get("lost") == b"value"
    assert client.get("second") == b"value"


def count_start_times(lab):
    """Members that start in the same clock tick have one process ID."""
    nodes = lab.refresh_nodes()
    statuses = [Path(f"/proc/{nodes[name]['pid']}/stat").read_text() for name in ETCD_MEMBERS]
    return len({status.split()[21] for status in statuses})


def test_half_of_the_votes_fail_over_after_a_confirmed_restart_of_etcd(start_lab):
    lab = start_lab("--log-hosts=1", "--replicas=1", "--tls")
    lab.retry_walwitness("drain", DRAINED_HOST)
    old_count = count_start_times(lab)
    wait_for_process_ids(lab, old_count)
    lab.kill_nodes(*ETCD_MEMBERS)
    lab.start_nodes(*ETCD_MEMBERS)
    wait_for_process_ids(lab, old_count + count_start_times(lab))

    lab.kill_nodes(LOG_HOST, ETCD_MEMBERS[0])

    lab.set_on_primary("key", "value")
    assert lab.get_stream()["log_host"] == SECOND_HOST
