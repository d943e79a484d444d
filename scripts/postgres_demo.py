"""Fails over a PostgreSQL lab under load, and verifies every acknowledged transaction."""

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
        self.run_lab("up", "--database=postgres")
        status = json.loads(self.run_lab("status", "--json"))
        os.environ["WALWITNESS_ETCD"] = status["etcd"]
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


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="walwitness-demo-") as directory:
        demo = Demo(directory)
        print("Starting a PostgreSQL primary, its witness and two standbys 30 ms away", flush=True)
        try:
            demo.start_cluster()
            demo.run_failover()
            demo.print_report()
        finally:
            with contextlib.suppress(subprocess.CalledProcessError):
                demo.run_lab("down")


if __name__ == "__main__":
    main()
