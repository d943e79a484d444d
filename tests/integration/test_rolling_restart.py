"""The upgrade procedure of docs/upgrades.md, under load."""

from lab import wait_until


def test_rolling_restart_of_every_node_loses_nothing(start_lab, start_workload):
    lab = start_lab("--tls", "--log-hosts=1")
    workload = start_workload(lab, payload_bytes=5_000)
    for name, node in lab.nodes.items():
        lab.stop_nodes(name)
        if node["kind"] == "witness":
            lab.clear_tmpfs_state(name)
        lab.start_nodes(name)
        if node["metrics_address"]:
            wait_until(lambda: lab.fetch_page(name, "/readyz")[0] == 200, f"{name} is ready")
        lab.wait_for_stream("it is serving", lambda entry: entry["state"] == "serving")
        lab.wait_for_replicas()
        workload.wait_for_commits()
    workload.verify_history()
