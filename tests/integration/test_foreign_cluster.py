"""A log host whose data directory belongs to another cluster than its etcd."""

import contextlib
import subprocess
import time

from lab import EAST_NODE, HOME_NODE, PROGRAM_DIRECTORY, STREAM, WEST_NODE

# A lab has this host only with --log-hosts=3, so its name is free in the other lab.
THIRD_HOST = "host-home-2"


@contextlib.contextmanager
def run_third_host(lab, etcd_url):
    """Runs the stopped THIRD_HOST of `lab` with `etcd_url`, which it may refuse."""
    node = lab.nodes[THIRD_HOST]
    arguments = [
        PROGRAM_DIRECTORY / "walwitness",
        "serve",
        f"--name={THIRD_HOST}",
        "--zone=home",
        f"--etcd={etcd_url}",
        f"--listen={node['peer_address']}",
        f"--data-directory={node['data_directory']}",
        f"--runtime-directory={node['runtime_directory']}",
        "--spare-size=32MiB",
    ]
    with subprocess.Popen(arguments) as process:
        try:
            time.sleep(3)
            yield
        finally:
            process.kill()


def start_lab_with_third_host(start_lab, *flags):
    """Returns a lab whose stream is in term 2 or later, with THIRD_HOST as its witness."""
    lab = start_lab("--log-hosts=3", *flags)
    lab.retry_walwitness("move", STREAM, f"--to={THIRD_HOST}", "--new-term")
    lab.wait_for_replicas()
    return lab


def test_start_with_etcd_of_another_cluster_keeps_the_log(start_lab):
    lab = start_lab_with_third_host(start_lab, "--no-auto-failover")
    other_lab = start_lab()
    while other_lab.get_stream()["term"] <= lab.get_stream()["term"]:
        other_lab.retry_walwitness("promote", STREAM)
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    assert lab.create_client(HOME_NODE).set("key", "acknowledged")
    lab.kill_nodes(THIRD_HOST)

    with run_third_host(lab, other_lab.etcd_url):
        lab.kill_nodes(HOME_NODE, wipe=True)
    lab.start_nodes(THIRD_HOST, EAST_NODE, WEST_NODE)

    lab.run_walwitness("promote", STREAM, f"--to={EAST_NODE}", "--retry-timeout=15s")
    assert lab.create_client(EAST_NODE).get("key") == b"acknowledged"


def test_drained_host_of_another_cluster_replaces_no_stream(start_lab):
    lab, other_lab = start_lab(), start_lab_with_third_host(start_lab)
    other_lab.retry_walwitness("drain", THIRD_HOST)
    other_lab.stop_nodes(THIRD_HOST)
    assert lab.create_client(HOME_NODE).set("key", "acknowledged")

    with run_third_host(other_lab, lab.etcd_url):
        if "registry recover" in lab.run_walwitness("status"):
            lab.race_walwitness("registry", "recover")
            time.sleep(3)
        nodes = lab.refresh_nodes()
        dead_nodes = {name for name, node in nodes.items() if node["state"] == "dead"}
        lab.expected_dead_nodes |= dead_nodes
        assert not dead_nodes, lab.read_log(HOME_NODE)[-500:]
        assert lab.create_client(HOME_NODE).get("key") == b"acknowledged"
