#!/usr/bin/python3
"""Measures what walwitness.confirm_reads costs closed-loop pgbench clients of one primary. Runs
with the setting off and on alternate."""

import argparse
import contextlib
import itertools
import os
import subprocess
from pathlib import Path

import servers
from load import ROW_BYTES, read_cpu_times
from servers import Deployment, Primary, StandbyResources

PGBENCH = str(servers.POSTGRES_DIRECTORY / "pgbench")
WORKLOADS = {
    "select-only": "--builtin=select-only",
    "tpcb-like": "--builtin=tpcb-like",
    "insert": "--file=insert.sql",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="for both servers' data")
    parser.add_argument("--seconds", type=int, default=1, help="per run")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--clients", nargs="+", type=int, default=[1, 16])
    parser.add_argument("--protocol", default="prepared", help="of pgbench")
    parser.add_argument("--setting", action="append", default=[], metavar="NAME=VALUE")
    return parser.parse_args()


def measure_rate(primary: Primary, flags: list[str], confirm_reads: str) -> str:
    """Returns transactions/s, and the percentage of stolen CPU time."""
    conninfo = f"{primary.conninfo} options='-c walwitness.confirm_reads={confirm_reads}'"
    command = [PGBENCH, "--no-vacuum", *flags, conninfo]
    times_before = read_cpu_times()
    output = subprocess.check_output(command, cwd=primary.directory, text=True)
    total, _, steal = (after - before for before, after in zip(times_before, read_cpu_times()))
    rate = float(output.partition("tps = ")[2].split()[0])
    return f"{rate:.0f} {100 * steal / total:.1f}"


def measure_workloads(primary: Primary, arguments: argparse.Namespace) -> None:
    script = f"INSERT INTO payment VALUES (repeat('x', {ROW_BYTES}))"
    (primary.directory / "insert.sql").write_text(script)
    print("workload clients off_per_s steal_% on_per_s steal_%")
    cases = itertools.product(arguments.workloads, arguments.clients, range(arguments.rounds))
    for workload, count, _ in cases:
        flags = [WORKLOADS[workload], f"--client={count}", f"--jobs={count}"]
        flags += [f"--time={arguments.seconds}", f"--protocol={arguments.protocol}"]
        results = [measure_rate(primary, flags, value) for value in ("off", "on")]
        print(workload, count, *results, flush=True)


def main() -> None:
    arguments = parse_arguments()
    with contextlib.ExitStack() as cleanup:
        directory = cleanup.enter_context(servers.create_directory(arguments.directory))
        primary = Primary(directory, *servers.choose_ports(1))
        primary.start_server(cleanup)
        subprocess.run([PGBENCH, "--initialize", "--scale=16", "-q", primary.conninfo], check=True)
        primary.run_query("CHECKPOINT")
        with (primary.directory / "postgresql.conf").open("a") as file:
            file.writelines(f"{setting}\n" for setting in arguments.setting)
        runtime_directory = cleanup.enter_context(servers.create_directory(Path("/dev/shm")))
        deployment = Deployment(runtime_directory, cleanup)
        resources = StandbyResources(directory, sorted(os.sched_getaffinity(0)))
        deployment.start_log_host("witness", resources, ["--capacity=2GiB"])
        with deployment.use_log_host([primary], "witness"):
            measure_workloads(primary, arguments)


if __name__ == "__main__":
    main()
