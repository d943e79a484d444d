#!/usr/bin/python3
"""Runs the commands behind sections of docs/performance.md, and prints one row per run.

The cases of a section alternate. A failed or invalid run is printed too, and sets the exit status.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent.parent
COMMAND_TIMEOUT = "5m"
MILLISECONDS_PER_UNIT = {"us": 0.001, "ms": 1, "s": 1000}

# Each command runs in bash. $DIR is an empty directory on the disk under test.
WITNESS = "walwitness-bench witness --json --directory $DIR"
PROBE = "walwitness-bench probe --json --directory $DIR"
BASELINE = f"$BASELINE/build/release/bin/{WITNESS}"
RUN = "walwitness-bench run --json --directory $DIR --output-directory $DIR/output"
SEARCH = "--duration 2s --search --trials 3"
QUICK_SEARCH = "--duration 2s --search --trials 1"
SERIAL = "--streams 1 --arrival closed --concurrency 1"
PER_STREAM = "--witness-flags='--flush-mode per-stream'"
LEDGER = "--compression lz4 --payload ledger --threads 12 --replica-threads 8"
TMPFS = "walwitness-bench witness --json --duration 2s --rate 3200000" + 4 * " --directory /dev/shm"
RETENTION = "scripts/benchmark-retention.py --directory $DIR --rounds 1"
POSTGRES = "tools/postgres_bench/compare.py --directory $DIR --seconds 2 --rounds 1"

HEADLINE_CASES = {
    "witness": f"{WITNESS} {SEARCH} --rate 800000",
    "probe": f"{PROBE} {SEARCH} --rate 800000",
    "tls": f"{WITNESS} {SEARCH} --rate 800000 --tls",
    "baseline": f"{BASELINE} {QUICK_SEARCH} --rate 400000",
    "per-stream": f"{WITNESS} {QUICK_SEARCH} --rate 400 {PER_STREAM}",
}
# The command of each series of the plot, and its rates in thousands of commits per second.
LATENCY_SERIES = {
    "Probe": (PROBE, (100, 400, 600, 800, 1000)),
    "Baseline": (BASELINE, (100, 400, 600)),
    "Witness": (WITNESS, (100, 400, 600, 800, 1000)),
    "Witness: ledger records with LZ4": (f"{WITNESS} {LEDGER}", (800, 1200, 1600)),
    "Witness with TLS": (f"{WITNESS} --tls", (400, 600, 800)),
}
LATENCY_CASES = {
    f"{name},{rate}000": f"{command} --duration 2s --rate {rate}000"
    for rate in range(100, 1700, 100)
    for name, (command, rates) in LATENCY_SERIES.items()
    if rate in rates
}
VARIANT_FLAGS = {
    "per-stream": f"--rate 100000 {PER_STREAM}",
    "lz4": "--rate 600000 --compression lz4",
    "two-journals": "--rate 600000 --directory $DIR",
    "four-threads": "--rate 1000000 --witness-flags='--threads 4'",
    "no-polling": "--rate 600000 --witness-flags='--poll-duration 0s'",
    "idle": "--rate 1",
    "skew": "--rate 400000 --stream-skew 1.0",
    "bursts": "--rate 400000 --arrival bursty",
    "mixed-sizes": "--rate 400000 --record-size 100:50,1500:49.99,4MB:0.01",
    "idle-streams": "--rate 400000 --idle-streams 1000",
    "overload": "--rate 2000000 --idle-streams 10 --idle-rate 200",
}
VARIANT_CASES = {
    **{name: f"{WITNESS} --duration 2s {flags}" for name, flags in VARIANT_FLAGS.items()},
    "sustained": f"{WITNESS} --duration 20s --rate 600000 --witness-flags='--capacity 4GiB'",
    "tmpfs": f"{TMPFS} --threads 10 --replicas 0 --witness-flags='--capacity 4GiB --threads 12'",
    "tmpfs-replicas": f"{TMPFS} --threads 8 --replica-threads 10"
    " --witness-flags='--capacity 4GiB --threads 12 --poll-duration 0s'",
}
WALKV_CASES = {
    "single-primary": f"{RUN} workloads/single-primary.toml",
    "serial-client": f"{RUN} workloads/serial-client.toml",
    "serial-probe": f"{PROBE} --duration 2s {SERIAL}",
    "serial-witness": f"{WITNESS} --duration 2s {SERIAL}",
    "forty-primaries": f"{RUN} workloads/forty-primaries.toml",
}
FAILOVER_WORKLOADS = """failover-primary failover-peak failover-40-primaries failover-silent
    failover-log-host witness-restart planned-changes flapping-link control-plane-loss""".split()
LOAD_FIELDS = """commits_per_s p50_us p99_us p999_us worst_stream_p99_us failed_commits
    witness_cpu_cores witness_rss_mb cpu_steal_percent""".split()


def format_number(value: float | None, divisor: int = 1) -> str:
    if value is None:
        return "-"
    value /= divisor
    return f"{value:.0f}" if 100 <= value < 1e300 else f"{value:.3g}"


def format_text(output: str, _: Path) -> str:
    return "; ".join(" ".join(line.split()) for line in output.splitlines())


def format_search(output: str, _: Path) -> str:
    report = json.loads(output)
    steal_percent = max(trial["cpu_steal_percent"] for trial in report["trials"])
    trials = " ".join(
        f"{format_number(trial['rate'])}:{format_number(trial['worst_stream_p99_us'], 1000)}"
        for trial in report["trials"]
    )
    return f"{report['headline_commits_per_s']:.0f},{steal_percent:.1f},{trials}"


def format_load(output: str, _: Path) -> str:
    report = json.loads(output)
    cells = [format_number(report[field]) for field in LOAD_FIELDS]
    idle_groups = [group for group in report["groups"] if group["name"] == "idle"]
    return ",".join(cells + [f"idle_p99_us={group['p99_us']}" for group in idle_groups])


def list_reconfigurations(log_directory: Path) -> list[str]:
    """Returns, per cause, the count and the longest time from the decision until members serve."""
    durations_ms: dict[str, list[float]] = defaultdict(list)
    for path in log_directory.glob("controller*"):
        pattern = r"start_lsn=\S+ cause=(\w+) total=([\d.]+)(us|ms|s)\b"
        for cause, value, unit in re.findall(pattern, path.read_text()):
            durations_ms[cause].append(float(value) * MILLISECONDS_PER_UNIT[unit])
    durations_ms.pop("create", None)
    return [f"{cause}:{len(values)}/{max(values):.0f}" for cause, values in durations_ms.items()]


def format_faults(output: str, directory: Path) -> str:
    report = json.loads(output)
    first_p99_us = max(window["p99_us"] for window in report["windows"] if window["start_s"] == 0)
    fields = ("longest_commit_gap_us", "claim_to_commit_us", "unaffected_p99_us")
    faults = [
        "/".join(format_number(fault[field], 1000) for field in fields)
        for fault in report["faults"]
    ]
    return (
        f"{report['failed_commits']},{report['longest_commit_gap_us'] / 1000:.0f},"
        f"{format_number(first_p99_us, 1000)},{report['cpu_steal_percent']:.1f},"
        f"{' '.join(faults)},{' '.join(list_reconfigurations(directory / 'output/logs'))}"
    )


@dataclass
class Section:
    cases: dict[str, str]
    columns: str = "case,run,output"
    format_output: Callable[[str, Path], str] = format_text


SEARCH_COLUMNS = "case,run,commits_per_s,highest_steal_percent,rate:worst_stream_p99_ms per trial"
LOAD_COLUMNS = ",".join(["run", *LOAD_FIELDS])
FAULT_COLUMNS = (
    "case,run,failed_commits,longest_pause_ms,first_window_p99_ms,cpu_steal_percent,"
    "pause_ms/claim_to_commit_ms/other_p99_ms per fault,cause:count/decision_to_serving_ms"
)
SECTIONS = {
    "disk": Section({
        "write": "fio --name=log --directory=$DIR --size=1g --rw=write --bs=2m --direct=1"
        " --sync=dsync --overwrite=1 --ramp_time=1 --time_based --runtime=2 | grep -o 'WRITE[^,]*'",
    }),
    "headline": Section(HEADLINE_CASES, SEARCH_COLUMNS, format_search),
    "latency": Section(LATENCY_CASES, f"series,rate,{LOAD_COLUMNS}", format_load),
    "variants": Section(VARIANT_CASES, f"case,{LOAD_COLUMNS}", format_load),
    "walkv": Section(WALKV_CASES, f"case,{LOAD_COLUMNS}", format_load),
    "apply": Section({"tmpfs": "scripts/measure-catch-up.sh --database-directory /dev/shm"}),
    "postgres": Section({
        "shared": f"{POSTGRES} --witness-flags=--capacity=4GiB 0 10000 20000 40000 60000 80000",
    }),
    "postgres-reserved": Section({
        "reserved": f"{POSTGRES} --standby-cores 6 20000 40000 60000"
        " --witness-flags='--capacity=4GiB --threads=4 --poll-duration=500us'",
    }),
    "postgres-reads": Section({
        "reads": "tools/postgres_bench/confirm_reads.py --directory $DIR --rounds 1",
    }),
    "failover": Section(
        {name: f"{RUN} workloads/{name}.toml" for name in FAILOVER_WORKLOADS},
        FAULT_COLUMNS,
        format_faults,
    ),
    "retention": Section({
        "half-load": f"{RETENTION} --rate 380000 --scenarios undisturbed bulk outage",
        "probe": "scripts/measure-read-interference.sh $DIR 4 380000 1m:0",
        "low-load": f"{RETENTION} --rate 150000 --scenarios undisturbed outage",
    }),
    "lagging-replica": Section({
        "40GB": f"{RETENTION} --rate 380000 --scenarios undisturbed lagging"
        " --witness-flags=--capacity=76GiB",
    }),
    "restart": Section({
        flags: f"journal-benchmark restart --retained {flags}"
        for flags in ("430GB", "430GB --compacted", "17TB")
    }),
    "fleet": Section({"fleet": f"{RUN} workloads/fleet.toml"}, FAULT_COLUMNS, format_faults),
}


def read_cpu_times() -> tuple[int, int]:
    """Returns the machine's total and steal time."""
    times = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    return sum(times), times[7]


def run_command(command: str, variables: dict[str, str]) -> tuple[int, str, str]:
    """Returns the exit status, standard output and standard error."""
    search_path = f"{SOURCE_DIRECTORY}/build/release/bin:{os.environ['PATH']}"
    with subprocess.Popen(
        ["timeout", "--signal=INT", "--kill-after=1m", COMMAND_TIMEOUT, "bash", "-c", command],
        cwd=SOURCE_DIRECTORY, env=os.environ | variables | {"PATH": search_path},
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
    ) as process:
        try:
            output, errors = process.communicate()
        except KeyboardInterrupt:
            # timeout has its own process group, and the command must stop its servers.
            process.send_signal(signal.SIGINT)
            process.communicate()
            raise
    return process.returncode, output, errors


def run_case(section: Section, command: str, arguments: argparse.Namespace) -> tuple[str, bool]:
    """Returns the figures of one run, and whether it was valid."""
    with tempfile.TemporaryDirectory(prefix="walwitness-", dir=arguments.directory) as directory:
        os.chmod(directory, 0o755)  # PostgreSQL may run as another user.
        os.sync()
        times_before = read_cpu_times()
        variables = {"DIR": directory, "BASELINE": str(arguments.baseline)}
        status, output, errors = run_command(command, variables)
        total, steal = (after - before for before, after in zip(times_before, read_cpu_times()))
        row = section.format_output(output, Path(directory)) if output else ""
    if section.format_output is format_text:
        row += f"; cpu_steal_percent={100 * steal / max(total, 1):.1f}"
    if status != 0:
        row += f",INVALID status={status}: {' '.join(errors.split())[-200:]}"
    return row, status == 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sections", nargs="+", choices=SECTIONS)
    parser.add_argument("--directory", type=Path, default="/var/tmp", help="on the disk under test")
    parser.add_argument("--baseline", type=lambda text: Path(text).resolve(),
                        help="a built checkout of the tag; without it, its cases are skipped")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--list", action="store_true", help="only print the commands")
    return parser.parse_args()


def measure_section(section: Section, arguments: argparse.Namespace) -> bool:
    """Returns whether every run was valid."""
    print(section.columns)
    validities = []
    for run_number in range(1, arguments.rounds + 1):
        for name, command in section.cases.items():
            if arguments.baseline or "$BASELINE" not in command:
                row, is_valid = run_case(section, command, arguments)
                print(f"{name},{run_number},{row}", flush=True)
                validities.append(is_valid)
    return all(validities)


def main() -> int:
    arguments = parse_arguments()
    sections = [SECTIONS[name] for name in arguments.sections]
    if arguments.list:
        for section in sections:
            print("\n".join(f"{name}: {command}" for name, command in section.cases.items()))
        return 0
    return 0 if all([measure_section(section, arguments) for section in sections]) else 1


if __name__ == "__main__":
    raise SystemExit(main())
