"""After a loss of etcd's data, the registry has no record of a running stream."""

import pytest
from lab import ETCD_MEMBERS, LOG_HOST, CommandError, wait_until


@pytest.mark.parametrize("restarts_hosts", [False, True])
def test_stream_is_recovered_without_its_witness(start_lab, start_workload, restarts_hosts):
    lab = start_lab()
    workload = start_workload(lab)
    lab.kill_nodes(*ETCD_MEMBERS, wipe=True)
    lab.kill_nodes(LOG_HOST, wipe=True)
    lab.start_nodes(*ETCD_MEMBERS, LOG_HOST)
    hosts = [name for name, node in lab.nodes.items() if node["kind"] == "witness"]
    if restarts_hosts:
        lab.kill_nodes(*hosts)
        lab.start_nodes(*hosts)
    for name in hosts:
        wait_until(lambda: name in lab.run_walwitness("status"), f"{name} has registered")

    lab.run_walwitness("registry", "recover")

    workload.verify_history()


def test_status_check_fails_after_etcd_has_lost_every_stream(start_lab):
    lab = start_lab()
    lab.kill_nodes(*ETCD_MEMBERS, wipe=True)
    lab.start_nodes(*ETCD_MEMBERS)
    wait_until(lambda: "lost writes" in lab.run_walwitness("status"), "the loss is detected")

    with pytest.raises(CommandError):
        lab.run_walwitness("status", "--check")
