#!/usr/bin/python3
"""Compares pgbench on equal primaries, each with TLS and asynchronous standbys on tmpfs.

The variants alternate in short turns, because a disk's latency drifts within seconds:
  alone       no synchronous standby
  receivewal  `pg_receivewal --synchronous` and no module; the standbys stream from the primary
  on          a log host, from which the standbys stream, and the module
  off         the same with walwitness.confirm_reads = off
  parallel    as `on`, with --parallel-flush and the module in shared_preload_libraries

Prints one line of FIELD=NUMBER for each combination of the listed values. A variant's field is its
transactions per second, times are in ms, and over_NAME is `on` divided by that variant.
parallel_over_NAME is the same for `parallel`, and parallel_p99_over_alone for that percentile.
"""

import argparse
import contextlib
import itertools
import os
import random
import shutil
from collections.abc import Iterator
from pathlib import Path

import servers
from load import find_percentile
from servers import BUILD_DIRECTORY, Certificates, Machine, Primary
from synchronous_standbys import Deployment, use_pg_receivewal
from turns import COUNT_QUERIES, Load, Turns, run_turn

TMPFS = Path("/dev/shm")
# A turn then writes no new segment.
RECYCLED_SEGMENT_COUNT = 32
SETTINGS = {"max_connections": "300", "shared_buffers": "1GB", "min_wal_size": "1GB",
            "max_wal_size": "4GB", "checkpoint_timeout": "1h", "wal_keep_size": "16MB"}
# The share of the cores for the synchronous standby, and for the other standbys with the relay.
STANDBY_CORE_SHARE = 1 / 8


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add_option = parser.add_argument
    add_option("workloads", nargs="+", choices=COUNT_QUERIES)
    add_option("--directory", type=Path, default=Path("/var/tmp"), help="on the disk under test")
    add_option("--clients", type=int, nargs="+", default=[1, 16, 64, 256])
    add_option("--flush-us", type=int, nargs="+", default=[0],
               help="models separate disks on tmpfs, with this time per flush; 0 is the real disk")
    add_option("--round-trip-us", type=int, nargs="+", default=[0],
               help="added between the primary and its synchronous standby")
    add_option("--rate", type=int, default=0, help="offered transactions/s; 0 is a closed loop")
    add_option("--standbys", type=int, default=2)
    add_option("--seconds", type=int, default=20, help="per variant and combination")
    add_option("--turn-seconds", type=int, default=2)
    add_option("--variants", nargs="+", default=["receivewal", "on"], metavar="NAME[=OPTIONS]",
               help="OPTIONS are the connection options of a further variant with the log host")
    add_option("--shared-preload", action="store_true", help="instead of session_preload_libraries")
    add_option("--wait-events", action="store_true",
               help="also prints the mean microseconds per transaction in each wait event")
    add_option("--witness-flags", default="", help="of `serve`")
    return parser.parse_args()


class Testbed:
    """The servers of all variants, for one kind of disk and one round trip."""

    def __init__(self, arguments: argparse.Namespace, flush_us: int, round_trip_us: int,
                 cleanup: contextlib.ExitStack) -> None:
        self._arguments = arguments
        self._flush_us = flush_us
        self._directory = cleanup.enter_context(servers.create_directory(TMPFS))
        disk = cleanup.enter_context(
            servers.create_directory(TMPFS if flush_us else arguments.directory))
        environment = {}
        if flush_us:
            library = shutil.copy(BUILD_DIRECTORY / "postgres_bench/libflush-delay.so", disk)
            environment = {"LD_PRELOAD": str(library), "FLUSH_DELAY_US": str(flush_us)}
        cpus = sorted(os.sched_getaffinity(0))
        count = max(1, int(len(cpus) * STANDBY_CORE_SHARE))
        log_machine = Machine(disk, cpus[:count], environment)
        relay_machine = Machine(disk, cpus[count:count + 1])
        standby_machine = Machine(self._directory, cpus[count + (count > 1):2 * count])
        primary_machine = Machine(disk, cpus[2 * count:], environment)
        certificates = Certificates(self._directory)
        os.environ["PGSSLROOTCERT"] = str(certificates.ca_path)
        deployment = Deployment(self._directory, cleanup, certificates)

        kinds = {self._get_kind(variant) for variant in arguments.variants}
        self._primaries = {kind: Primary(primary_machine, port, certificates)
                           for kind, port in zip(kinds, servers.choose_ports(len(kinds)))}

        def prepare_primary(kind: str) -> None:
            primary = self._primaries[kind]
            is_preloaded = kind == "parallel" or (kind == "on" and arguments.shared_preload)
            libraries = f"{self._directory}/walwitness.so" if is_preloaded else ""
            primary.start_server(cleanup, **SETTINGS, shared_preload_libraries=libraries)
            primary.run_query("INSERT INTO account SELECT generate_series(1, 200000)")
            primary.run_query("VACUUM ANALYZE account")
            primary.switch_segments(RECYCLED_SEGMENT_COUNT)
            primary.recycle_space()

        servers.run_in_parallel(prepare_primary, kinds)
        for primary in self._primaries.values():
            for _ in range(arguments.standbys):
                primary.start_standby(standby_machine, cleanup)
            primary.replication_host = servers.RELAY_HOST if round_trip_us else servers.HOST
        if round_trip_us:
            cleanup.enter_context(relay_machine.run_server(
                BUILD_DIRECTORY / "postgres_bench/delay-relay", f"--round-trip-us={round_trip_us}",
                *(primary.port for primary in self._primaries.values())))
        if attached_kinds := kinds & {"on", "parallel"}:
            flags = ["--capacity=1GiB", *arguments.witness_flags.split()]
            deployment.start_log_host(log_machine, flags)
            for kind in attached_kinds:
                deployment.attach_primary(self._primaries[kind], kind == "parallel")
        self._received_directories = cleanup.enter_context(use_pg_receivewal(
            [self._primaries["receivewal"]] if "receivewal" in kinds else [], log_machine))

    @staticmethod
    def _get_kind(variant: str) -> str:
        return variant if variant in ("alone", "receivewal", "parallel") else "on"

    def _release_space(self, primary: Primary) -> None:
        primary.wait_for_replay()
        primary.recycle_space()
        primary.wait_for_replay()
        for directory in self._received_directories:
            for path in directory.glob("?" * 24):
                path.unlink()

    def measure_load(self, load: Load) -> dict[str, Turns]:
        arguments = self._arguments
        results = {variant.partition("=")[0]: Turns() for variant in arguments.variants}
        for _ in range(max(1, arguments.seconds // arguments.turn_seconds)):
            for variant in random.sample(arguments.variants, len(arguments.variants)):
                name, _, options = variant.partition("=")
                primary = self._primaries[self._get_kind(variant)]
                run_turn(primary, "-c walwitness.confirm_reads=off" if name == "off" else options,
                         load, seconds=arguments.turn_seconds, log_directory=self._directory,
                         has_samples=arguments.wait_events, turns=results[name])
                self._release_space(primary)
        for name, turns in results.items():
            median_ms = find_percentile(turns.latencies, 50)
            flush_count = 1 if name in ("alone", "parallel") else 2
            if load.workload != "read" and median_ms * 1000 < flush_count * self._flush_us:
                raise RuntimeError(f"variant {name} has p50={median_ms} ms, so flush_delay.c "
                                   "misses a call that makes data durable")
        return results


def format_results(results: dict[str, Turns]) -> Iterator[str]:
    figures: dict[str, float] = {}
    for name, turns in results.items():
        figures |= turns.collect_figures(name)
    for dividend, prefix in (("on", "over"), ("parallel", "parallel_over")):
        for name in results.keys() - {dividend, "parallel"} if dividend in results else ():
            figures[f"{prefix}_{name}"] = figures[dividend] / figures[name]
    for percentile in ("p50", "p99") if {"parallel", "alone"} <= results.keys() else ():
        figures[f"parallel_{percentile}_over_alone"] = (
            figures[f"parallel_{percentile}"] / figures[f"alone_{percentile}"])
    total, _, steal = map(sum, zip(*(turns.cpu_times for turns in results.values())))
    figures["steal"] = 100 * steal / total
    yield " ".join(f"{name}={value:.{0 if value >= 100 else 2}f}"
                   for name, value in figures.items())
    for name, turns in results.items():
        if turns.wait_events:
            parts = turns.split_mean_latency().items()
            yield f"  {name}: " + " ".join(f"{event}={us:.0f}" for event, us in parts if us >= 5)


def main() -> None:
    arguments = parse_arguments()
    # Child processes inherit this. The default of 50 us would delay pgbench and modelled flushes.
    Path("/proc/self/timerslack_ns").write_text("1000")
    for flush_us, round_trip_us in itertools.product(arguments.flush_us, arguments.round_trip_us):
        with contextlib.ExitStack() as cleanup:
            testbed = Testbed(arguments, flush_us, round_trip_us, cleanup)
            if not flush_us:
                os.sync()
            for workload, client_count in itertools.product(arguments.workloads, arguments.clients):
                results = testbed.measure_load(Load(workload, client_count, arguments.rate))
                labels = {"workloads": workload, "clients": client_count, "flush_us": flush_us,
                          "round_trip_us": round_trip_us}
                print(*(f"{name}={value}" for name, value in labels.items()
                        if len(getattr(arguments, name)) > 1),
                      "\n".join(format_results(results)), flush=True)


if __name__ == "__main__":
    main()
