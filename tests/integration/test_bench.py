"""walwitness-bench against real servers. No test depends on the speed of the machine."""

import json
import signal
import subprocess
from pathlib import Path

import pytest

from lab import (
    HOME_NODE,
    PROGRAM_DIRECTORY,
    REPOSITORY_DIRECTORY,
    TIMEOUT_SECONDS,
    CommandError,
    run_program,
    wait_until,
)

REQUIRED_FIELDS = set(
    "commits_per_s mb_per_s p50_us p99_us p999_us worst_stream_p99_us failed_commits "
    "worst_window_p99_us replica_lag_p99_us verification_errors witness_cpu_cores "
    "witness_rss_mb cpu_steal_percent".split()
)
LOAD_FLAGS = ("--streams=4", "--rate=2000", "--duration=2s", "--commit-timeout=60s")
SMALL_WORKLOAD = 'duration = "{}"\ncommit_timeout = "60s"\n[[group]]\nrate = 200\nkeys = 20\n'


def run_bench(*arguments):
    return json.loads(run_program("walwitness-bench", *arguments, "--json"))


def run_witness(directory, *flags, broken_slot_count=0):
    witness_flags = "--witness-flags=--capacity 512MiB --spare-size 32MiB"
    names = {flag.split("=")[0] for flag in flags}
    load_flags = [flag for flag in LOAD_FLAGS if flag.split("=")[0] not in names]
    flags = (*load_flags, "--max-replica-lag=60s", witness_flags, *flags)
    report = run_bench("witness", "--directory", directory, *flags)
    assert report["valid"] and report["verification_errors"] == report["failed_commits"] == 0
    assert report["broken_slots"] == broken_slot_count
    assert not list(directory.iterdir())
    return report


def start_bench(*arguments):
    command = [PROGRAM_DIRECTORY / "walwitness-bench", *arguments, "--json"]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def write_workload(directory, duration, tables=""):
    path = directory / "workload.toml"
    path.write_text(SMALL_WORKLOAD.format(duration) + tables)
    return path


def test_witness_reports_every_field(tmp_path):
    report = run_witness(tmp_path)
    assert all(report[field] >= 0 for field in REQUIRED_FIELDS)
    assert report["commits_per_s"] > 0 and report["witness_rss_mb"] > 0
    assert report["compression_ratio"] < 1
    assert "first_break_s" not in report
    assert "without a local disk" in report["labels"][0]


@pytest.mark.parametrize("fault", ["kill", "freeze", "slow"])
def test_witness_verifies_log_after_fault_of_one_of_two_hosts(tmp_path, fault):
    flags = ("--witnesses=2", f"--fault={fault}", "--fault-at=500ms", "--fault-for=500ms")
    report = run_witness(tmp_path, *flags)
    assert report["fault_window_p99_us"] > 0
    assert "both witnesses on one device" in report["labels"]


def test_witness_verifies_compressed_mixed_sizes_over_tls(tmp_path):
    sizes = "--record-size=100:50,1500:49.9,4MB:0.1"
    report = run_witness(tmp_path, "--tls", "--compression=lz4", "--payload=ledger", sizes)
    assert report["compression_ratio"] > 1.2
    assert "TLS" in report["labels"]


def test_offline_replica_catches_up_across_witness_restart(tmp_path):
    report = run_witness(tmp_path, "--offline-streams=1", "--offline-at=0s", "--restart-at=1s")
    assert [group["name"] for group in report["groups"]] == ["offline", "main"]
    assert report["catch_up_mb_per_s"] > 0 and report["catch_up_end_s"] > 0


def test_witness_reports_slot_that_breaks_at_its_cap(tmp_path):
    flags = ("--streams=1", "--rate=1000", "--duration=4s", "--stream-cap=4MB")
    report = run_witness(tmp_path, *flags, "--offline-streams=1", "--offline-at=0s",
                         broken_slot_count=1)
    assert "catch_up_end_s" not in report
    assert 0 <= report["first_break_live_ratio"] <= report["peak_live_ratio"] < 1
    assert report["peak_live_ratio"] > 0


def test_standbys_verify_pgbench_wal_across_outage_and_restart(tmp_path):
    wal_path, directory = tmp_path / "wal", tmp_path / "journals"
    script = REPOSITORY_DIRECTORY / "scripts/generate-pgbench-wal.sh"
    subprocess.run([script, wal_path, "1000"], check=True)
    faults = ("--offline-streams=1", "--offline-at=0s", "--restart-at=1s")
    report = run_witness(directory, f"--postgres-wal={wal_path}", "--tls", *faults)
    assert report["commits_per_s"] > 0 and report["catch_up_mb_per_s"] > 0
    assert any("PostgreSQL's protocol" in label for label in report["labels"])
    faults = ("--witnesses=2", "--fault=kill", "--fault-at=500ms", "--fault-for=500ms")
    report = run_witness(directory, f"--postgres-wal={wal_path}", "--tls", *faults)
    assert report["commits_per_s"] > 0
    with pytest.raises(CommandError, match="does not start with a WAL segment"):
        run_witness(directory, f"--postgres-wal={script}")


def test_phases_cover_the_commits(tmp_path):
    report = run_witness(tmp_path, "--phases")
    *phases, total = report["phases"]
    assert total["samples"] > 0 and all(row["p50_us"] >= 0 for row in phases)
    slowest_sum_us = sum(row["slowest_mean_us"] for row in phases)
    assert slowest_sum_us == pytest.approx(total["slowest_mean_us"], abs=len(phases))


@pytest.mark.parametrize("costs", [(), ("--group-writer", "--tls"), ("--group-writer", "--lz4")])
def test_probe_commits_and_forwards(tmp_path, costs):
    flags = ("--file-size=16MiB", "--max-replica-lag=60s", "--record-size=1500:999,5MB:1")
    report = run_bench("probe", "--directory", tmp_path, *flags, *costs, *LOAD_FLAGS)
    assert all(report[field] >= 0 for field in REQUIRED_FIELDS)
    assert report["valid"] and report["replica_lag_p99_us"] > 0
    assert report["commits_per_s"] > 0 and report["failed_commits"] == 0


def test_published_figures_match_stored_results():
    subprocess.run([REPOSITORY_DIRECTORY / "scripts/render-performance.py", "--check"], check=True)


def test_bundled_workloads_are_valid():
    paths = list((REPOSITORY_DIRECTORY / "workloads").glob("*.toml"))
    assert paths
    for path in paths:
        assert run_bench("run", path, "--dry-run")["streams"] > 0


def test_bad_input_names_its_cause(tmp_path):
    with pytest.raises(CommandError, match="line 6: unknown key 'rates'"):
        run_bench("run", write_workload(tmp_path, "1s", "rates = 5"))
    with pytest.raises(CommandError, match="not a history file"):
        run_bench("check", tmp_path / "workload.toml")
    with pytest.raises(CommandError, match="--offline-streams must be at most --streams"):
        run_witness(tmp_path, "--offline-streams=5")
    with pytest.raises(CommandError, match="the witness exited"):
        run_bench("witness", "--directory", tmp_path, "--witness-flags=--no-such-flag")


def test_run_follows_promotion_and_saves_history(tmp_path):
    workload = write_workload(tmp_path, "3s", '[[fault]]\nat = "1s"\naction = "promote"')
    output_directory, parent = tmp_path / "output", tmp_path / "labs"
    report = run_bench(
        "run", workload, "--directory", parent, "--output-directory", output_directory
    )
    assert all(report[field] >= 0 for field in REQUIRED_FIELDS)
    assert report["valid"] and report["verified_final_states"] == 3
    assert report["faults"][0]["streams"][0]["name"] == "stream-0"
    assert not list(parent.iterdir())
    checked = run_bench("check", output_directory / "stream-0.history")
    assert checked["acknowledged_writes"] == report["acknowledged_writes"] > 0


def test_run_records_witness_outage(tmp_path):
    tables = '[cluster]\nauto_failover = false\n[[fault]]\nat = "0s"\naction = "pause"\n'
    workload = write_workload(tmp_path, "6s", tables + 'role = "log_host"')
    report = run_bench("run", workload, "--directory", tmp_path)
    assert report["valid"] and report["verified_outages"] == 1


def test_run_fails_if_existing_cluster_loses_a_write(start_lab, tmp_path):
    lab = start_lab()
    client = lab.create_client(HOME_NODE)
    with start_bench("run", write_workload(tmp_path, "8s"), "--etcd", lab.etcd_url) as bench:
        keys = wait_until(lambda: list(client.scan_iter("bench:*:applied:0")), "a write commits")
        client.delete(*keys)
        output, errors = bench.communicate()
    assert bench.returncode == 1 and "lost_write" in errors
    assert json.loads(output)["verification_errors"] > 0
    assert client.dbsize() == 0


def test_interrupt_ends_every_process_of_the_lab(tmp_path):
    workload = write_workload(tmp_path, "10m", '[[fault]]\nat = "0s"\naction = "pause"')
    parent = tmp_path / "labs"
    with start_bench("run", workload, "--directory", parent) as bench:
        try:
            assert any("pause stream-0" in line for line in bench.stderr)
            arguments = ("status", "--directory", next(parent.iterdir()), "--json")
            nodes = json.loads(run_program("walwitness-lab", *arguments))["nodes"]
        finally:
            bench.send_signal(signal.SIGINT)
        assert bench.wait(TIMEOUT_SECONDS) == 1
    assert not list(parent.iterdir())
    for node in nodes:
        # A zombie has no executable.
        assert not Path(f"/proc/{node['pid']}/exe").exists()
