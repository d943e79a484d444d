"""Measures commit latency with no standby, with one pg_receivewal per primary, and with one
witness for all primaries. Each mode has its own primaries, in TMPDIR, and the runs alternate."""

import argparse
import contextlib
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import wait_until
from postgres_stream import PostgresStream, Witness
from standalone_postgres import ACCOUNT

MODES = ("none", "pg_receivewal", "witness")
ROW_BYTES = 1400
WARM_UP_FRACTION = 0.2


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", required=True, help="on the disk under test")
    parser.add_argument("--primaries", type=int, default=40)
    parser.add_argument("--clients", type=int, default=8, help="per primary")
    parser.add_argument("--seconds", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES)
    parser.add_argument("--witness-flags", default="--capacity 4GiB")
    parser.add_argument("rates", type=int, nargs="+", help="commits/s in all; 0 is closed-loop")
    return parser.parse_args()


def start_stream(stream, mode, witness):
    stream.create_primary(segment_mib=16, shared_buffers="128MB", wal_keep_size=0)
    primary = stream.primary
    script = f"INSERT INTO payment VALUES (1, repeat('x', {ROW_BYTES}))"
    (primary.directory / "insert.sql").write_text(script)
    if mode == "witness":
        stream.attach(witness, replicas=(), segment_bytes=16 << 20)
    elif mode == "pg_receivewal":
        wal_directory = tempfile.mkdtemp(dir=stream.directory)
        shutil.chown(wal_directory, ACCOUNT.pw_uid)
        flags = ("--synchronous", "--no-loop", "-d", primary.conninfo, "-D", wal_directory)
        primary.receivers.append(primary.start_program("pg_receivewal", *flags))
        primary.alter_system("synchronous_standby_names", "pg_receivewal")
    if mode != "none":
        statement = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'"
        wait_until(lambda: primary.query(statement), "the standby is synchronous")


def read_cpu_times():
    """Returns the machine's total and steal time."""
    times = [int(value) for value in Path("/proc/stat").read_text().split()[1:9]]
    return sum(times), times[7]


def take_latencies(node):
    [path] = node.directory.glob("latency.*")
    latencies = [int(line.split()[2]) for line in path.read_text().splitlines()]
    path.unlink()
    return latencies[int(len(latencies) * WARM_UP_FRACTION):]


def measure_latency(nodes, rate, arguments):
    """With a rate, pgbench counts latency from the scheduled start."""
    flags = ["-n", "-M", "prepared", "-f", "insert.sql", "--log", "--log-prefix=latency"]
    flags += ["-c", arguments.clients, "-T", arguments.seconds]
    flags += ["-R", rate / len(nodes)] if rate else []
    times_before = read_cpu_times()
    for process in [node.start_program("pgbench", *flags, node.conninfo) for node in nodes]:
        assert process.wait() == 0
    total, steal = [after - before for before, after in zip(times_before, read_cpu_times())]
    latencies = sorted(latency for node in nodes for latency in take_latencies(node))
    return (
        f"commits_per_s={len(latencies) / arguments.seconds / (1 - WARM_UP_FRACTION):.0f}"
        f" p50_us={latencies[len(latencies) // 2]} p99_us={latencies[len(latencies) * 99 // 100]}"
        f" cpu_steal_percent={100 * steal / total:.1f}"
    )


def run_comparison(arguments, directory, cleanup):
    Witness.RESOURCE_FLAGS = arguments.witness_flags.split()
    host = PostgresStream(directory, "host")
    cleanup.callback(host.destroy)
    witness = host.start_witness()
    streams = {
        mode: [PostgresStream(directory, f"{mode}-{index}") for index in range(arguments.primaries)]
        for mode in arguments.modes
    }
    with ThreadPoolExecutor(32) as executor:
        starts = []
        for mode, members in streams.items():
            for stream in members:
                cleanup.callback(stream.destroy)
                starts.append(executor.submit(start_stream, stream, mode, witness))
    for start in starts:
        start.result()
    for _ in range(arguments.rounds):
        for rate in arguments.rates:
            for mode, members in streams.items():
                figures = measure_latency([stream.primary for stream in members], rate, arguments)
                print(f"{mode:<13} rate={rate} {figures}", flush=True)


def main():
    arguments = parse_arguments()
    with contextlib.ExitStack() as cleanup:
        directory = cleanup.enter_context(tempfile.TemporaryDirectory(dir=arguments.directory))
        shutil.chown(directory, ACCOUNT.pw_uid)
        run_comparison(arguments, directory, cleanup)


if __name__ == "__main__":
    main()
