"""Runs pgbench on several primaries at once, and reads its transaction logs."""

import math
import subprocess
import time
from pathlib import Path

from servers import POSTGRES_DIRECTORY, WORKLOAD_DIRECTORY, Primary

PGBENCH = str(POSTGRES_DIRECTORY / "pgbench")
WARM_UP_SECONDS = 1


def read_cpu_times() -> list[int]:
    """Returns the machine's total, idle and steal time."""
    times = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    return [sum(times), times[3] + times[4], times[7]]


def take_transactions(directory: Path) -> list[tuple[float, int]]:
    """Deletes pgbench's logs. Returns each transaction's end time, and its latency in microseconds
    from the scheduled start."""
    transactions = []
    for path in directory.glob("pgbench_log.*"):
        rows = map(str.split, path.read_text().splitlines())
        transactions += [(int(row[4]) + int(row[5]) / 1e6, int(row[2])) for row in rows]
        path.unlink()
    return transactions


def find_percentile(latencies: list[int], percent: int) -> float:
    """Returns milliseconds."""
    return sorted(latencies)[len(latencies) * percent // 100] / 1000 if latencies else math.inf


def measure_open_loop(
    primaries: list[Primary], rate: int, client_count: int, seconds: int
) -> list[int]:
    """Offers `rate` commits/s to all primaries together, and returns the latencies."""
    flags = ["--no-vacuum", "--protocol=prepared", f"--file={WORKLOAD_DIRECTORY}/insert.sql"]
    flags += ["--log"]
    flags += [f"--client={client_count}", f"--time={WARM_UP_SECONDS + seconds}"]
    flags += [f"--rate={rate / len(primaries)}"]
    begin_time = time.time() + WARM_UP_SECONDS
    processes = [
        subprocess.Popen([PGBENCH, *flags, primary.conninfo], cwd=primary.directory,
                         stdout=subprocess.DEVNULL)
        for primary in primaries
    ]
    if any([process.wait() for process in processes]):
        raise RuntimeError("pgbench failed")
    return [latency for primary in primaries
            for end_time, latency in take_transactions(primary.directory) if end_time >= begin_time]
