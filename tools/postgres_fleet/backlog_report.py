#!/usr/bin/env python3
"""Compares a standby's WAL segments with the primary's, and prints its rates in each period."""

import argparse
from itertools import pairwise
from pathlib import Path
from typing import Any

from report import read_json_lines


def read_checksums(path: Path) -> dict[str, set[str]]:
    """Returns the checksums of each segment. A standby can archive one several times."""
    checksums: dict[str, set[str]] = {}
    for checksum, _, segment_path in map(str.split, path.read_text().splitlines()):
        checksums.setdefault(Path(segment_path).name, set()).add(checksum)
    return checksums


def compare_segments(primary_path: Path, standby_path: Path) -> int:
    """Returns the number of the primary's segments that the standby lacks or has differently."""
    expected, actual = read_checksums(primary_path), read_checksums(standby_path)
    missing = sorted(expected.keys() - actual.keys())
    different = sorted(name for name in actual if actual[name] != expected.get(name))
    print(
        f"segment_count={len(expected)} missing_count={len(missing)} "
        f"different_count={len(different)}",
        *missing[:3],
        *different[:3],
    )
    return len(missing) + len(different)


def compute_rate(samples: list[tuple[float, float]], start_time: float, end_time: float) -> float:
    """Returns the growth per second of the values in `samples`, which are (time, value)."""
    selected = [sample for sample in samples if start_time <= sample[0] <= end_time]
    return (selected[-1][1] - selected[0][1]) / (selected[-1][0] - selected[0][0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--result-directory", type=Path, required=True)
    parser.add_argument("--standby", default="s000-west")
    parser.add_argument("times", type=float, nargs="*", help="Unix times that bound the periods")
    arguments = parser.parse_args()

    def find_log(name: str) -> Path:
        result_directory: Path = arguments.result_directory
        if paths := list(result_directory.glob(f"*/logs/{name}")):
            return paths[0]
        raise SystemExit(f"--result-directory={result_directory} has no ADDRESS/logs/{name}")

    standby_path = find_log(f"{arguments.standby}.checksums")
    replicas: list[tuple[float, Any]] = [
        (status["time"], replica)
        for status in read_json_lines(find_log("backlog.log"))
        for replica in status["replicas"]
        if replica["name"] == arguments.standby and replica["is_known"]
    ]
    print(f"max_lag_gigabytes={max(replica['lag_bytes'] for _, replica in replicas) / 1e9:.1f}")
    positions = [(time, replica["flush_lsn"] / 1e6) for time, replica in replicas]
    samples = read_json_lines(standby_path.with_name("monitor.log")) if arguments.times else []
    traffic = [(sample["time"], sample["counters"]["received_megabytes"]) for sample in samples]
    for start_time, end_time in pairwise(arguments.times):
        print(
            f"seconds={end_time - start_time:.0f}",
            f"wal_megabytes_per_second={compute_rate(positions, start_time, end_time):.1f}",
            f"link_megabytes_per_second={compute_rate(traffic, start_time, end_time):.1f}",
        )
    if compare_segments(find_log("s000-home.checksums"), standby_path) > 0:
        raise SystemExit(f"the WAL of {arguments.standby} differs from the primary's")


if __name__ == "__main__":
    main()
