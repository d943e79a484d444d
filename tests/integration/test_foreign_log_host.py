"""A log host's disk meets the etcd of another cluster, which has a stream of the same name."""

import contextlib
import shutil
import signal
import time

import pytest
from lab import EAST_NODE, HOME_NODE, STREAM, CommandError, run_program, wait_until
from postgres_stream import Witness, choose_host

LAB_FLAGS = ("--log-hosts=1", "--replicas=1")
SETTLE_SECONDS = 3


@pytest.fixture
def host(tmp_path):
    host = Witness(tmp_path, "host-spare", (choose_host(), choose_host()), ())
    yield host
    if host.process:
        host.stop_process()
    shutil.rmtree(host.runtime_directory)
    shutil.rmtree(host.data_directory, ignore_errors=True)


def start_host(host, lab):
    """The host may refuse the cluster, so this does not wait for its registration."""
    host.flags = (f"--etcd={lab.etcd_url}", "--zone=home")
    host.start_process()
    time.sleep(SETTLE_SECONDS)


def move_stream(lab, host):
    start_host(host, lab)
    lab.retry_walwitness("move", STREAM, "--to", host.name, "--new-term")


def test_recovery_adopts_no_stream_of_another_cluster(start_lab, host):
    former_lab, lab = start_lab(*LAB_FLAGS), start_lab(*LAB_FLAGS)
    move_stream(former_lab, host)
    former_lab.run_walwitness("drain", host.name)
    host.stop_process(signal.SIGTERM)
    lab.set_on_primary("key", "value")

    start_host(host, lab)
    # With this host, `status` reports lost writes of etcd, and asks for this command.
    with contextlib.suppress(CommandError):
        lab.run_walwitness("registry", "recover")
    time.sleep(SETTLE_SECONDS)

    lab.expected_dead_nodes.update((HOME_NODE, EAST_NODE))
    assert lab.refresh_nodes()[HOME_NODE]["state"] == "running", lab.read_log(HOME_NODE)[-400:]
    assert lab.create_client(HOME_NODE).get("key") == b"value"


def test_start_with_the_wrong_etcd_keeps_the_log(start_lab, host):
    lab, other_lab = start_lab(*LAB_FLAGS), start_lab(*LAB_FLAGS)
    move_stream(lab, host)
    while other_lab.get_stream()["term"] <= lab.get_stream()["term"]:
        other_lab.retry_walwitness("promote", STREAM)
    lab.kill_nodes(EAST_NODE)
    lab.set_on_primary("key", "acknowledged-value")
    host.stop_process()
    lab.kill_nodes(HOME_NODE, wipe=True)

    start_host(host, other_lab)
    host.stop_process()

    assert STREAM in run_program("walwitness", "journal", "list", host.data_directory)
    start_host(host, lab)
    lab.start_nodes(EAST_NODE)
    client = lab.create_client(EAST_NODE)
    assert wait_until(lambda: client.get("key"), "the replica is promoted") == b"acknowledged-value"
