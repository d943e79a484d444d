"""The monitoring listener, the alert rules and the dashboard."""

import http.client
import json
import os
import re
import subprocess
import tempfile

import pytest
from lab import (
    CONTROLLERS,
    EAST_NODE,
    ETCD_MEMBERS,
    HOME_NODE,
    LOG_HOST,
    PROGRAM_DIRECTORY,
    REPOSITORY_DIRECTORY,
    WEST_NODE,
    CommandError,
    run_program,
    wait_until,
)

MONITORING_DIRECTORY = REPOSITORY_DIRECTORY / "packaging/monitoring"
METRIC_PATTERN = re.compile(r"\bwalwitness_\w+")


def run_promtool(*arguments, **options):
    result = subprocess.run(["promtool", *arguments], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def test_alerts_fire_only_after_failures():
    run_promtool("test", "rules", MONITORING_DIRECTORY / "alerts_test.yml")
    alerts = re.findall(r"alert: (\w+)", (MONITORING_DIRECTORY / "alerts.yml").read_text())
    tests = (MONITORING_DIRECTORY / "alerts_test.yml").read_text()
    runbook = (REPOSITORY_DIRECTORY / "docs/runbook.md").read_text()
    assert [alert for alert in alerts if alert not in tests or alert not in runbook] == []


def test_pages_are_valid_and_need_a_monitoring_identity(start_lab, tmp_path):
    lab = start_lab("--tls", f"--object-store={tmp_path.as_uri()}")
    lab.tls_files = lab.issue_certificate("monitor:prometheus")
    names = set()
    for node in (LOG_HOST, CONTROLLERS[0]):
        run_promtool("check", "metrics", input=lab.fetch_page(node, "/metrics")[1])
        names.update(series.partition("{")[0] for series in lab.read_metrics(node))
    for file_name in ("alerts.yml", "dashboard.json"):
        assert set(METRIC_PATTERN.findall((MONITORING_DIRECTORY / file_name).read_text())) <= names
    manual = (REPOSITORY_DIRECTORY / "docs/monitoring.md").read_text()
    families = {re.sub("^walwitness_|_(bucket|sum|count)$", "", name) for name in names}
    assert {family for family in families if f"`{family}`" not in manual} == set()

    lab.tls_files = lab.issue_certificate("database:other:node")
    assert lab.fetch_page(LOG_HOST, "/metrics")[0] == 403
    assert lab.fetch_page(LOG_HOST, "/readyz")[0] == 200
    for lab.tls_files in ({"ca": lab.tls_files["ca"]}, {}):
        with pytest.raises(OSError):
            lab.fetch_page(LOG_HOST, "/healthz")


def fetch_metrics(address):
    connection = http.client.HTTPConnection(address)
    connection.request("GET", "/metrics")
    with connection.getresponse() as response:
        return response.status == 200 and response.read().decode()


def test_any_data_directory_is_a_valid_label(tmp_path):
    directory = os.fsencode(tmp_path) + b'/a"\\\n\xe9}\xc3\xa9'
    with tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory:
        command = [PROGRAM_DIRECTORY / "walwitness", "serve", "--name=host", "--capacity=16MiB"]
        command += ["--listen=127.0.0.1:0", "--metrics-listen=127.0.0.1:0"]
        command += ["--data-directory", directory, "--runtime-directory", runtime_directory]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as witness:
            try:
                matches = (re.search(rb"metrics are on (\S+)", line) for line in witness.stderr)
                address = next(filter(None, matches))[1].decode()
                page = wait_until(lambda: fetch_metrics(address), "the host has started")
            finally:
                witness.kill()
    run_promtool("check", "metrics", input=page)
    assert f'directory="{tmp_path}/a\\"\\\\\\n\ufffd}}\u00e9"' in page


def test_status_watch_follows_a_failover_until_it_is_interrupted(start_lab):
    lab = start_lab()
    command = [PROGRAM_DIRECTORY / "walwitness", "status", f"--etcd={lab.etcd_url}"]
    command += ["--watch", "--json", "--interval=100ms"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            primaries = (json.loads(line)["streams"][0]["primary"] for line in process.stdout)
            assert next(primaries) == HOME_NODE
            lab.kill_nodes(HOME_NODE)
            wait_until(lambda: next(primaries) != HOME_NODE, "a new primary is shown")
        finally:
            process.terminate()
            process.communicate()
    assert process.returncode == 0

    def find_log_line():
        text = "".join(map(lab.read_log, CONTROLLERS))
        return re.search(r"activated .* cause=primary_failed total=\S+ \[(.*)\]", text)

    steps = wait_until(find_log_line, "the leader logs the failover")[1]
    assert {"claim", "seal", "activate"} <= set(re.findall(r"(\w+)=[0-9.]+\w+", steps))


def test_metrics_follow_commits_lag_and_failover(start_lab):
    lab = start_lab("--stream-cap=8MiB")
    east_labels = f'{{stream="stream-0",replica="{EAST_NODE}"}}'
    lab.wait_for_replicas()
    lab.kill_nodes(EAST_NODE, WEST_NODE)
    before = lab.read_metrics(LOG_HOST)
    client = lab.create_client(HOME_NODE)
    for _ in range(100):
        client.set("key", "x" * 10_000)
    lsn = lab.get_info(HOME_NODE)["applied_lsn"]
    lsn_series = 'walwitness_stream_commit_lsn{stream="stream-0"}'
    wait_until(lambda: lab.read_metrics(LOG_HOST)[lsn_series] == lsn, "commit_lsn is reported")
    lab.wait_for_stream(
        "the log host has noticed both disconnections",
        lambda entry: not any(replica["is_connected"] for replica in entry["replicas"]),
    )

    metrics = lab.read_metrics(LOG_HOST)
    count_series = "walwitness_commit_latency_seconds_count"
    assert metrics[count_series] - before[count_series] == 100
    lag_bytes = metrics["walwitness_replica_lag_bytes" + east_labels]
    assert 1_000_000 < lag_bytes < 1_100_000
    assert lag_bytes + metrics["walwitness_replica_headroom_bytes" + east_labels] == 8 << 20
    assert metrics["walwitness_replica_connected" + east_labels] == 0
    assert metrics['walwitness_stream_protected{stream="stream-0"}'] == 0
    assert before['walwitness_stream_auto_failover{stream="stream-0"}'] == 1

    def sum_over_controllers(series):
        return sum(lab.read_metrics(name)[series] for name in CONTROLLERS)

    lab.start_nodes(EAST_NODE, WEST_NODE)
    lab.kill_nodes(HOME_NODE)
    series = 'walwitness_reconfigurations_total{cause="primary_failed",outcome="activated"}'
    wait_until(lambda: sum_over_controllers(series) >= 1, "the failover is counted")
    wait_until(lambda: sum_over_controllers("walwitness_controller_leader") == 1, "one leader")


def test_servers_are_healthy_but_not_ready_without_the_registry(start_lab):
    lab = start_lab()
    lab.stop_nodes(LOG_HOST)
    lab.kill_nodes(*ETCD_MEMBERS)
    lab.start_nodes(LOG_HOST)
    for node in (LOG_HOST, CONTROLLERS[0]):
        assert lab.fetch_page(node, "/healthz")[0] == 200
        assert lab.fetch_page(node, "/readyz")[0] == 503
    lab.start_nodes(*ETCD_MEMBERS)
    for node in (LOG_HOST, CONTROLLERS[0]):
        wait_until(lambda: lab.fetch_page(node, "/readyz")[0] == 200, f"{node} is ready")


def test_metrics_outside_loopback_require_tls():
    flags = ("--etcd=http://127.0.0.1:1", "--metrics-listen=0.0.0.0:0")
    with pytest.raises(CommandError, match="not a loopback"):
        run_program("walwitness", "controller", *flags)
