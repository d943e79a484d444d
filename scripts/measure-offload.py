#!/usr/bin/env python3
"""Measures commits while a region is offline, returns, and the object store fails.

Runs `walwitness-bench witness` with PostgreSQL's protocol and TLS against a log host whose object
store is a directory. One of the two standbys of every stream is offline. Run it from the project's
root. Prints a line per phase for scripts/render-performance.py, and the p99 in ms of each window to
stderr. See docs/performance.md.
"""
import argparse
import json
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

BENCH_PROGRAM = "build/release/bin/walwitness-bench"
DEFAULT_RATE = "400000"
STREAM_COUNT = 40
WINDOW_SECONDS = 2
# The phase of a store that is down includes the uploads that it has delayed.
STORE_RECOVERY_SECONDS = 4.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--directory", required=True, help="on the journal's device")
    add("--store-directory", default="/dev/shm", help="on another device (default: %(default)s)")
    add("--wal", required=True, help="from scripts/generate-pgbench-wal.sh")
    add("--rate", default=DEFAULT_RATE, help="commits per second (default: %(default)s)")
    add("--stream-skew", default="0.5", help="Zipf exponent (default: %(default)s)")
    add("--capacity", default="4GiB", help="of the journal (default: %(default)s)")
    add("--before", type=int, default=4, metavar="SECONDS", help="load before the outage")
    add("--outage", type=int, default=72, metavar="SECONDS", help="0 gives a control run")
    add("--after", type=int, default=68, metavar="SECONDS", help="load after the outage")
    add("--store-down-at", type=int, metavar="SECONDS", help="after the first upload")
    add("--store-down-for", type=float, default=1.5, metavar="SECONDS")
    add("--phases", action="store_true", help="print the phases of the slowest commits")
    return parser.parse_args()


def find_free_url() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"http://127.0.0.1:{server.getsockname()[1]}"


def build_command(arguments: argparse.Namespace, etcd_url: str, store: Path) -> list[str]:
    command = [
        BENCH_PROGRAM, "witness", "--json", "--tls", f"--directory={arguments.directory}",
        f"--postgres-wal={arguments.wal}", f"--rate={arguments.rate}", f"--streams={STREAM_COUNT}",
        f"--window={WINDOW_SECONDS}s", f"--scratch-etcd={etcd_url}",
        f"--stream-skew={arguments.stream_skew}", "--poll-duration=500us",
        f"--duration={arguments.before + arguments.outage + arguments.after}s",
        f"--witness-flags=--capacity {arguments.capacity} --object-store file://{store}"]
    if arguments.outage > 0:
        command += [f"--offline-streams={STREAM_COUNT}", f"--offline-at={arguments.before}s",
                    f"--offline-for={arguments.outage}s"]
    return command + ["--phases"] * arguments.phases


def interrupt_store(arguments: argparse.Namespace, store: Path,
                    bench: subprocess.Popen[bytes]) -> None:
    while bench.poll() is None and not (store / "v1").exists():
        time.sleep(0.1)
    time.sleep(arguments.store_down_at)
    hidden_store = store.rename(store.with_name("unavailable"))
    time.sleep(arguments.store_down_for)
    hidden_store.rename(store)


def run_benchmark(arguments: argparse.Namespace, scratch: Path) -> Any:
    store = scratch / "store"
    store.mkdir()
    etcd_url = find_free_url()
    etcd = subprocess.Popen(
        ["etcd", f"--data-dir={scratch}/etcd", f"--listen-client-urls={etcd_url}",
         f"--advertise-client-urls={etcd_url}", f"--listen-peer-urls={find_free_url()}"],
        stderr=subprocess.DEVNULL)
    try:
        subprocess.run(["etcdctl", f"--endpoints={etcd_url}", "--dial-timeout=30s",
                        "--command-timeout=30s", "get", "ready"], check=True)
        with tempfile.TemporaryFile(dir=scratch) as output:
            command = build_command(arguments, etcd_url, store)
            with subprocess.Popen(command, stdout=output) as bench:
                if arguments.store_down_at is not None:
                    interrupt_store(arguments, store, bench)
            if output.tell() == 0:
                sys.exit(bench.returncode)
            output.seek(0)
            return json.load(output)
    finally:
        etcd.kill()
        etcd.wait()


def split_windows(arguments: argparse.Namespace, report: Any) -> dict[str, list[float]]:
    """Returns the p99 in ms over all streams of each window, by the phase in which it ends."""
    return_seconds = arguments.before + arguments.outage
    phases: dict[str, list[float]] = {}
    for index, window in enumerate(report["windows"]):
        end_seconds = (index + 1) * WINDOW_SECONDS
        outage_seconds = end_seconds - arguments.before
        if arguments.outage == 0:
            phase = "control"
        elif outage_seconds <= 0:
            phase = "before"
        elif end_seconds > return_seconds:
            phase = "return"
        elif (arguments.store_down_at is not None and 0 < outage_seconds - arguments.store_down_at
              <= arguments.store_down_for + STORE_RECOVERY_SECONDS):
            phase = "store-down"
        else:
            phase = "outage"
        phases.setdefault(phase, []).append(min(window["p99_us"] / 1e3, 9999))
    return phases


def format_figures(phase: str, rate: str, latencies: list[float], report: Any) -> str:
    """Returns a line for scripts/render-performance.py. Only the latencies are the phase's own."""
    figures = {"p99": statistics.median(latencies), "win": max(latencies),
               "fail": report["failed_commits"], "broken": report.get("broken_slots", 0),
               "steal": report["cpu_steal_percent"]}
    if phase in ("control", "return"):
        figures |= {"cpu": report["witness_cpu_cores"], "rss": report["witness_rss_mb"]}
    if phase == "return":
        figures |= {"read": report.get("catch_up_loaded_mb_per_s") or 0,
                    "live": report["peak_live_ratio"]}
    case = f"offload-{phase}" if rate == DEFAULT_RATE else f"offload-{phase}@{rate}"
    line = " ".join([case, *(f"{name}={round(value, 2):g}" for name, value in figures.items())])
    return line if report["valid"] else f"{line} INVALID: {'; '.join(report['errors'])}"


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir=arguments.store_directory) as scratch:
        report = run_benchmark(arguments, Path(scratch))
    for phase, latencies in split_windows(arguments, report).items():
        print(f"{phase}:", *(f"{latency:.1f}" for latency in latencies), file=sys.stderr)
        if phase != "before":
            print(format_figures(phase, arguments.rate, latencies, report))
    if arguments.phases:
        print("mean us of the slowest 1%:",
              *("{phase}={slowest_mean_us}".format(**row) for row in report["phases"]),
              file=sys.stderr)


if __name__ == "__main__":
    main()
