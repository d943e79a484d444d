#!/usr/bin/python3
"""Runs the retention scenarios of `walwitness-bench witness` alternately, one row per run.

Each ratio compares a p99 with that of the undisturbed run of the same round.
"""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any

SCENARIOS = {
    "undisturbed": "--warmup 2s --duration 5s",
    "bulk": "--warmup 2s --duration 5s --bulk-streams 1",
    # The warm-up exceeds the compaction delay, so compaction runs during the whole measurement.
    "lagging": "--warmup 8s --duration 10s --offline-streams 1 --offline-preload {backlog}"
    " --offline-at 0s --offline-for 5s",
    "outage": "--duration 9s --offline-streams 40 --offline-at 0s --offline-for 3s",
}
COLUMNS = {
    "p50_us": "p50",
    "p99_us": "p99",
    "offline_p99_us": "offline_p99",
    "catch_up_p99_us": "catch_up_p99",
    "bulk_mb_per_s": "bulk_MB/s",
    "catch_up_loaded_mb_per_s": "catch_up_MB/s",
    "catch_up_end_s": "caught_up_s",
    "disk_read_bytes_per_catch_up_byte": "read/B",
    "disk_bytes_per_log_byte": "written/B",
    "witness_rss_mb": "rss_MB",
    "cpu_steal_percent": "steal%",
}


def run_scenario(scenario: str, arguments: argparse.Namespace) -> dict[str, Any]:
    """Returns the report, with the latency of the undisturbed streams at its top level."""
    command = [
        str(arguments.program),
        "witness",
        "--json",
        "--window=250ms",
        "--catch-up-timeout=10m",
        f"--directory={arguments.directory}",
        f"--rate={arguments.rate}",
        f"--stream-cap={arguments.stream_cap}",
        f"--witness-flags=--log-level=warning {arguments.witness_flags}",
        *SCENARIOS[scenario].format(backlog=arguments.backlog).split(),
    ]
    output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    report: dict[str, Any] = json.loads(output or '{"groups": [], "errors": ["no report"]}')
    for group in report["groups"]:
        if group["name"] == "main":
            report.update(p50_us=group["p50_us"], p99_us=group["p99_us"])
        elif group["name"] == "bulk":
            report["bulk_mb_per_s"] = group["mb_per_s"]
    return report


def format_row(report: dict[str, Any], undisturbed_p99_us: float | None) -> str:
    cells = []
    for field, label in COLUMNS.items():
        if (value := report.get(field)) is None:
            continue
        cell = f"{label}={value:.4g}" if value < 100 else f"{label}={value:.0f}"
        if undisturbed_p99_us and field.endswith("p99_us"):
            cell += f"({value / undisturbed_p99_us:.2f}x)"
        cells.append(cell)
    return " ".join(cells + [f"INVALID: {error}" for error in report["errors"][:1]])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    program = Path(__file__).resolve().parent.parent / "build/release/bin/walwitness-bench"
    parser.add_argument("--program", type=Path, default=program)
    parser.add_argument("--directory", required=True, help="on the device to measure")
    parser.add_argument("--rate", type=int, required=True, help="half of the host's peak")
    parser.add_argument("--backlog", default="40GB", help="of the lagging replica")
    parser.add_argument("--stream-cap", default="1TB")
    parser.add_argument("--witness-flags", default="")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    is_valid = True
    for _ in range(arguments.rounds):
        undisturbed_p99_us = None
        for scenario in arguments.scenarios:
            report = run_scenario(scenario, arguments)
            print(f"{scenario}: {format_row(report, undisturbed_p99_us)}", flush=True)
            is_valid = is_valid and not report["errors"]
            if scenario == "undisturbed":
                undisturbed_p99_us = report.get("p99_us")
    return 0 if is_valid else 1


if __name__ == "__main__":
    raise SystemExit(main())
