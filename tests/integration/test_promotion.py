"""Promotion by an operator: nothing acknowledged is lost, and older terms are fenced."""

import socket
import threading

import pytest
import redis
from lab import (
    EAST_NODE,
    HOME_NODE,
    LOG_HOST,
    SPARE_HOST,
    STREAM,
    TIMEOUT_SECONDS,
    WEST_NODE,
    CommandError,
    wait_until,
)
from workload import read_contents


@pytest.fixture
def lab(start_lab):
    return start_lab("--no-auto-failover")


def test_commits_that_only_the_witness_holds_survive_promotion(lab):
    for replica in (EAST_NODE, WEST_NODE):
        lab.run_lab("partition", replica)
    expected_contents = {b"key:%d" % index: b"%d" % index * 300 for index in range(500)}
    primary = lab.create_client(HOME_NODE)
    for key, value in expected_contents.items():
        assert primary.set(key, value)
    for replica in (EAST_NODE, WEST_NODE):
        assert lab.create_client(replica, readonly=True).dbsize() == 0
    old_term = lab.get_stream()["term"]

    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.run_lab("heal")
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)

    entry = lab.get_stream()
    assert entry["term"] > old_term
    assert entry["primary"] == EAST_NODE
    assert lab.nodes[entry["log_host"]]["region"] == "east"
    assert lab.get_info(EAST_NODE)["role"] == "primary"
    assert read_contents(lab.create_client(EAST_NODE)) == expected_contents
    replica = lab.create_client(WEST_NODE, readonly=True)
    wait_until(lambda: read_contents(replica) == expected_contents, "the replica has every key")
    assert lab.create_client(EAST_NODE).set("after", 1)


@pytest.mark.parametrize(
    "fault, repair",
    [(("pause", LOG_HOST), ("resume", LOG_HOST)), (("partition", LOG_HOST), ("heal",))],
    ids=["paused", "partitioned"],
)
def test_nothing_is_acknowledged_or_visible_without_the_witness(lab, fault, repair):
    lab.set_on_primary("key", "old")
    lab.wait_for_replicas()

    lab.run_lab(*fault)
    with pytest.raises(redis.ResponseError, match="^TIMEOUT"):
        lab.create_client(HOME_NODE).set("key", "new")
    with pytest.raises(redis.ResponseError, match="^TIMEOUT"):
        lab.create_client(HOME_NODE).get("key")
    for name in (HOME_NODE, EAST_NODE, WEST_NODE):
        assert lab.create_client(name, readonly=True).get("key") == b"old"

    lab.run_lab(*repair)
    lab.set_on_primary("after", 1)
    assert lab.get_stream()["log_host"] == LOG_HOST


def open_connection(lab, name):
    connection = socket.create_connection(("127.0.0.1", lab.get_port(name)), TIMEOUT_SECONDS)
    stream = connection.makefile("rwb", buffering=0)
    stream.write(b"PING\r\n")
    assert stream.readline() == b"+PONG\r\n"
    return stream


@pytest.mark.parametrize("restarts_witness", [False, True])
@pytest.mark.parametrize("is_isolated", [False, True])
def test_frozen_primary_gets_nothing_acknowledged(lab, restarts_witness, is_isolated):
    lab.set_on_primary("key", "old")
    writer, reader = open_connection(lab, HOME_NODE), open_connection(lab, HOME_NODE)
    if is_isolated:
        # Only the old witness can then tell the old primary that it is deposed.
        for peer in ("east", "west", "etcd-home", "controller-home"):
            lab.run_lab("partition", HOME_NODE, peer)
    lab.run_lab("pause", HOME_NODE)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.set_on_primary("key", "new")
    if restarts_witness:
        lab.kill_nodes(LOG_HOST)
        lab.start_nodes(LOG_HOST)

    writer.write(b"".join(b"SET stale:%d 1\r\n" % index for index in range(20)))
    reader.write(b"GET key\r\n")
    lab.run_lab("resume", HOME_NODE)

    for reply in [reader.readline(), *(writer.readline() for _ in range(20))]:
        assert reply.startswith((b"-READONLY", b"-TIMEOUT", b"-LOADING"))
    lab.run_lab("heal")
    lab.wait_for_replicas()
    assert lab.get_info(HOME_NODE)["role"] == "replica"
    for name in (HOME_NODE, EAST_NODE, WEST_NODE):
        assert read_contents(lab.create_client(name, readonly=True)) == {b"key": b"new"}


@pytest.mark.parametrize("freeze_seconds", [0.05, 0.2, 0.5])
def test_primary_that_wakes_during_a_promotion_loses_no_commit(lab, start_workload, freeze_seconds):
    workload = start_workload(lab, interval_seconds=0, writer_count=4)
    lab.run_lab("pause", HOME_NODE)
    timer = threading.Timer(freeze_seconds, lab.run_lab, ("resume", HOME_NODE))
    timer.start()
    lab.run_walwitness("promote", STREAM, "--to", WEST_NODE)
    timer.join()

    workload.verify_history()
    assert lab.get_stream()["primary"] == WEST_NODE


def test_restarted_old_primary_drops_its_branch(lab):
    lab.set_on_primary("key", "committed")
    flush_lsn = lab.get_info(HOME_NODE)["flush_lsn"]
    lab.run_lab("partition", HOME_NODE)
    with pytest.raises(redis.ResponseError, match="^TIMEOUT"):
        lab.create_client(HOME_NODE).set("branch", "x" * 100_000)
    wait_until(lambda: lab.get_info(HOME_NODE)["flush_lsn"] > flush_lsn, "the branch is durable")
    lab.kill_nodes(HOME_NODE)
    lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.set_on_primary("key", "surviving")

    lab.run_lab("heal")
    lab.start_nodes(HOME_NODE)
    lab.wait_for_replicas()
    lab.run_walwitness("promote", STREAM, "--to", HOME_NODE)

    assert read_contents(lab.create_client(HOME_NODE)) == {b"key": b"surviving"}


def test_offline_replica_follows_twenty_promotions(lab):
    lab.set_on_primary("initial", 1)
    lab.wait_for_replicas()
    lab.kill_nodes(WEST_NODE)
    old_term = lab.get_stream()["term"]
    expected_contents = {b"initial": b"1"}
    for index in range(20):
        primary = (EAST_NODE, HOME_NODE)[index % 2]
        lab.run_walwitness("promote", STREAM, "--to", primary)
        if index % 5 < 2:
            expected_contents[b"key:%d" % index] = b"1"
            assert lab.create_client(primary).set(b"key:%d" % index, 1)
    assert lab.get_stream()["term"] >= old_term + 20
    resync_count = lab.count_resyncs(WEST_NODE)

    lab.start_nodes(WEST_NODE)
    lab.wait_for_replicas()

    assert read_contents(lab.create_client(WEST_NODE, readonly=True)) == expected_contents
    assert lab.count_resyncs(WEST_NODE) == resync_count
    lab.run_walwitness("promote", STREAM, "--to", WEST_NODE)
    assert read_contents(lab.create_client(WEST_NODE)) == expected_contents


def test_replica_reads_never_go_backward_across_restarts(lab, start_workload):
    workload = start_workload(lab, interval_seconds=0)
    sequences = workload.read_sequences
    for primary in (EAST_NODE, HOME_NODE, EAST_NODE, HOME_NODE):
        lab.kill_nodes(WEST_NODE)
        commit_count = workload.get_commit_count()
        lab.start_nodes(WEST_NODE)
        lab.run_walwitness("promote", STREAM, "--to", primary)
        wait_until(lambda: sequences[WEST_NODE] > commit_count, "the replica shows new commits")
    workload.verify_history()


def test_concurrent_promotions_leave_one_primary(lab, start_workload):
    workload = start_workload(lab)
    errors = []

    def promote(name):
        try:
            lab.run_walwitness("promote", STREAM, "--to", name)
        except CommandError as error:
            errors.append(error)

    threads = [threading.Thread(target=promote, args=(name,)) for name in (EAST_NODE, WEST_NODE)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()

    assert len(errors) < 2
    workload.verify_history()
    roles = [lab.get_info(name)["role"] for name in (HOME_NODE, EAST_NODE, WEST_NODE)]
    assert roles.count("primary") == 1


def test_promotion_needs_consent_once_both_copies_are_lost(lab):
    lab.set_on_primary("replicated", 1)
    lab.wait_for_replicas()
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    lab.set_on_primary("unreplicated", 1)
    lab.kill_nodes(HOME_NODE, LOG_HOST, wipe=True)
    lab.start_nodes(EAST_NODE, WEST_NODE)

    with pytest.raises(CommandError, match="--allow-data-loss"):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    assert lab.get_info(EAST_NODE)["role"] == "replica"

    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE, "--allow-data-loss")
    lab.set_on_primary("after", 1)
    assert read_contents(lab.create_client(EAST_NODE)) == {b"replicated": b"1", b"after": b"1"}


def test_promotion_from_a_rebooted_witness_needs_trust_disk(lab, start_workload):
    workload = start_workload(lab)
    lab.kill_nodes(HOME_NODE, wipe=True)
    lab.copy_data_directory(LOG_HOST)
    lab.kill_nodes(LOG_HOST, wipe=True)
    lab.restore_data_directory(LOG_HOST)
    lab.start_nodes(LOG_HOST)

    with pytest.raises(CommandError, match="--trust-disk"):
        lab.run_walwitness("promote", STREAM, "--to", EAST_NODE)
    lab.retry_walwitness("promote", STREAM, "--to", EAST_NODE, "--trust-disk")

    workload.verify_history(offline_nodes=[HOME_NODE])


def test_no_auto_failover_leaves_a_dead_witness_to_the_operator(lab, start_workload):
    workload = start_workload(lab)
    lab.kill_nodes(LOG_HOST, wipe=True)
    workload.wait_for_stall()
    assert lab.get_stream()["log_host"] == LOG_HOST

    lab.run_walwitness("move", STREAM, "--to", SPARE_HOST)
    workload.verify_history()
