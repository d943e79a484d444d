"""The dashboard's queries, on a Prometheus server that scrapes a lab."""

import json
import math
import re
import string
import subprocess
import time
import urllib.parse
import urllib.request

import pytest
from lab import EAST_NODE, HOME_NODE, REPOSITORY_DIRECTORY, wait_until

DASHBOARD = json.loads((REPOSITORY_DIRECTORY / "packaging/monitoring/dashboard.json").read_text())
PANELS = {panel["title"]: panel["targets"] for panel in DASHBOARD["panels"]}
VARIABLES = {"__rate_interval": "10s", "instance": ".*", "stream": ".*"}


class Prometheus:
    def __init__(self, lab):
        files = lab.issue_certificate("monitor:prometheus")
        addresses = [node["metrics_address"] for node in lab.nodes.values()]
        job = {
            "job_name": "walwitness",
            "scrape_interval": "1s",
            "scheme": "https",
            "tls_config": {
                "ca_file": files["ca"],
                "cert_file": files["certificate"],
                "key_file": files["key"],
            },
            "static_configs": [{"targets": list(filter(None, addresses))}],
        }
        (lab.directory / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
        self.lab = lab
        self.start_time = int(time.time())
        with (lab.directory / "logs/prometheus.log").open("w") as log_file:
            self.process = subprocess.Popen(
                [
                    "prometheus",
                    "--config.file=prometheus.yml",
                    "--storage.tsdb.path=tsdb",
                    "--web.listen-address=127.0.0.1:0",
                ],
                cwd=lab.directory,
                stderr=log_file,
            )

    def read_series(self, target):
        """Returns the legend and the finite values of each series, since the server's start."""
        wait_until(lambda: "Server is ready" in self.lab.read_log("prometheus"), "it is ready")
        address = re.search(r'Listening on" address=(\S+)', self.lab.read_log("prometheus"))[1]
        query = string.Template(target["expr"]).substitute(VARIABLES)
        parameters = {"query": query, "start": self.start_time, "end": time.time(), "step": 1}
        url = f"http://{address}/api/v1/query_range?{urllib.parse.urlencode(parameters)}"
        with urllib.request.urlopen(url) as response:
            results = json.load(response)["data"]["result"]
        legend = target.get("legendFormat", "").replace("{{", "{").replace("}}", "}")
        return [
            (
                legend.format(**result["metric"]),
                [float(value) for _, value in result["values"] if math.isfinite(float(value))],
            )
            for result in results
        ]

    def wait_for_values(self, title, legend, is_expected):
        def has_expected_values():
            values = dict(self.read_series(PANELS[title][0])).get(legend)
            return values and is_expected(values)

        wait_until(has_expected_values, f"panel {title!r} has the expected values for {legend!r}")


@pytest.fixture
def store_directory(tmp_path):
    (tmp_path / "store").mkdir()
    return tmp_path / "store"


@pytest.fixture
def prometheus(start_lab, store_directory):
    server = Prometheus(start_lab("--tls", f"--object-store={store_directory.as_uri()}"))
    yield server
    server.process.terminate()
    server.process.wait()


def test_panels_show_lag_and_failover(prometheus, start_workload, store_directory):
    lab = prometheus.lab
    # The default cap with an object store would last for more than a day.
    lab.retry_walwitness("stream", "set", "stream-0", "--cap=1GiB")
    start_workload(lab, payload_bytes=10_000)
    lab.wait_for_replicas()
    prometheus.wait_for_values("Leaders", "", lambda values: values[-1] == 1)
    prometheus.wait_for_values("Unprotected streams", "", lambda values: values[-1] == 0)

    lab.kill_nodes(EAST_NODE)
    legend = f"stream-0 {EAST_NODE}"
    prometheus.wait_for_values("Replica lag, highest 20", legend, lambda values: values[-1] > 2e6)
    prometheus.wait_for_values("Time to a cap, if under a day", legend, any)
    lab.kill_nodes(HOME_NODE)
    prometheus.wait_for_values("Reconfigurations", "primary_failed activated", any)
    prometheus.wait_for_values("Log rate, highest 20", "stream-0", lambda values: values[-1] > 0)
    prometheus.wait_for_values("Offloaded log, highest 20", "stream-0", any)
    store_directory.rename(store_directory.with_name("unavailable"))
    prometheus.wait_for_values("Object store errors", "get invalid_argument", any)

    # A stream without a log host has no series, and must still count as unprotected.
    lab.kill_nodes(*(name for name, node in lab.nodes.items() if node["kind"] == "witness"))
    prometheus.wait_for_values("Unprotected streams", "", lambda values: values[-1] == 1)
    prometheus.wait_for_values("Unreachable log hosts", "", lambda values: values[-1] == 6)

    for title, targets in PANELS.items():
        for target in targets:
            series = prometheus.read_series(target)
            assert any(values for _, values in series), f"panel {title!r} has no data"
            assert len(dict(series)) == len(series), f"panel {title!r} repeats a legend"
