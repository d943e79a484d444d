#!/usr/bin/python3
"""Measures the commit latency of the same PostgreSQL primaries with no standby, with one
`pg_receivewal --synchronous` each, and with one log host for all. The modes alternate.
A log host is measured with walwitness.confirm_reads on, the default, and off."""

import argparse
import contextlib
import itertools
import os
from collections.abc import Callable
from functools import partial
from pathlib import Path

import servers
from load import Load, measure_load
from servers import Deployment, Primary, StandbyResources, run_in_parallel

MODES = ("none", "pg_receivewal", "witness")
COLUMNS = "mode offered_per_s commits_per_s p50_us p99_us same_segment_p99_us busy_% steal_%"

EnterMode = Callable[[], contextlib.AbstractContextManager[None]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("rates", type=int, nargs="+", help="commits/s in all; 0 is one serial client")
    add_option("--directory", type=Path, required=True, help="on the disk under test")
    add_option("--primary-directory", type=Path, default=Path("/dev/shm"))
    add_option("--primaries", type=int, default=40)
    add_option("--clients", type=int, default=16, help="per primary")
    add_option("--seconds", type=int, default=3, help="measured time per rate")
    add_option("--rounds", type=int, default=3)
    add_option("--mode", dest="modes", action="append", choices=MODES, help="default: all")
    add_option("--witness-flags", action="append", help="of `serve`; repeat to compare settings")
    add_option("--standby-cores", type=int, default=0, help="reserved; 0 shares all cores")
    add_option("--no-recycling", action="store_true", help="primaries create each WAL segment")
    return parser.parse_args()


def start_primaries(
    arguments: argparse.Namespace, directory: Path, cleanup: contextlib.ExitStack
) -> list[Primary]:
    primaries = [Primary(directory, port) for port in servers.choose_ports(arguments.primaries)]

    def prepare_primary(index: int) -> None:
        primary = primaries[index]
        primary.start_server(cleanup)
        primary.switch_segments(1 if arguments.no_recycling else servers.RECYCLED_SEGMENT_COUNT)
        # Independent primaries do not reach the end of a segment at the same time.
        primary.write_wal(servers.SEGMENT_BYTES * index // len(primaries))

    run_in_parallel(prepare_primary, range(len(primaries)))
    return primaries


def prepare_modes(
    arguments: argparse.Namespace,
    primaries: list[Primary],
    resources: StandbyResources,
    deployment: Deployment,
) -> dict[str, EnterMode]:
    modes: dict[str, EnterMode] = {}
    for mode in arguments.modes or MODES:
        if mode == "none":
            modes[mode] = contextlib.nullcontext
        elif mode == "pg_receivewal":
            modes[mode] = partial(servers.use_pg_receivewal, primaries, resources)
        else:
            for index, flags in enumerate(arguments.witness_flags or [""]):
                name = f"witness-{index}"
                deployment.start_log_host(name, resources, flags.split())
                modes[name] = partial(deployment.use_log_host, primaries, name)
    return modes


def measure_rates(arguments: argparse.Namespace, primaries: list[Primary], mode: str) -> None:
    settings = ("on", "off") if mode.startswith("witness") else ("on",)
    for rate, confirm_reads in itertools.product(arguments.rates, settings):
        if not arguments.no_recycling:
            run_in_parallel(Primary.recycle_space, primaries)
        os.sync()
        load = Load(rate, arguments.clients if rate else 1, arguments.seconds, confirm_reads)
        name = mode if confirm_reads == "on" else f"{mode}-off"
        print(name, rate, *measure_load(primaries if rate else primaries[:1], load), flush=True)


def main() -> None:
    arguments = parse_arguments()
    cpus = sorted(os.sched_getaffinity(0))
    resources = StandbyResources(arguments.directory, cpus[: arguments.standby_cores] or cpus)
    os.sched_setaffinity(0, cpus[arguments.standby_cores:])
    with contextlib.ExitStack() as cleanup:
        directory = cleanup.enter_context(servers.create_directory(arguments.primary_directory))
        primaries = start_primaries(arguments, directory, cleanup)
        modes = prepare_modes(arguments, primaries, resources, Deployment(directory, cleanup))
        print(COLUMNS)
        for _ in range(arguments.rounds):
            for mode, enter_mode in modes.items():
                with enter_mode():
                    measure_rates(arguments, primaries, mode)


if __name__ == "__main__":
    main()
