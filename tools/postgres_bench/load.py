"""Runs pgbench on several primaries at once, and summarizes its transaction logs."""

import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from servers import POSTGRES_DIRECTORY, Primary

ROW_BYTES = 1400
WARM_UP_SECONDS = 1


@dataclass
class Load:
    rate: int  # Commits per second on all primaries together; 0 is a closed loop.
    client_count: int  # Per primary.
    seconds: int
    confirm_reads: str  # The value of walwitness.confirm_reads.


def read_cpu_times() -> list[int]:
    """Returns the machine's total, idle and steal time."""
    times = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    return [sum(times), times[3] + times[4], times[7]]


def start_pgbench(primary: Primary, load: Load, primary_count: int) -> "subprocess.Popen[bytes]":
    script = f"INSERT INTO payment VALUES (repeat('x', {ROW_BYTES}))"
    (primary.directory / "insert.sql").write_text(script)
    flags = ["--no-vacuum", "--protocol=prepared", "--file=insert.sql", "--log"]
    flags += [f"--client={load.client_count}", f"--time={WARM_UP_SECONDS + load.seconds}"]
    flags += [f"--rate={load.rate / primary_count}"] if load.rate else []
    conninfo = f"{primary.conninfo} options='-c walwitness.confirm_reads={load.confirm_reads}'"
    command = [str(POSTGRES_DIRECTORY / "pgbench"), *flags, conninfo]
    return subprocess.Popen(command, cwd=primary.directory, stdout=subprocess.DEVNULL)


def take_latencies(primary: Primary, begin_time: float, end_time: float) -> list[int]:
    """Returns microseconds, counted from the scheduled start, per commit that ended in time."""
    [path] = primary.directory.glob("pgbench_log.*")
    rows = [line.split() for line in path.read_text().splitlines()]
    path.unlink()
    return [int(row[2]) for row in rows if begin_time <= int(row[4]) + int(row[5]) / 1e6 < end_time]


def format_percentile(latencies: list[int], percent: int) -> str:
    return str(sorted(latencies)[len(latencies) * percent // 100]) if latencies else "-"


def measure_load(primaries: list[Primary], load: Load) -> list[str]:
    """Returns commits/s, p50, p99, the p99 of the primaries that stayed in one WAL segment, and
    the percentages of busy and stolen CPU time."""
    segment_numbers = [primary.get_segment_number() for primary in primaries]
    end_time = time.time() + WARM_UP_SECONDS + load.seconds
    begin_time = end_time - load.seconds
    processes = [start_pgbench(primary, load, len(primaries)) for primary in primaries]
    time.sleep(max(0, begin_time - time.time()))
    times_before = read_cpu_times()
    time.sleep(max(0, end_time - time.time()))
    total, idle, steal = (after - before for before, after in zip(times_before, read_cpu_times()))
    if any([process.wait() for process in processes]):
        raise RuntimeError("pgbench failed")
    latencies: list[int] = []
    same_segment_latencies: list[int] = []
    for primary, segment_number in zip(primaries, segment_numbers):
        primary_latencies = take_latencies(primary, begin_time, end_time)
        latencies += primary_latencies
        if primary.get_segment_number() == segment_number:
            same_segment_latencies += primary_latencies
    return [
        str(len(latencies) // load.seconds),
        format_percentile(latencies, 50),
        format_percentile(latencies, 99),
        format_percentile(same_segment_latencies, 99),
        f"{100 * (total - idle - steal) / total:.0f}",
        f"{100 * steal / total:.1f}",
    ]
