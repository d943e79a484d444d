"""Fails over a PostgreSQL lab under load, verifies every commit, and then loads one log host."""

import contextlib
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import psycopg

STREAM = "stream-0"
FIRST_PRIMARY = "stream-0-home"
CLIENT_COUNT = 4
PHASE_SECONDS = 3
TIMEOUT_SECONDS = 120
# The synthetic nodes share the machine with the log host.
RATE_PER_CORE = 5_000
MAX_RATE = 400_000


@dataclass
class Commit:
    row_id: int
    start_time: float
    end_time: float


class Demo:
    def __init__(self, directory: str) -> None:
        self.directory = directory
        self.ports: dict[str, str] = {}
        self.commits: list[Commit] = []
        self.row_ids = itertools.count()
        self.stop_event = threading.Event()

    def run_lab(self, subcommand: str, *arguments: str) -> str:
        command = ["walwitness-lab", subcommand, "--directory", self.directory, *arguments]
        return subprocess.check_output(command, text=True)

    def connect(self, *names: str, role: str = "any") -> psycopg.Connection[Any]:
        return psycopg.connect(
            host=",".join("127.0.0.1" for _ in names),
            port=",".join(self.ports[name] for name in names),
            user="postgres",
            target_session_attrs=role,
            autocommit=True,
        )

    def start_cluster(self) -> None:
        self.run_lab("up", "--database=postgres", "--tls")
        status = json.loads(self.run_lab("status", "--json"))
        os.environ["WALWITNESS_ETCD"] = status["etcd"]
        for name, path in status["tls"].items():
            os.environ[f"WALWITNESS_TLS_{name.upper()}"] = path
        for node in status["nodes"]:
            if node["stream"] == STREAM:
                self.ports[node["name"]] = node["address"].rpartition(":")[2]
        with self.connect(FIRST_PRIMARY) as connection:
            connection.execute("CREATE TABLE payments (id bigint PRIMARY KEY)")

    def run_client(self) -> None:
        """Lists every node, and lets libpq find the primary."""
        while not self.stop_event.wait(0.02):
            with contextlib.suppress(psycopg.OperationalError):
                with self.connect(*self.ports, role="read-write") as connection:
                    while not self.stop_event.is_set():
                        row_id, start_time = next(self.row_ids), time.monotonic()
                        connection.execute("INSERT INTO payments VALUES (%s)", (row_id,))
                        self.commits.append(Commit(row_id, start_time, time.monotonic()))

    def count_missing_rows(self, name: str) -> int:
        with self.connect(name) as connection:
            stored_ids = {row[0] for row in connection.execute("SELECT id FROM payments")}
        return sum(commit.row_id not in stored_ids for commit in self.commits)

    def run_failover(self) -> None:
        clients = [threading.Thread(target=self.run_client) for _ in range(CLIENT_COUNT)]
        for client in clients:
            client.daemon = True
            client.start()
        time.sleep(PHASE_SECONDS)
        print(f"Killing {FIRST_PRIMARY} and deleting its disk", flush=True)
        self.run_lab("kill", FIRST_PRIMARY, "--wipe")
        kill_time = time.monotonic()
        wait_until(lambda: self.commits[-1].start_time > kill_time, "a new primary commits")
        time.sleep(PHASE_SECONDS)
        self.stop_event.set()
        for client in clients:
            client.join()
        print(f"Rejoining {FIRST_PRIMARY} as a standby", flush=True)
        self.run_lab("start", FIRST_PRIMARY)

    def print_report(self) -> None:
        for name in self.ports:
            wait_until(lambda: self.count_missing_rows(name) == 0, f"{name} has every commit")
        check_command = ["walwitness", "status", "--check"]
        wait_until(lambda: subprocess.run(check_command, capture_output=True).returncode == 0,
                   "status reports no problem")
        subprocess.run(["walwitness", "status"], check=True)
        latencies_ms = [1000 * (commit.end_time - commit.start_time) for commit in self.commits]
        percentiles = statistics.quantiles(latencies_ms, n=100)
        end_times = sorted(commit.end_time for commit in self.commits)
        outage_seconds = max(later - earlier for earlier, later in itertools.pairwise(end_times))
        print(f"\n{len(self.commits)} acknowledged commits, verified on {', '.join(self.ports)}")
        print(f"Latency of {CLIENT_COUNT} closed-loop Python clients:", end=" ")
        print(f"p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")
        print(f"Longest time without a commit: {outage_seconds:.2f} s")


def wait_until(is_done: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.Error):
            if is_done():
                return
        time.sleep(0.05)
    sys.exit(f"FAILED: {TIMEOUT_SECONDS} s passed before {description}")


def run_log_host_load() -> None:
    """Lets 40 synthetic primaries commit through one log host, at a rate that suits the machine."""
    rate = min(RATE_PER_CORE * len(os.sched_getaffinity(0)), MAX_RATE)
    print(f"\nOffering one log host {rate} commits/s from 40 synthetic primaries", flush=True)
    with tempfile.TemporaryDirectory(prefix="walwitness-demo-", dir="/var/tmp") as directory:
        wal_path = f"{directory}/wal"
        subprocess.run(["scripts/generate-pgbench-wal.sh", wal_path], check=True)
        output = subprocess.check_output(
            ["walwitness-bench", "witness", "--json", "--tls", f"--directory={directory}",
             f"--postgres-wal={wal_path}", f"--rate={rate}", "--duration=5s",
             "--witness-flags=--capacity 4GiB"],
            env={name: value for name, value in os.environ.items() if "WALWITNESS" not in name},
        )
    report = json.loads(output)
    print(f"{report['commits_per_s']:.0f} commits/s ({report['mb_per_s']:.0f} MB/s) over TLS on",
          f"{report['witness_cpu_cores']:.1f} cores, verified by 80 synthetic standbys")
    print(f"Latency: p50 {report['p50_us'] / 1000:.2f} ms,",
          f"p99 of the worst stream {report['worst_stream_p99_us'] / 1000:.2f} ms")
    print(f"Bytes sent to a standby per byte of WAL: {report['replica_bytes_per_log_byte']:.2f}")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="walwitness-demo-") as directory:
        demo = Demo(directory)
        print("Starting a PostgreSQL primary, its witness and two standbys 30 ms away, with TLS",
              flush=True)
        try:
            demo.start_cluster()
            demo.run_failover()
            demo.print_report()
        finally:
            with contextlib.suppress(subprocess.CalledProcessError):
                demo.run_lab("down")
    run_log_host_load()


if __name__ == "__main__":
    main()
