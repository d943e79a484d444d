"""etcd is restored from an older snapshot, or loses all of its data."""

import pytest
import redis
from etcd_backup import restore_snapshot, run_etcdctl, save_snapshot
from lab import (
    CONTROLLERS,
    EAST_NODE,
    ETCD_MEMBERS,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    WEST_NODE,
    CommandError,
    get_replica_states,
    wait_until,
)


def recover_registry(lab, *flags):
    lab.retry_walwitness("registry", "recover", *flags)


def verify_automatic_failover(lab, workload):
    lab.wait_for_replicas(workload.stream)
    primary = lab.get_stream(workload.stream)["primary"]
    lab.kill_nodes(primary, wipe=True)
    workload.verify_history(offline_nodes=[primary])


@pytest.mark.parametrize("is_old_host_wiped", [False, True])
def test_restored_record_does_not_revive_the_old_primary(
    start_lab, start_workload, is_old_host_wiped
):
    lab = start_lab()
    workload = start_workload(lab)
    save_snapshot(lab)
    lab.kill_nodes(HOME_NODE)
    current = lab.wait_for_stream("a failover", lambda entry: entry["primary"] != HOME_NODE)
    workload.wait_for_commits()
    lab.kill_nodes(*CONTROLLERS)
    restore_snapshot(lab)
    if is_old_host_wiped:
        lab.kill_nodes(LOG_HOST, wipe=True)
        lab.start_nodes(LOG_HOST)

    # The controllers start before the recovery.
    lab.start_nodes(HOME_NODE, *CONTROLLERS)
    wait_until(
        lambda: any("registry recover" in lab.read_log(name) for name in CONTROLLERS),
        "a controller refuses the record",
    )
    with pytest.raises(CommandError, match="registry recover"):
        lab.run_walwitness("promote", STREAM, "--to", HOME_NODE, "--allow-data-loss")
    assert lab.get_stream()["term"] < current["term"]
    workload.wait_for_commits()

    recover_registry(lab)
    assert lab.get_stream()["term"] >= current["term"]
    verify_automatic_failover(lab, workload)


def test_recovery_keeps_every_later_change(start_lab, start_workload):
    lab = start_lab("--streams=2")
    workload = start_workload(lab)
    lab.stop_nodes("host-west-1")
    save_snapshot(lab)
    lab.start_nodes("host-west-1")
    added_node = lab.run_lab("add-replica", STREAM).strip()
    lab.refresh_nodes()
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.run_walwitness("replica", "remove", STREAM, WEST_NODE)
    lab.run_walwitness("stream", "delete", "stream-1")
    wait_until(lambda: lab.get_info("stream-1-home")["loading"], "the deletion has arrived")
    expected = lab.get_stream()
    # The controllers keep running, with records whose revisions etcd has not reached again.
    restore_snapshot(lab)

    # The recovery is complete only once added_node has registered again.
    recover_registry(lab)

    entry = lab.get_stream()
    assert entry["primary"] == expected["primary"]
    assert get_replica_states(entry).keys() == {HOME_NODE, added_node}
    assert "stream-1" not in lab.run_walwitness("status")
    assert not run_etcdctl(f"--endpoints={lab.etcd_url}", "get", "--prefix", "/walwitness/shutdown")
    verify_automatic_failover(lab, workload)


@pytest.mark.parametrize("silent_node", [SPARE_HOST, HOME_NODE])
def test_recovery_needs_every_node_that_is_not_ignored(start_lab, start_workload, silent_node):
    lab = start_lab()
    workload = start_workload(lab)
    save_snapshot(lab)
    lab.run_walwitness("move", STREAM, "--to", SPARE_HOST)
    lab.kill_nodes(*CONTROLLERS)
    lab.kill_nodes(silent_node, wipe=True)
    restore_snapshot(lab)
    stale_term = lab.get_stream()["term"]

    with pytest.raises(CommandError, match=f"--ignore {silent_node}"):
        lab.run_walwitness("registry", "recover")
    assert lab.get_stream()["term"] == stale_term

    recover_registry(lab, "--ignore", silent_node)
    assert lab.get_stream()["log_host"] == SPARE_HOST
    lab.start_nodes(*CONTROLLERS)
    workload.verify_history(offline_nodes=[silent_node])


def test_log_host_that_was_down_during_the_recovery_returns(start_lab, start_workload):
    lab = start_lab()
    workload = start_workload(lab)
    id_path = lab.get_data_directory(SPARE_HOST) / "cluster-id"
    wait_until(id_path.exists, f"{SPARE_HOST} has the cluster_id")
    lab.kill_nodes(SPARE_HOST, *CONTROLLERS)
    lab.kill_nodes(*ETCD_MEMBERS, wipe=True)
    lab.start_nodes(*ETCD_MEMBERS, *CONTROLLERS)
    wait_until(lambda: LOG_HOST in lab.run_walwitness("status"), f"{LOG_HOST} has registered")
    recover_registry(lab, "--ignore", SPARE_HOST)

    lab.start_nodes(SPARE_HOST)
    lab.retry_walwitness("move", STREAM, "--to", SPARE_HOST)

    assert lab.get_stream()["log_host"] == SPARE_HOST
    workload.verify_history()


def test_empty_registry_is_rebuilt_without_a_snapshot(start_lab, start_workload):
    lab = start_lab("--log-hosts=1")
    workload = start_workload(lab)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.kill_nodes(*CONTROLLERS)
    lab.kill_nodes(*ETCD_MEMBERS, wipe=True)
    lab.start_nodes(*ETCD_MEMBERS)
    workload.wait_for_commits()

    hosts = [name for name, node in lab.nodes.items() if node["kind"] == "witness"]
    for name in [*hosts, HOME_NODE, WEST_NODE]:
        lab.kill_nodes(name)
        lab.start_nodes(name)
    with pytest.raises(redis.BusyLoadingError):
        lab.create_client(WEST_NODE, readonly=True).dbsize()
    recover_registry(lab, "--ignore", EAST_NODE)
    lab.start_nodes(*CONTROLLERS)

    verify_automatic_failover(lab, workload)


def test_postgres_stream_is_recovered(start_postgres):
    lab, workload = start_postgres()
    save_snapshot(lab)
    lab.kill_nodes(HOME_NODE)
    primary = lab.wait_for_new_primary(HOME_NODE)
    lab.start_nodes(HOME_NODE)
    workload.wait_for_commits()
    lab.kill_nodes(*CONTROLLERS)
    restore_snapshot(lab)

    recover_registry(lab)
    lab.start_nodes(*CONTROLLERS)

    assert lab.get_stream()["primary"] == primary
    lab.kill_nodes(primary)
    lab.wait_for_new_primary(primary)
    workload.verify_nodes(absent_nodes=[primary])
