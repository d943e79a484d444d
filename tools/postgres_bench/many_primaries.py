#!/usr/bin/python3
"""Finds the commits/s at which PostgreSQL primaries have a median latency of 2 ms: with no standby,
with one `pg_receivewal --synchronous` each and no module, and with one log host for all. Prints
each trial to stderr, and one line of FIELD=NUMBER."""

import argparse
import contextlib
import math
import os
import sys
from collections.abc import Callable
from pathlib import Path

import servers
from load import find_percentile, measure_open_loop
from servers import Machine, Primary, run_in_parallel
from synchronous_standbys import Deployment, use_pg_receivewal

LATENCY_LIMIT_MS = 2
FIRST_RATE = 40000
MIN_RATE = 2500
BISECTION_COUNT = 2
RECYCLED_SEGMENT_COUNT = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("--directory", type=Path, required=True, help="on the disk under test")
    add_option("--primary-directory", type=Path, default=Path("/dev/shm"))
    add_option("--primaries", type=int, default=40)
    add_option("--clients", type=int, default=16, help="per primary")
    add_option("--seconds", type=int, default=3, help="measured time per trial")
    add_option("--witness-flags", default="", help="of `serve`")
    add_option("--standby-cores", type=int, default=0, help="reserved; 0 shares all cores")
    return parser.parse_args()


def start_primaries(count: int, machine: Machine, cleanup: contextlib.ExitStack) -> list[Primary]:
    primaries = [Primary(machine, port) for port in servers.choose_ports(count)]

    def prepare_primary(index: int) -> None:
        primary = primaries[index]
        primary.start_server(cleanup)
        primary.switch_segments(RECYCLED_SEGMENT_COUNT)
        # Independent primaries do not reach the end of a segment at the same time.
        primary.write_wal(servers.SEGMENT_BYTES * index // count)

    run_in_parallel(prepare_primary, range(count))
    return primaries


def search_rate(measure_median: Callable[[int], float]) -> tuple[float, float]:
    """Returns the rate at the limit, interpolated between the two nearest trials, and the median
    at FIRST_RATE."""
    medians: dict[int, float] = {}
    low_rate, high_rate, rate = 0, 0, FIRST_RATE
    remaining_count = BISECTION_COUNT + 1
    while remaining_count > 0:
        medians[rate] = measure_median(rate)
        if medians[rate] <= LATENCY_LIMIT_MS:
            low_rate = rate
        else:
            high_rate = rate
        if low_rate and high_rate:
            remaining_count -= 1
            rate = round(math.sqrt(low_rate * high_rate))
        else:
            rate = rate * 2 if low_rate else rate // 2
        if rate < MIN_RATE:
            raise SystemExit(f"the median exceeds {LATENCY_LIMIT_MS} ms at rate={high_rate}")
    share = (LATENCY_LIMIT_MS - medians[low_rate]) / (medians[high_rate] - medians[low_rate])
    return low_rate + share * (high_rate - low_rate), medians[FIRST_RATE]


def main() -> None:
    arguments = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    standby_machine = Machine(arguments.directory, cpus[: arguments.standby_cores] or cpus)
    os.sched_setaffinity(0, cpus[arguments.standby_cores:])
    with contextlib.ExitStack() as cleanup:
        directory = cleanup.enter_context(servers.create_directory(arguments.primary_directory))
        machine = Machine(directory, cpus[arguments.standby_cores:])
        primaries = start_primaries(arguments.primaries, machine, cleanup)

        def measure_median(rate: int) -> float:
            run_in_parallel(Primary.recycle_space, primaries)
            os.sync()
            latencies = measure_open_loop(primaries, rate, arguments.clients, arguments.seconds)
            median, tail = (find_percentile(latencies, percent) for percent in (50, 99))
            print(f"rate={rate} p50={median} p99={tail}", file=sys.stderr)
            return median

        alone_rate, _ = search_rate(measure_median)
        with use_pg_receivewal(primaries, standby_machine):
            receivewal_rate, receivewal_median = search_rate(measure_median)
        deployment = Deployment(directory, cleanup)
        flags = ["--capacity=1GiB", *arguments.witness_flags.split()]
        deployment.start_log_host(standby_machine, flags)
        run_in_parallel(deployment.attach_primary, primaries)
        rate, median = search_rate(measure_median)
    print(f"k={rate / 1000:.1f} receivewal_k={receivewal_rate / 1000:.1f}",
          f"over_receivewal={rate / receivewal_rate:.2f} p50={median}",
          f"receivewal_p50={receivewal_median} alone_k={alone_rate / 1000:.1f}",
          f"alone_over_receivewal={alone_rate / receivewal_rate:.2f}")


if __name__ == "__main__":
    main()
