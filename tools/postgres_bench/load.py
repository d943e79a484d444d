"""Runs pgbench on several primaries at once, and reads its transaction logs."""

import math
import subprocess
import time
from pathlib import Path

from servers import POSTGRES_DIRECTORY, Primary

PGBENCH = str(POSTGRES_DIRECTORY / "pgbench")
INSERT_SCRIPT = Path(__file__).resolve().with_name("insert.sql")
WARM_UP_SECONDS = 1


def read_cpu_times() -> list[int]:
    """Returns the machine's total, idle and steal time."""
    times = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    return [sum(times), times[3] + times[4], times[7]]


def take_latencies(primary: Primary, begin_time: float = 0) -> list[int]:
    """Returns microseconds, counted from the scheduled start, per commit after `begin_time`."""
    [path] = primary.directory.glob("pgbench_log.*")
    rows = [line.split() for line in path.read_text().splitlines()]
    path.unlink()
    return [int(row[2]) for row in rows if int(row[4]) + int(row[5]) / 1e6 >= begin_time]


def find_percentile(latencies: list[int], percent: int) -> float:
    """Returns milliseconds."""
    return sorted(latencies)[len(latencies) * percent // 100] / 1000 if latencies else math.inf


def measure_open_loop(
    primaries: list[Primary], rate: int, client_count: int, seconds: int
) -> list[int]:
    """Offers `rate` commits/s to all primaries together, and returns the latencies."""
    flags = ["--no-vacuum", "--protocol=prepared", f"--file={INSERT_SCRIPT}", "--log"]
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
    return [latency for primary in primaries for latency in take_latencies(primary, begin_time)]
