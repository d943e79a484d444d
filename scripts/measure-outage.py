#!/usr/bin/env python3
"""Prints a timeline of a region outage, or of fio, beside the device's own counters.

Usage, from the project's root:
  measure-outage.py DIRECTORY bench REST_SECONDS 'SERVE_FLAGS' BENCH_FLAG...
  measure-outage.py DIRECTORY fio FIO_FLAG...
`bench` starts a log host, waits until its spare segments are written and for REST_SECONDS more,
and runs `walwitness-bench witness`. Each column is one second. See journal/region-outage.md.
"""
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import IO

BIN_DIRECTORY = Path("build/release/bin")
ADDRESS = "127.0.0.1:15911"
REPORT_FIELDS = ("failed_commits", "broken_slots", "catch_up_loaded_mb_per_s",
                 "disk_bytes_per_log_byte", "cpu_steal_percent")


def read_device_counters(directory: str) -> list[int]:
    device = os.stat(directory).st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return [int(field) for field in path.read_text().split()]


def run_with_timeline(command: list[str], directory: str, output: IO[bytes], count: int) -> None:
    """Runs `command`, and prints the device's first `count` seconds."""
    process = subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL)
    previous = read_device_counters(directory)
    deltas = []
    while process.poll() is None:
        time.sleep(1)
        current = read_device_counters(directory)
        deltas.append([last - first for first, last in zip(previous, current)])
        previous = current
    deltas = deltas[:count]
    print(" write MB/s", *(round(delta[6] * 512e-6) for delta in deltas))
    print(" write ms", *(f"{delta[7] / max(delta[4], 1):.1f}" for delta in deltas))
    print(" flush ms", *(f"{delta[16] / max(delta[15], 1):.1f}" for delta in deltas))
    if any(delta[2] > 20_000 for delta in deltas):
        print(" read MB/s", *(round(delta[2] * 512e-6) for delta in deltas))


def wait_until_device_is_idle(directory: str) -> None:
    previous_sector_count = -2**40
    while (sector_count := read_device_counters(directory)[6]) > previous_sector_count + 20_000:
        previous_sector_count = sector_count
        time.sleep(1)


def run_benchmark(directory: str, rest_seconds: str, serve_flags: str, *bench_flags: str) -> None:
    with (tempfile.TemporaryDirectory(dir=directory) as data_directory,
          tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory,
          tempfile.TemporaryFile(dir="/dev/shm") as output):
        host = subprocess.Popen([
            str(BIN_DIRECTORY / "walwitness"), "serve", "--name", "bench", "--listen", ADDRESS,
            "--data-directory", data_directory, "--runtime-directory", runtime_directory,
            "--log-level", "error", *shlex.split(serve_flags)])
        try:
            wait_until_device_is_idle(directory)
            time.sleep(float(rest_seconds))
            run_with_timeline([str(BIN_DIRECTORY / "walwitness-bench"), "witness", "--json",
                               "--address", ADDRESS, "--window", "1s", *bench_flags],
                              directory, output, 26)
        finally:
            host.kill()
            host.wait()
        output.seek(0)
        report = json.load(output)
    windows = [row for row in report["windows"] if row["group"] == report["groups"][0]["name"]]
    print(" p99 ms", *(f"{min(row['p99_us'] / 1e3, 9999):.1f}" for row in windows))
    print("", *(f"{name}={report[name]}" for name in REPORT_FIELDS if name in report))


def run_fio(directory: str, *fio_flags: str) -> None:
    with open(os.devnull, "wb") as output:
        run_with_timeline(["fio", "--name=control", f"--directory={directory}", "--rw=write",
                           "--direct=1", "--sync=dsync", "--bs=512k", *fio_flags],
                          directory, output, 26)


if __name__ == "__main__":
    if sys.argv[2] == "fio":
        run_fio(sys.argv[1], *sys.argv[3:])
    else:
        run_benchmark(sys.argv[1], *sys.argv[3:])
