"""A stream's record is edited after a restore of etcd, or by a request that the restore delayed."""

import http.client
import http.server
import json
import queue
import subprocess
import threading
import time
from urllib.parse import urlsplit

import pytest
from etcd_backup import restore_snapshot, run_as_operator, save_snapshot, wait_for_cluster_id
from etcd_gateway import EtcdGateway
from lab import (
    CONTROLLERS,
    PROGRAM_DIRECTORY,
    STREAM,
    TIMEOUT_SECONDS,
    WEST_NODE,
    CommandError,
    wait_until,
)

CAP_BYTES = 100 << 20
EDIT_ARGUMENTS = ("stream", "set", STREAM, f"--cap={CAP_BYTES}")
# Many times as long as a running log host takes to report a rollback.
REPORT_TIMEOUT_SECONDS = 10


def list_log_hosts(lab):
    return [name for name, node in lab.nodes.items() if node["kind"] == "witness"]


def intercept_edit(lab):
    """Runs the edit through a proxy, and returns its transaction, which etcd has not received."""
    transactions = queue.Queue()

    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if self.path == "/v3/kv/txn":
                return transactions.put(json.loads(body))
            connection = http.client.HTTPConnection(urlsplit(lab.etcd_url).netloc)
            connection.request("POST", self.path, body)
            response = connection.getresponse()
            self.send_response(response.status)
            self.end_headers()
            self.wfile.write(response.read())
            connection.close()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        etcd_flag = f"--etcd=http://127.0.0.1:{proxy.server_port}"
        process = subprocess.Popen([PROGRAM_DIRECTORY / "walwitness", *EDIT_ARGUMENTS, etcd_flag])
        try:
            return transactions.get(timeout=TIMEOUT_SECONDS)
        finally:
            process.kill()
            process.wait()
            proxy.shutdown()


def start_lab_without_controllers(start_lab):
    lab = start_lab("--log-hosts=1")
    wait_for_cluster_id(lab)
    lab.wait_for_replicas()
    lab.kill_nodes(*CONTROLLERS)
    return lab


def test_edit_is_refused_before_a_log_host_reports_the_restore(start_lab):
    lab = start_lab_without_controllers(start_lab)
    save_snapshot(lab)
    lab.kill_nodes(*list_log_hosts(lab))
    restore_snapshot(lab, "new-token")

    def is_edit_refused():
        with pytest.raises(CommandError) as failure:
            lab.run_walwitness(*EDIT_ARGUMENTS)
        return "registry recover" in str(failure.value)

    wait_until(is_edit_refused, "the edit names the restore")


@pytest.mark.parametrize("changes_token", [True, False], ids=["new_cluster_id", "same_cluster_id"])
def test_delayed_edit_does_not_hide_the_restore(start_lab, changes_token):
    lab = start_lab_without_controllers(start_lab)
    save_snapshot(lab)
    transaction = intercept_edit(lab)
    lab.retry_walwitness("replica", "remove", STREAM, WEST_NODE)
    lab.kill_nodes(*list_log_hosts(lab))
    token = json.loads((lab.directory / "lab.json").read_text())["identifier"]
    restore_snapshot(lab, "new-token" if changes_token else token)

    gateway = EtcdGateway(lab, timeout_seconds=10)
    wait_until(lambda: gateway.send_request("kv/txn", transaction), "etcd answers the transaction")
    key = f"/walwitness/streams/{STREAM}"
    assert str(CAP_BYTES) in wait_until(lambda: run_as_operator(lab, "get", key), "etcd answers")
    lab.start_nodes(*list_log_hosts(lab), *CONTROLLERS)

    deadline = time.monotonic() + REPORT_TIMEOUT_SECONDS
    while "etcd has lost writes" not in wait_until(lambda: lab.run_walwitness("status"), "status"):
        assert time.monotonic() < deadline, f"the lost removal of {WEST_NODE} is not reported"
        time.sleep(0.2)
