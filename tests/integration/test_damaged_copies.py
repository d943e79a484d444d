"""Commits that are intact on a disk whose other bytes are damaged, or whose start was refused."""

import pytest
from lab import EAST_NODE, HOME_NODE, LOG_HOST, STREAM, CommandError, run_program, wait_until
from test_disks import flip_bit

VALUES = {f"key-{index}": b"<value %04d>" % index * 100 for index in range(200)}
LAB_FLAGS = ("--replicas=1", "--no-auto-failover", "--database-flags=--compression=none")


def test_allow_data_loss_keeps_pipelined_commits_before_the_damage(start_lab):
    lab = start_lab(*LAB_FLAGS)
    lab.kill_nodes(EAST_NODE)
    pipeline = lab.create_client(HOME_NODE).pipeline(transaction=False)
    for key, value in VALUES.items():
        pipeline.set(key, value)
    assert all(pipeline.execute())
    lab.kill_nodes(LOG_HOST, HOME_NODE)
    flip_bit(lab, LOG_HOST, VALUES["key-199"][:24])
    lab.recover_nodes(LOG_HOST, EAST_NODE)

    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    values = lab.create_client(EAST_NODE).mget(list(VALUES))
    # One checksum covers up to 64 KiB, which holds fewer than 60 of these commits.
    assert values.index(None) >= 140


def start_damaged_only_copy(start_lab, damaged_key="key-10"):
    lab = start_lab(*LAB_FLAGS)
    primary = lab.create_client(HOME_NODE)
    for key, value in VALUES.items():
        assert primary.set(key, value)
    commit_lsn = lab.get_info(HOME_NODE)["applied_lsn"]
    lab.wait_for_replicas()
    lab.wait_for_stream("the log is released", lambda entry: entry["start_lsn"] > commit_lsn // 2)
    lab.stop_nodes(EAST_NODE)
    lab.kill_nodes(HOME_NODE)
    flip_bit(lab, EAST_NODE, VALUES[damaged_key][:24])
    lab.start_nodes(EAST_NODE)

    def has_reacted():
        log = lab.read_log(EAST_NODE)
        return "keeping the unreadable data" in log or "retrying the resync" in log

    wait_until(has_reacted, "the replica has noticed the damage")
    return lab, commit_lsn


def test_replica_keeps_the_only_copy_of_the_log_behind_damage(start_lab):
    lab, commit_lsn = start_damaged_only_copy(start_lab)
    with pytest.raises(CommandError):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.stop_nodes(EAST_NODE)
    log_directory = lab.get_data_directory(EAST_NODE) / "log"
    assert str(commit_lsn) in run_program("walwitness", "journal", "list", log_directory).split()


def test_allow_data_loss_promotes_a_replica_that_keeps_damaged_log(start_lab):
    lab, _ = start_damaged_only_copy(start_lab, "key-80")
    lab.retry_walwitness("promote", STREAM, "--allow-data-loss")
    client = lab.create_client(EAST_NODE)
    # One checksum covers fewer than 60 of these commits.
    assert client.mget(list(VALUES)[:20]) == list(VALUES.values())[:20]
    assert client.set("key", "value")


def test_replica_replaces_damaged_log_once_the_primary_returns(start_lab):
    lab, _ = start_damaged_only_copy(start_lab)
    lab.start_nodes(HOME_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", HOME_NODE)
    lab.wait_for_replicas()
    assert lab.create_client(EAST_NODE).mget(list(VALUES)) == list(VALUES.values())


def restart_with_damaged_last_commit(start_lab, *names):
    lab = start_lab(*LAB_FLAGS)
    lab.kill_nodes(EAST_NODE)
    primary = lab.create_client(HOME_NODE)
    for key, value in VALUES.items():
        assert primary.set(key, value)
    manifest_path = lab.get_data_directory(HOME_NODE) / "log/manifest-0"
    # The manifest then covers the last write, so that it does not pass for a torn one.
    flush_lsn = lab.get_info(HOME_NODE)["flush_lsn"].to_bytes(8, "little")
    wait_until(lambda: flush_lsn in manifest_path.read_bytes(), "the journal has a checkpoint")
    lab.kill_nodes(*names)
    flip_bit(lab, HOME_NODE, VALUES["key-199"][:24])
    lab.start_nodes(*names)
    return lab


def test_restarted_primary_repairs_its_last_commit(start_lab):
    lab = restart_with_damaged_last_commit(start_lab, HOME_NODE)
    client = lab.create_client(HOME_NODE)
    assert wait_until(lambda: client.mget(list(VALUES)), "it serves") == list(VALUES.values())
    wait_until(lambda: "the replay continues" in lab.read_log(HOME_NODE), "the repair is logged")


def test_primary_that_restarts_with_its_witness_serves_after_its_repair(start_lab):
    lab = restart_with_damaged_last_commit(start_lab, HOME_NODE, LOG_HOST)
    wait_until(lambda: "the replay continues" in lab.read_log(HOME_NODE), "it is repaired")
    client = lab.create_client(HOME_NODE)
    assert wait_until(lambda: client.mget(list(VALUES)), "it serves") == list(VALUES.values())


def test_refused_name_keeps_the_incarnation_of_a_clean_shutdown(start_lab):
    lab = start_lab(*LAB_FLAGS)
    lab.set_on_primary("key", "value")
    lab.stop_nodes(LOG_HOST)
    lab.kill_nodes(HOME_NODE)
    lab.clear_tmpfs_state(LOG_HOST)
    flags = [f"--data-directory={lab.get_data_directory(LOG_HOST)}", f"--etcd={lab.etcd_url}"]
    flags += [f"--runtime-directory={lab.nodes[LOG_HOST]['runtime_directory']}"]
    flags += ["--listen=127.0.0.1:0", "--metrics-listen=127.0.0.1:0"]
    with pytest.raises(CommandError, match=f"belongs to log host {LOG_HOST}"):
        run_program("walwitness", "serve", "--name=other", *flags, timeout=60)
    lab.start_nodes(LOG_HOST)
    wait_until(lambda: lab.read_log(LOG_HOST).count("is listening") == 2, "the host has started")

    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert lab.create_client(EAST_NODE).get("key") == b"value"
