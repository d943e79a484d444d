#!/usr/bin/python3
"""Runs the cases of docs/performance.md alternately, and prints one line per run.

A case is a name, a pattern such as 'backlog-*', or NAME@RATE, which replaces its --rate. A failed
or invalid run is printed too, and sets the exit status. docs/benchmarking.md defines the fields.
"""

import argparse
import fnmatch
import json
import os
import re
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any

COMMAND_TIMEOUT = "10m"
INFINITE_MICROSECONDS = 1e308

# Each command runs in bash, in the checkout. $DIR is an empty directory on the disk under test.
# $WAL is the file of the workload $WAL_WORKLOAD, which all runs share.
WITNESS = "walwitness-bench witness --json --directory $DIR --window 2s"
# From 150,000 commits/s, such a run writes more than the journal's capacity.
LOAD = f"{WITNESS} --duration 20s --witness-flags='--capacity 4GiB'"
GENERATE_WAL = "(test -s $WAL || scripts/generate-pgbench-wal.sh $WAL 48000 $WAL_WORKLOAD)"
POSTGRES_LOAD = f"{GENERATE_WAL} && {LOAD} --postgres-wal $WAL"
# The primaries poll, as the probe's do. On loopback, the log host would pay for waking them.
POLLING = "--poll-duration 500us"
# What users run: PostgreSQL's protocol with TLS.
HOST = f"{POSTGRES_LOAD} --tls {POLLING}"
QUIET_STREAMS = "--idle-streams 10 --idle-rate 200"
# No controller moves the standbys of the failed host, so their backlog needs the larger capacity.
TWO_WITNESSES = POSTGRES_LOAD.replace("--capacity 4GiB", "--capacity 16GiB")
# On 8 threads, the primaries delay their commits while they send the returning host its backlog.
TWO_WITNESSES += " --tls --threads 14"
TWO_WITNESSES += " --rate 400000 --witnesses 2 --fault-at 2s --fault-for 2s"
PROBE = "walwitness-bench probe --json --directory $DIR --window 2s"
RUN = "walwitness-bench run --json --directory $DIR"
POSTGRES = "tools/postgres_bench/single_primary.py --directory $DIR"
SEARCH = "--rate 800000 --search --trials 1"
SERIAL = "--duration 5s --streams 1 --arrival closed --concurrency 1"
# The load threads compress.
LEDGER = "--payload ledger --threads 16"
FAILOVER_WORKLOADS = """failover-primary failover-peak failover-40-primaries failover-silent
    failover-log-host witness-restart planned-changes flapping-link control-plane-loss
    two-witnesses""".split()

CASES = {
    "disk": "fio --name=log --directory=$DIR --size=1g --rw=write --bs=2m --direct=1 --sync=dsync"
    " --overwrite=1 --ramp_time=1 --time_based --runtime=2 | grep -o 'WRITE[^,]*'",
    "headline": f"{LOAD} {SEARCH}",
    "headline-probe": f"{PROBE} --duration 20s {SEARCH}",
    "headline-tls": f"{LOAD} {SEARCH} --tls",
    "headline-ledger": f"{LOAD} {SEARCH} {LEDGER}",
    "headline-pg": f"{POSTGRES_LOAD} {SEARCH}",
    "load": f"{LOAD} --rate 1000000",
    "probe": f"{PROBE} --duration 20s --rate 1000000",
    "tls": f"{LOAD} --rate 1000000 --tls",
    "ledger": f"{LOAD} --rate 1600000 {LEDGER}",
    "pg": f"{POSTGRES_LOAD} --rate 1000000",
    "pg-tls": f"{POSTGRES_LOAD} --rate 1000000 --tls",
    "host-peak": f"{HOST} --rate 1600000",
    "host-direct": f"{HOST} --rate 1600000 --no-compress-wal",
    "host-sixty": f"{HOST} --rate 2400000 --streams 60 --threads 10",
    "host-probe": f"{GENERATE_WAL} && {PROBE} --duration 20s --rate 1600000 --postgres-wal $WAL"
    " --tls --group-writer --lanes 10",
    "host-native": f"{LOAD} --tls --rate 1600000 {LEDGER}",
    # The bytes of host-native, without the 7 cores that its nodes spend on LZ4.
    "host-native-bytes": f"{LOAD} --tls {POLLING} --rate 1600000 --record-size 780"
    " --compression none",
    "host-skew": f"{HOST} --rate 800000 --stream-skew 1.0",
    # Each stream needs room for a WAL segment, so this case has the default capacity.
    "host-streams": f"{GENERATE_WAL} && {WITNESS} --duration 20s --postgres-wal $WAL --tls"
    f" {POLLING} --rate 400000 --streams 400 --threads 10",
    "host-control": f"{HOST} --rate 400000 {QUIET_STREAMS}",
    "host-bulk": f"{HOST} --rate 400000 {QUIET_STREAMS} --bulk-streams 2",
    "host-bursts": f"{HOST} --rate 800000 {QUIET_STREAMS} --arrival bursty",
    "host-overload": f"{HOST} --rate 3200000 {QUIET_STREAMS}",
    "host-light": f"{HOST} --rate 100000",
    "host-kill": f"{TWO_WITNESSES} --fault kill",
    "host-freeze": f"{TWO_WITNESSES} --fault freeze",
    "idle": f"{WITNESS} --duration 10s --streams 1000 --rate 1",
    "uneven-skew": f"{LOAD} --rate 800000 --stream-skew 1.0",
    "uneven-bursts": f"{LOAD} --rate 800000 --arrival bursty",
    "uneven-quiet": f"{LOAD} --rate 800000 --idle-streams 960",
    "uneven-bulk": f"{LOAD} --rate 400000 --bulk-streams 2",
    "uneven-4mb": f"{LOAD} --rate 400000 --bulk-streams 2 --bulk-record-size 4MB --bulk-rate 20",
    "uneven-overload": f"{LOAD} --rate 3000000 --idle-streams 10 --idle-rate 200",
    "backlog-fill": f"{HOST} --rate 400000 --stream-skew 0.5 --offline-streams 40 --offline-at 2s"
    " --offline-for 17s",
    "backlog-local": HOST.replace("--capacity 4GiB", "--capacity 16GiB") + " --rate 400000"
    " --stream-skew 0.5 --offline-streams 40 --offline-at 2s --offline-for 8s",
    "backlog-quiet": f"{WITNESS} --rate 2000 --offline-streams 1 --offline-preload 2GB"
    " --stream-cap 4GB --offline-at 0s --offline-for 1s --duration 11s",
    "read-interference": "scripts/measure-read-interference.sh $DIR 4 380000 1m:0",
    "serial": f"{WITNESS} {SERIAL}",
    "serial-probe": f"{PROBE} {SERIAL}",
    "walkv-single": f"{RUN} workloads/single-primary.toml",
    "walkv-serial": f"{RUN} workloads/serial-client.toml",
    "walkv-forty": f"{RUN} workloads/forty-primaries.toml",
    "walkv-mixed": f"{RUN} workloads/mixed-traffic.toml",
    "walkv-apply": "scripts/measure-catch-up.sh --database-directory /dev/shm",
    **{
        f"primary-insert-{clients}-{disk}":
        f"{POSTGRES} insert --clients {clients} --flush-us {flush_us}"
        for disk, flush_us in {"disk": 0, "200us": 200, "800us": 800}.items()
        for clients in (1, 16, 64, 256)
    },
    **{
        f"primary-{workload}-{clients}-rtt{round_trip_us}":
        f"{POSTGRES} {workload} --clients {clients} --flush-us 200 --round-trip-us {round_trip_us}"
        for workload in ("transfer", "transfer-pipeline", "transfer-statement", "read")
        for round_trip_us in (200, 1000) for clients in (1, 16)
    },
    "primary-peak": f"{POSTGRES} insert --clients 256 --rate 40000 --variants alone receivewal on",
    **{
        f"primary-parallel-{clients}-{disk}":
        f"{POSTGRES} insert --clients {clients} --flush-us {flush_us} --variants parallel {other}"
        for disk, flush_us in {"disk": 0, "200us": 200, "800us": 800}.items()
        for clients, other in {1: "receivewal", 16: "alone", 64: "alone",
                               256: "alone --rate 40000"}.items()
    },
    "postgres-commits": "tools/postgres_bench/many_primaries.py --directory $DIR",
    "restart": "journal-benchmark restart --retained 430GB",
    "restart-17tb": "journal-benchmark restart --retained 17TB",
    **{
        f"fault-{name.removeprefix('failover-')}": f"{RUN} workloads/{name}.toml"
        for name in FAILOVER_WORKLOADS
    },
    "fleet": f"{RUN} workloads/fleet.toml",
}

Figures = dict[str, float | list[float] | None]


def convert_to_milliseconds(microseconds: float) -> float:
    return float("inf") if microseconds >= INFINITE_MICROSECONDS else microseconds / 1000


def find_highest_latency(rows: list[dict[str, Any]], field: str) -> float | None:
    latencies = [convert_to_milliseconds(row[field]) for row in rows if row.get(field) is not None]
    return max(latencies, default=None)


def collect_latency_figures(report: dict[str, Any]) -> Figures:
    """Leaves out the bulk streams, whose latency is not the subject of any case."""
    groups = [group for group in report["groups"] if group["name"] != "bulk"]
    busy_groups = [group for group in groups if group["name"] != "idle"]
    figures: Figures = {
        "k": sum(group["commits_per_s"] for group in groups) / 1000,
        "p50": find_highest_latency(busy_groups, "p50_us"),
        "p99": find_highest_latency(busy_groups, "worst_stream_p99_us"),
        "win": find_highest_latency(groups, "worst_window_p99_us"),
        "fail": report["failed_commits"] or None,
        "timedout": sum(group.get("late_commits_per_s", 0) for group in groups) / 1000 or None,
    }
    if figures["win"] is None:
        # Release 0.1.0 has windows only per group.
        windows = [window for window in report["windows"] if window["group"] != "bulk"]
        figures["groupwin"] = find_highest_latency(windows, "p99_us")
    for group in report["groups"]:
        if group["name"] == "idle":
            figures["quiet"] = find_highest_latency([group], "p99_us")
        elif group["name"] == "bulk":
            figures["bulk"] = group["mb_per_s"]
    return figures


def collect_figures(report: dict[str, Any], errors: str) -> Figures:
    figures = collect_latency_figures(report)
    figures["cpu"] = report["witness_cpu_cores"]
    figures["rss"] = report["witness_rss_mb"]
    figures["bench"] = report["bench_cpu_cores"]
    figures["late"] = find_highest_latency([report], "send_delay_p99_us")
    if "compressed WAL" in report["labels"]:
        figures["sent"] = report.get("replica_bytes_per_log_byte")
        figures["lag"] = find_highest_latency([report], "replica_lag_p99_us")
    if "both witnesses on one device" in report["labels"]:
        figures["gap"] = find_highest_latency([report], "longest_commit_gap_us")
    if "trials" in report:
        figures["k"] = report["headline_commits_per_s"] / 1000
    if "acknowledged_writes" in report:
        figures["p999"] = find_highest_latency([report], "p999_us")
        figures["gap"] = find_highest_latency([report], "longest_commit_gap_us")
        pauses = [fault["longest_commit_gap_us"] or 0 for fault in report.get("faults") or []]
        figures["pauses"] = [convert_to_milliseconds(pause) for pause in pauses] or None
    if (report.get("compression_ratio") or 0) > 1.05:
        figures["ratio"] = report["compression_ratio"]
    if any(group["name"] == "offline" for group in report["groups"]):
        figures |= {
            "broken": report.get("broken_slots", errors.count(" is broken: ")),
            "live": report.get("first_break_live_ratio"),
            "written": report["disk_bytes_per_log_byte"],
            "read": report.get("catch_up_loaded_mb_per_s"),
        }
    figures["steal"] = max(trial["cpu_steal_percent"] for trial in report.get("trials", [report]))
    return figures


def format_figure(value: float | list[float]) -> str:
    if isinstance(value, list):
        return "/".join(map(format_figure, value))
    return f"{value:.0f}" if value >= 100 else f"{round(value, 2):.3g}"


def format_phases(report: dict[str, Any]) -> list[str]:
    """Returns a line for the phases of a commit, and one for the threads."""
    phases = [
        "{phase}={p50_us}/{p99_us}/{slowest_mean_us}".format(**row) for row in report["phases"]
    ]
    thread_format = "{thread}*{count}={work_percent:.0f}/{polling_percent:.0f}"
    thread_format += "/{run_queue_percent:.0f}"
    return [" ".join(phases), " ".join(thread_format.format(**row) for row in report["threads"])]


def format_output(output: str, errors: str, steal_percent: float) -> str:
    if not output.startswith("{"):
        lines = [" ".join(line.split()) for line in output.splitlines()]
        return f"{'; '.join(lines)} steal={format_figure(steal_percent)}"
    report = json.loads(output)
    figures = collect_figures(report, errors).items()
    line = " ".join(f"{key}={format_figure(value)}" for key, value in figures if value is not None)
    return "\n  ".join([line, *format_phases(report)]) if "phases" in report else line


def read_cpu_times() -> tuple[int, int]:
    """Returns the machine's total and steal time."""
    times = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    return sum(times), times[7]


def run_command(command: str, checkout: Path, directory: str) -> tuple[int, str, str]:
    """Returns the exit status, standard output and standard error."""
    search_path = f"{checkout}/build/release/bin:{os.environ['PATH']}"
    with subprocess.Popen(
        ["timeout", "--signal=INT", "--kill-after=1m", COMMAND_TIMEOUT, "bash", "-c", command],
        cwd=checkout, env=os.environ | {"DIR": directory, "PATH": search_path},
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


def run_case(command: str, checkout: Path, parent_directory: Path) -> tuple[str, bool]:
    """Returns the figures of one run, and whether it was valid."""
    with tempfile.TemporaryDirectory(prefix="walwitness-", dir=parent_directory) as directory:
        os.chmod(directory, 0o755)  # PostgreSQL may run as another user.
        os.sync()
        times_before = read_cpu_times()
        status, output, errors = run_command(command, checkout, directory)
        total, steal = (after - before for before, after in zip(times_before, read_cpu_times()))
    line = format_output(output, errors, 100 * steal / max(total, 1))
    if status != 0:
        line += f" INVALID: {' '.join(errors.split())[-80:]}"
    return line, status == 0


def apply_flags(command: str, flags: list[str]) -> str:
    """Replaces or adds each NAME=VALUE as a flag. Flags for the witness add to the case's own."""
    for name, _, value in (flag.partition("=") for flag in flags):
        if name == "witness-flags" and "--witness-flags='" in command:
            command = command.replace("--witness-flags='", f"--witness-flags='{value} ")
        else:
            command = re.sub(rf" --{re.escape(name)} [^-\s]\S*", "", command)
            command += f" --{name}='{value}'" if value else f" --{name}"
    return command


def select_cases(patterns: list[str], flags: list[str]) -> dict[str, str]:
    commands = {}
    for pattern in patterns:
        name_pattern, separator, rate = pattern.partition("@")
        names = fnmatch.filter(CASES, name_pattern)
        if not names:
            raise SystemExit(f"no case matches '{name_pattern}'; the cases are {' '.join(CASES)}")
        rate_flags = [f"rate={rate.replace('k', '000')}"] if rate else []
        for name in names:
            commands[name + separator + rate] = apply_flags(CASES[name], flags + rate_flags)
    return commands


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--directory", type=Path, default="/var/tmp", help="on the disk under test")
    parser.add_argument("--checkout", type=Path, action="append",
                        help="a built checkout, by default this one; several alternate")
    parser.add_argument("--flag", action="append", default=[], metavar="NAME=VALUE",
                        help="replaces or adds a flag of every case, as in --flag duration=5s")
    parser.add_argument("--wal", choices=["tpcb", "ledger"], default="tpcb",
                        help="the workload whose WAL the synthetic PostgreSQL primaries repeat")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--list", action="store_true", help="only print the commands")
    return parser.parse_args()


def run_rounds(
    commands: dict[str, str], checkouts: list[Path], directory: Path, round_count: int
) -> int:
    """Prints each run, and returns the exit status."""
    exit_status = 0
    for _ in range(round_count):
        for name, command in commands.items():
            for checkout in checkouts:
                line, is_valid = run_case(command, checkout, directory)
                prefix = f"{checkout.name}: " if len(checkouts) > 1 else ""
                print(f"{prefix}{name} {line}", flush=True)
                exit_status |= not is_valid
    return exit_status


def main() -> int:
    arguments = parse_arguments()
    commands = select_cases(arguments.cases, arguments.flag)
    if arguments.list:
        print("\n".join(f"{name}: {command}" for name, command in commands.items()))
        return 0
    checkouts = [path.resolve() for path in arguments.checkout or [Path(__file__).parent / ".."]]
    with tempfile.TemporaryDirectory(prefix="walwitness-") as wal_directory:
        os.environ.update(WAL=f"{wal_directory}/wal", WAL_WORKLOAD=arguments.wal)
        return run_rounds(commands, checkouts, arguments.directory, arguments.rounds)


if __name__ == "__main__":
    raise SystemExit(main())
