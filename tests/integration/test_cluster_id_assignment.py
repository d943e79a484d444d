"""etcd loses its data while the only log host that can store a cluster_id is down."""

import contextlib
import time

import pytest
from lab import CONTROLLERS, ETCD_MEMBERS, LOG_HOST, SPARE_HOST, CommandError, Lab, wait_until
from test_upgrade import KvUpgrade, prefix, start_previous_lab  # noqa: F401

# Long enough for a leader election and a poll of the log hosts, or for a host to read etcd.
SETTLE_SECONDS = 4


@pytest.mark.parametrize("release", ["0.2.0"])
def test_first_upgraded_log_host_returns_after_a_recovery(start_previous_lab):  # noqa: F811
    lab = start_previous_lab(Lab)
    KvUpgrade(lab, workload=None).install_package()
    lab.stop_nodes(*CONTROLLERS, SPARE_HOST)
    lab.start_nodes(SPARE_HOST, *CONTROLLERS)
    path = lab.get_data_directory(SPARE_HOST) / "cluster-id"
    time.sleep(SETTLE_SECONDS)
    lab.kill_nodes(SPARE_HOST, *CONTROLLERS)
    lab.kill_nodes(*ETCD_MEMBERS, wipe=True)
    lab.start_nodes(*ETCD_MEMBERS, *CONTROLLERS)
    wait_until(lambda: LOG_HOST in lab.run_walwitness("status"), f"{LOG_HOST} has registered")
    lab.retry_walwitness("registry", "recover")
    time.sleep(SETTLE_SECONDS)

    with contextlib.suppress(CommandError):
        lab.start_nodes(SPARE_HOST)
    lab.expected_dead_nodes.add(SPARE_HOST)
    time.sleep(SETTLE_SECONDS)

    assert lab.refresh_nodes()[SPARE_HOST]["state"] == "running", lab.read_log(SPARE_HOST)

    for name, node in list(lab.nodes.items()):
        if node["kind"] == "witness" and name != SPARE_HOST:
            lab.stop_nodes(name)
            lab.start_nodes(name)
    wait_until(path.exists, "the cluster_id is assigned after the last log host's upgrade")
