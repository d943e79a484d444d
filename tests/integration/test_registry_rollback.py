"""Controllers and commands detect that etcd has lost writes, and only that."""

import json
import shutil

import pytest
import redis
from etcd_backup import restore_snapshot, run_as_operator, save_snapshot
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
    wait_until,
)

ROLLBACK_METRIC = "walwitness_registry_rolled_back"


def read_status(lab):
    return wait_until(lambda: json.loads(lab.run_walwitness("status", "--json")), "etcd answers")


def read_etcd_header(lab):
    arguments = ("get", "/walwitness/leader", "--write-out=json")
    return json.loads(wait_until(lambda: run_as_operator(lab, *arguments), "a read"))["header"]


def restore_with_same_cluster_id(lab):
    cluster_id = read_etcd_header(lab)["cluster_id"]
    restore_snapshot(lab, json.loads((lab.directory / "lab.json").read_text())["identifier"])
    assert read_etcd_header(lab)["cluster_id"] == cluster_id


def copy_etcd_directories(lab):
    """Copies from different moments would let two members commit different entries at one index."""
    lab.run_lab("pause", *ETCD_MEMBERS)
    for name in ETCD_MEMBERS:
        shutil.copytree(lab.get_data_directory(name), lab.directory / "copies" / name)
    lab.run_lab("resume", *ETCD_MEMBERS)


def restore_etcd_directories(lab):
    lab.kill_nodes(*ETCD_MEMBERS)
    for name in ETCD_MEMBERS:
        lab.restore_data_directory(name)
    lab.start_nodes(*ETCD_MEMBERS)


def fail_over_and_stop_servers(lab, workload, running_nodes=()):
    """Commits in a later term, and kills every node that has it. Returns the killed servers."""
    lab.kill_nodes(HOME_NODE)
    lab.wait_for_stream("a failover", lambda entry: entry["primary"] != HOME_NODE)
    workload.wait_for_commits()
    lab.kill_nodes(*set(CONTROLLERS) - set(running_nodes))
    servers = lab.nodes.keys() - {*ETCD_MEMBERS, *running_nodes}
    lab.kill_nodes(*servers - {HOME_NODE, LOG_HOST, *CONTROLLERS})
    lab.kill_nodes(LOG_HOST, wipe=True)
    return servers


def verify_refusal_and_recovery(lab, workload, stopped_nodes):
    """Starts the members of term 1 and the controllers, and the other nodes only afterwards."""
    first_nodes = stopped_nodes & {HOME_NODE, LOG_HOST, SPARE_HOST, *CONTROLLERS}
    lab.start_nodes(*first_nodes)

    def is_decided():
        is_refused = all(lab.read_metrics(name).get(ROLLBACK_METRIC) for name in CONTROLLERS)
        return is_refused or not lab.get_info(HOME_NODE)["loading"]

    wait_until(is_decided, "the controllers refuse the record, or activate it")
    if not lab.get_info(HOME_NODE)["loading"]:
        rows = set(lab.create_client(HOME_NODE).scan_iter("row:*", count=10000))
        lost_row_count = len(workload.acknowledged_rows - rows)
        pytest.fail(f"the old primary serves, with lost_row_count={lost_row_count}")

    def is_promotion_refused():
        with pytest.raises(CommandError) as failure:
            lab.run_walwitness("promote", STREAM, "--to", HOME_NODE, "--allow-data-loss")
        return "etcd has lost writes" in str(failure.value)

    wait_until(is_promotion_refused, "promote names the rollback")
    # A changed cluster ID of etcd can be reported first.
    wait_until(
        lambda: f"has seen {STREAM} with term=" in read_status(lab)["registry_rollback"],
        "a log host reports its mark",
    )
    assert "registry recover" in lab.run_walwitness("status")
    assert all("etcd has lost writes" in lab.read_log(name) for name in CONTROLLERS)

    # Neither an incomplete recovery nor a restart of every process ends the refusal.
    with pytest.raises(CommandError, match="--ignore"):
        lab.run_walwitness("registry", "recover", "--retry-timeout=1ms")
    running_nodes = lab.nodes.keys() - stopped_nodes | first_nodes
    lab.kill_nodes(*running_nodes)
    lab.start_nodes(*lab.nodes)
    assert read_status(lab)["registry_rollback"]
    assert lab.get_stream()["term"] == 1

    lab.retry_walwitness("registry", "recover")
    workload.verify_history()
    assert read_status(lab)["registry_rollback"] is None
    assert [lab.read_metrics(name)[ROLLBACK_METRIC] for name in CONTROLLERS] == [0, 0, 0]


@pytest.mark.parametrize(
    ("flags", "save", "restore"),
    [
        ((), save_snapshot, restore_snapshot),
        (("--tls",), save_snapshot, restore_with_same_cluster_id),
        (("--tls",), copy_etcd_directories, restore_etcd_directories),
    ],
    ids=["new_cluster_id", "same_cluster_id", "files"],
)
def test_restored_snapshot_is_detected_by_new_processes(
    start_lab, start_workload, flags, save, restore
):
    lab = start_lab(*flags)
    workload = start_workload(lab)
    save(lab)
    stopped_nodes = fail_over_and_stop_servers(lab, workload)
    restore(lab)
    verify_refusal_and_recovery(lab, workload, stopped_nodes)


def test_restored_data_directories_are_detected_by_a_running_log_host(start_lab, start_workload):
    lab = start_lab("--tls")
    workload = start_workload(lab)
    copy_etcd_directories(lab)
    stopped_nodes = fail_over_and_stop_servers(lab, workload, [SPARE_HOST])
    restore_etcd_directories(lab)
    wait_until(lambda: "etcd has lost writes" in lab.read_log(SPARE_HOST), "the detection")
    verify_refusal_and_recovery(lab, workload, stopped_nodes)


def test_commands_refuse_a_restored_record_without_a_controller(start_lab, start_workload):
    lab = start_lab()
    copy_etcd_directories(lab)
    fail_over_and_stop_servers(lab, start_workload(lab))
    restore_etcd_directories(lab)

    # No running process has a trace of the later term.
    lab.start_nodes(HOME_NODE, LOG_HOST)
    with pytest.raises(CommandError, match="more than half of the votes do not answer"):
        lab.run_walwitness("promote", STREAM, "--to", HOME_NODE, "--retry-timeout=3s")
    assert lab.get_stream()["term"] == 1

    lab.start_nodes(SPARE_HOST)
    wait_until(lambda: read_status(lab)["registry_rollback"], "the log host reports the rollback")
    for arguments in (("set", STREAM, "--cap=8MiB"), ("delete", STREAM)):
        with pytest.raises(CommandError, match="etcd has lost writes.*registry recover"):
            lab.run_walwitness("stream", *arguments)


def test_process_that_was_paused_during_the_recovery_reports_no_rollback(start_lab):
    lab = start_lab()
    save_snapshot(lab)
    for index in range(50):
        run_as_operator(lab, "put", "/walwitness/unused", index)
    paused_nodes = (CONTROLLERS[0], SPARE_HOST)
    lab.run_lab("pause", *paused_nodes)
    restore_snapshot(lab)
    lab.retry_walwitness("registry", "recover", "--ignore", SPARE_HOST)
    lab.run_lab("resume", *paused_nodes)

    lab.kill_nodes(*CONTROLLERS[1:], HOME_NODE)
    lab.wait_for_stream("a failover", lambda entry: entry["primary"] != HOME_NODE)
    assert read_status(lab)["registry_rollback"] is None


def test_running_processes_replace_tokens_from_before_a_restore(start_lab, start_workload):
    lab = start_lab("--tls")
    workload = start_workload(lab)
    save_snapshot(lab)
    # Restarting etcd forces new logins, at Raft indexes that the restored log will not reach.
    for index in range(100):
        run_as_operator(lab, "put", "/walwitness/unused", index)
    lab.kill_nodes(*ETCD_MEMBERS)
    lab.start_nodes(*ETCD_MEMBERS)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE)
    wait_until(
        lambda: all(f"primary={EAST_NODE}" in lab.read_log(name) for name in CONTROLLERS),
        "every controller has logged in and observed the promotion",
    )
    restore_snapshot(lab)

    # No command runs meanwhile, because its login would advance the Raft index.
    wait_until(
        lambda: all(lab.read_metrics(name).get(ROLLBACK_METRIC) for name in CONTROLLERS),
        "every controller detects the restore",
    )
    lab.retry_walwitness("registry", "recover")
    lab.retry_walwitness("promote", STREAM, "--to", WEST_NODE)
    lab.kill_nodes(WEST_NODE)
    lab.wait_for_stream("a failover", lambda entry: entry["primary"] != WEST_NODE)
    workload.verify_history(offline_nodes=[WEST_NODE])


@pytest.mark.parametrize("flags", [(), ("--tls",)], ids=["plain", "tls"])
@pytest.mark.parametrize("disk", ["old", "empty"])
def test_restarted_replica_takes_no_read_floor_from_a_restored_record(start_lab, flags, disk):
    lab = start_lab(*flags)
    lab.set_on_primary("key", "old")
    lab.wait_for_replicas()
    save_snapshot(lab)
    lab.copy_data_directory(WEST_NODE)
    # The log host of term 1, and the replica that could supply a snapshot, miss the later term.
    lab.kill_nodes(LOG_HOST, EAST_NODE)
    lab.wait_for_stream("a new term", lambda entry: entry["term"] > 1)
    lab.set_on_primary("key", "new")
    wait_until(lambda: lab.create_client(WEST_NODE).get("key") == b"new", "the replica has the key")

    lab.kill_nodes(*CONTROLLERS, HOME_NODE, SPARE_HOST)
    lab.kill_nodes(WEST_NODE, wipe=True)
    if disk == "old":
        lab.restore_data_directory(WEST_NODE)
    restore_snapshot(lab)
    lab.start_nodes(LOG_HOST, EAST_NODE, WEST_NODE)

    def is_decided():
        is_refused = "registry recover" in lab.read_log(WEST_NODE)
        return is_refused or not lab.get_info(WEST_NODE)["loading"]

    wait_until(is_decided, "the replica refuses the record, or serves reads")
    with pytest.raises(redis.BusyLoadingError):
        pytest.fail(f"the replica returns {lab.create_client(WEST_NODE).get('key')} after b'new'")

    lab.start_nodes(HOME_NODE, SPARE_HOST, *CONTROLLERS)
    lab.retry_walwitness("registry", "recover")
    assert wait_until(lambda: lab.create_client(WEST_NODE).get("key"), "a read") == b"new"


def test_restored_shutdown_record_is_not_trusted(start_lab):
    lab = start_lab()
    lab.kill_nodes(*CONTROLLERS)
    lab.stop_nodes(LOG_HOST)
    save_snapshot(lab)
    shutil.copytree(lab.get_data_directory(LOG_HOST), lab.directory / "copies" / LOG_HOST)
    lab.start_nodes(LOG_HOST)
    lab.set_on_primary("key", "value")
    lab.kill_nodes(LOG_HOST, HOME_NODE)
    lab.clear_tmpfs_state(LOG_HOST)
    lab.restore_data_directory(LOG_HOST)
    restore_snapshot(lab)

    lab.start_nodes(LOG_HOST)
    entry = lab.wait_for_stream("the log host reports", lambda entry: entry["is_known"])
    assert entry["state"] == "stale_witness"


@pytest.mark.parametrize("flags", [(), ("--tls",)], ids=["plain", "tls"])
def test_etcd_maintenance_is_no_rollback(start_lab, start_workload, flags):
    lab = start_lab(*flags)
    workload = start_workload(lab)

    def switch_over():
        primary = EAST_NODE if lab.get_stream()["primary"] == WEST_NODE else WEST_NODE
        lab.retry_walwitness("promote", STREAM, "--to", primary)

    for name in ETCD_MEMBERS:
        for fault, repair in (("kill", "start"), ("pause", "resume")):
            lab.run_lab(fault, name)
            switch_over()
            lab.run_lab(repair, name)
        lab.kill_nodes(name, wipe=True)
        lab.start_nodes(name)
        run_as_operator(lab, "put", "/walwitness/unused", name)
        run_as_operator(lab, "compact", "--physical", read_etcd_header(lab)["revision"])
        wait_until(lambda: run_as_operator(lab, "defrag", member=name), "the defragmentation")
    lab.run_lab("partition", ETCD_MEMBERS[0])
    switch_over()
    lab.run_lab("heal")
    lab.kill_nodes(*ETCD_MEMBERS)
    lab.start_nodes(*ETCD_MEMBERS)

    lab.wait_for_replicas()
    primary = lab.get_stream()["primary"]
    lab.kill_nodes(primary)
    workload.verify_history(offline_nodes=[primary])
    assert [name for name in lab.nodes if "etcd has lost writes" in lab.read_log(name)] == []
