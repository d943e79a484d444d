#!/usr/bin/python3
"""Compares closed-loop pgbench clients of two equal primaries. One has `pg_receivewal
--synchronous` and no module. The other has a log host, and runs with walwitness.confirm_reads on
and off. The three alternate in short turns. Prints one line of FIELD=NUMBER."""

import argparse
import contextlib
import os
import random
import statistics
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

import servers
from load import INSERT_SCRIPT, PGBENCH, find_percentile, read_cpu_times, take_latencies
from servers import Deployment, Primary, StandbyResources

# A disk's latency drifts within seconds, by more than the variants differ.
TURN_FLAGS = {
    "select-only": ["--builtin=select-only", "--time=1"],
    "tpcb-like": ["--builtin=tpcb-like", "--transactions=200"],
    "insert": [f"--file={INSERT_SCRIPT}", "--transactions=1000"],
}


@dataclass
class Variant:
    primary: Primary
    options: str
    rates: list[float] = field(default_factory=list)
    latencies: list[int] = field(default_factory=list)
    busy_cores: list[float] = field(default_factory=list)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_option = parser.add_argument
    add_option("workload", choices=TURN_FLAGS)
    add_option("--directory", type=Path, required=True, help="on the disk under test")
    add_option("--primary-directory", type=Path, help="default: --directory")
    add_option("--clients", type=int, default=1)
    add_option("--seconds", type=int, default=20, help="of all turns together")
    add_option("--witness-flags", default="", help="of `serve`")
    add_option("--variant", action="append", default=[], metavar="NAME=OPTIONS",
               help="a further one with the log host, and these connection options")
    return parser.parse_args()


def run_turn(variant: Variant, arguments: argparse.Namespace) -> None:
    primary = variant.primary
    flags = [*TURN_FLAGS[arguments.workload], f"--client={arguments.clients}"]
    flags += [f"--jobs={arguments.clients}"]
    flags += ["--log"] if arguments.clients == 1 else []
    command = [PGBENCH, "--no-vacuum", "--protocol=prepared", *flags]
    times_before = read_cpu_times()
    output = subprocess.check_output([*command, f"{primary.conninfo} options='{variant.options}'"],
                                     cwd=primary.directory, text=True)
    total, idle, steal = (after - before for before, after in zip(times_before, read_cpu_times()))
    variant.rates.append(float(output.partition("tps = ")[2].split()[0]))
    variant.busy_cores.append((total - idle - steal) / total * (os.cpu_count() or 1))
    if arguments.clients == 1:
        variant.latencies += take_latencies(primary)


def collect_figures(variants: dict[str, Variant]) -> dict[str, float]:
    figures = {}
    for name, variant in variants.items():
        figures[name] = statistics.harmonic_mean(variant.rates)
        figures[f"{name}_cores"] = statistics.mean(variant.busy_cores)
        for percent in (50, 99) if variant.latencies else ():
            figures[f"{name}_p{percent}"] = find_percentile(variant.latencies, percent)
    for name in ("off", "receivewal"):
        figures[f"over_{name}"] = figures["on"] / figures[name]
    if "on_p99" in figures:
        figures["p99_over_receivewal"] = figures["on_p99"] / figures["receivewal_p99"]
    return figures


def main() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as cleanup:
        directory, runtime_directory = (
            cleanup.enter_context(servers.create_directory(parent))
            for parent in (arguments.primary_directory or arguments.directory, Path("/dev/shm"))
        )
        attached, plain = (Primary(directory, port) for port in servers.choose_ports(2))

        def prepare_primary(primary: Primary) -> None:
            primary.start_server(cleanup)
            if arguments.workload != "insert":
                command = [PGBENCH, "--initialize", "--scale=4", primary.conninfo]
                subprocess.run(command, check=True, stderr=subprocess.DEVNULL)
            primary.switch_segments(servers.RECYCLED_SEGMENT_COUNT)
            primary.recycle_space()

        servers.run_in_parallel(prepare_primary, (attached, plain))
        resources = StandbyResources(arguments.directory, sorted(os.sched_getaffinity(0)))
        deployment = Deployment(runtime_directory, cleanup)
        flags = ["--capacity=512MiB", *arguments.witness_flags.split()]
        deployment.start_log_host("witness", resources, flags)
        cleanup.enter_context(deployment.use_log_host([attached], "witness"))
        cleanup.enter_context(servers.use_pg_receivewal([plain], resources))
        variants = {
            "receivewal": Variant(plain, ""),
            "off": Variant(attached, "-c walwitness.confirm_reads=off"),
            "on": Variant(attached, ""),
        }
        for name, _, options in (text.partition("=") for text in arguments.variant):
            variants[name] = Variant(attached, options)
        os.sync()
        end_time = time.monotonic() + arguments.seconds
        while time.monotonic() < end_time:
            for variant in random.sample(list(variants.values()), len(variants)):
                run_turn(variant, arguments)
        print(*(f"{name}={value:.3f}" for name, value in collect_figures(variants).items()))


if __name__ == "__main__":
    main()
