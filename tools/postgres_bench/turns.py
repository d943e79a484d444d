"""Runs one turn of pgbench against one primary, checks its result, and sums up the turns."""

import os
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from load import PGBENCH, find_percentile, read_cpu_times, take_transactions
from servers import WORKLOAD_DIRECTORY, Primary

# These exclude the first statements of new sessions, and the exit of the first clients.
WARM_UP_SECONDS = 0.3
COOL_DOWN_SECONDS = 0.1
MAX_THREAD_COUNT = 8
SAMPLE_INTERVAL_SECONDS = 0.01

# By workload: a query that returns the number of committed transactions if the data is consistent.
TRANSFER_COUNT = """SELECT count(*) FROM transfer
    HAVING (SELECT sum(balance) FROM account) = 0 AND (SELECT count(*) FROM entry) = 2 * count(*)"""
COUNT_QUERIES = {
    "insert": "SELECT count(*) FROM payment",
    "transfer": TRANSFER_COUNT,
    "transfer-pipeline": TRANSFER_COUNT,
    "transfer-statement": TRANSFER_COUNT,
    "read": None,
}
WAIT_EVENTS = """SELECT array_agg(coalesce(wait_event_type || ':' || wait_event, 'CPU'))
    FROM pg_stat_activity WHERE application_name = 'pgbench'"""


@dataclass(frozen=True)
class Load:
    workload: str
    client_count: int
    # Transactions per second of an open loop, or 0 for a closed one.
    rate: int


@dataclass
class Turns:
    """The sums over the turns of one variant."""

    seconds: float = 0
    latencies: list[int] = field(default_factory=list)
    worst_p99_ms: float = 0
    cpu_times: list[int] = field(default_factory=lambda: [0, 0, 0])
    wait_events: Counter[str] = field(default_factory=Counter)

    def collect_figures(self, name: str) -> dict[str, float]:
        total, idle, steal = self.cpu_times
        return {
            name: len(self.latencies) / self.seconds,
            f"{name}_p50": find_percentile(self.latencies, 50),
            f"{name}_p99": find_percentile(self.latencies, 99),
            f"{name}_worst_p99": self.worst_p99_ms,
            f"{name}_cores": (total - idle - steal) / total * (os.cpu_count() or 1),
        }

    def split_mean_latency(self) -> dict[str, float]:
        """Returns the microseconds that a transaction of a closed loop spends in each state."""
        scale = sum(self.latencies) / len(self.latencies) / self.wait_events.total()
        return {event: count * scale for event, count in self.wait_events.most_common()}


def sample_wait_events(primary: Primary, pgbench: subprocess.Popen[bytes], client_count: int
                       ) -> Counter[str]:
    samples = []
    while pgbench.poll() is None:
        events = primary.run_query(WAIT_EVENTS) or []
        samples += [events] if len(events) == client_count else []
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    warm_up_count = int(WARM_UP_SECONDS / SAMPLE_INTERVAL_SECONDS)
    return Counter(event for events in samples[warm_up_count:] for event in events)


def run_turn(primary: Primary, options: str, load: Load, *, seconds: int, log_directory: Path,
             has_samples: bool, turns: Turns) -> None:
    """Adds to `turns`. `options` are the connection options of the clients."""
    flags = [f"--file={WORKLOAD_DIRECTORY / load.workload}.sql", "--protocol=prepared", "--log"]
    flags += [f"--client={load.client_count}", f"--jobs={min(load.client_count, MAX_THREAD_COUNT)}"]
    flags += ["--no-vacuum", f"--time={seconds}", *([f"--rate={load.rate}"] if load.rate else [])]
    conninfo = f"{primary.conninfo} options='{options}'"
    command = primary.machine.pin_command(PGBENCH, *flags, conninfo)
    times_before = read_cpu_times()
    with subprocess.Popen(command, cwd=log_directory, stdout=subprocess.DEVNULL) as pgbench:
        if has_samples:
            turns.wait_events += sample_wait_events(primary, pgbench, load.client_count)
    times = zip(turns.cpu_times, times_before, read_cpu_times())
    turns.cpu_times = [total + after - before for total, before, after in times]
    if pgbench.returncode != 0:
        raise RuntimeError(f"pgbench exited with status {pgbench.returncode}")

    transactions = take_transactions(log_directory)
    if count_query := COUNT_QUERIES[load.workload]:
        if (row_count := primary.run_query(count_query)) != len(transactions):
            raise RuntimeError(f"{primary.name} has row_count={row_count} consistent rows after "
                               f"{len(transactions)} transactions")
    begin_time = min(transactions)[0] + WARM_UP_SECONDS
    end_time = max(transactions)[0] - COOL_DOWN_SECONDS
    latencies = [latency for when, latency in transactions if begin_time <= when < end_time]
    turns.seconds += end_time - begin_time
    turns.latencies += latencies
    turns.worst_p99_ms = max(turns.worst_p99_ms, find_percentile(latencies, 99))
