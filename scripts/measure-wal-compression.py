#!/usr/bin/python3
"""Measures the bytes that standbys receive per byte of pgbench's WAL, and their lag.

Usage: measure-wal-compression.py BIN_DIRECTORY LAB_DIRECTORY SECONDS 'PGBENCH_FLAGS'...
Starts a lab with TLS, whose standby `east` has the default settings and `west` no compression. For
each set of flags it prints the bytes of each WAL receiver's socket, which include TLS but no TCP
header, and the time from the primary's flush of a position until the standby has received that.
"""
import json
import os
import re
import shlex
import signal
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg

STANDBYS = ("east", "west")
Connection = psycopg.Connection[tuple[Any, ...]]


def query_value(connection: Connection, statement: Any) -> Any:
    return connection.execute(statement).fetchall()[0][0]


def connect_node(port: str) -> Connection:
    return psycopg.connect(f"host=127.0.0.1 port={port} user=postgres sslmode=disable",
                           autocommit=True, options="-c walwitness.administrative=on")


def get_flush_lsn(primary: Connection) -> int:
    return int(query_value(primary, "SELECT pg_current_wal_flush_lsn() - '0/0'"))


def wait_for_receipt(standby: Connection, lsn: int) -> None:
    while not query_value(standby, "SELECT coalesce(max(written_lsn) - '0/0', 0) >= "
                          f"{lsn} FROM pg_stat_wal_receiver"):
        time.sleep(0.0002)


def get_received_bytes(standby: Connection) -> int:
    pid = query_value(standby, "SELECT pid FROM pg_stat_wal_receiver")
    sockets = subprocess.check_output(["ss", "-tinpO"], text=True)
    return int(re.findall(rf"pid={pid},.*bytes_received:(\d+)", sockets)[0])


def sample_lags_ms(primary_port: str, standby_port: str, end_time: float) -> list[float]:
    lags_ms = []
    with connect_node(primary_port) as primary, connect_node(standby_port) as standby:
        while time.monotonic() < end_time:
            lsn = get_flush_lsn(primary)
            start_time = time.monotonic()
            wait_for_receipt(standby, lsn)
            lags_ms.append((time.monotonic() - start_time) * 1e3)
            # Otherwise each sample would start in the same phase of the forwarding interval.
            time.sleep(len(lags_ms) % 11 / 1e3)
    return lags_ms


def run_case(ports: dict[str, str], pgbench: list[str], seconds: int, flags: str) -> None:
    primary = connect_node(ports["home"])
    standbys = [connect_node(ports[name]) for name in STANDBYS]

    def read_counters() -> list[int]:
        lsn = get_flush_lsn(primary)
        for standby in standbys:
            wait_for_receipt(standby, lsn)
        return [lsn, *map(get_received_bytes, standbys)]

    first_counters = read_counters()
    with ThreadPoolExecutor() as pool:
        samplers = [pool.submit(sample_lags_ms, ports["home"], ports[name],
                                time.monotonic() + seconds) for name in STANDBYS]
        output = subprocess.check_output([*pgbench, "-n", f"-T{seconds}", *shlex.split(flags)])
    wal_bytes, *received = (last - first for first, last in zip(first_counters, read_counters()))
    rate = float(re.findall(rb"tps = ([\d.]+)", output)[0])
    print(f"{flags}: tps={rate:.0f} MB/s={wal_bytes / seconds / 1e6:.1f}", end="")
    for name, byte_count, sampler in zip(STANDBYS, received, samplers):
        percentiles = statistics.quantiles(sampler.result(), n=100)
        print(f" | {name} bytes={byte_count / wal_bytes:.3f}",
              f"lag_ms={percentiles[49]:.1f}/{percentiles[98]:.1f}", end="")
    print(flush=True)


def run_cases(bin_directory: str, lab_directory: str, seconds: str, *cases: str) -> None:
    def run_lab(subcommand: str, *flags: str) -> bytes:
        program = Path(bin_directory, "walwitness-lab")
        return subprocess.check_output([program, subcommand, "--directory", lab_directory, *flags])

    try:
        run_lab("up", "--database=postgres", "--tls", "--capacity=8GiB",
                "--database-flags=--shared_buffers=1GB --max_wal_size=4GB")
        ports = {node["region"]: node["address"].split(":")[1]
                 for node in json.loads(run_lab("status", "--json"))["nodes"] if node["stream"]}
        with connect_node(ports["west"]) as west:
            if query_value(west, "SELECT current_setting('walwitness.compress_wal', true)"):
                west.execute("ALTER SYSTEM SET walwitness.compress_wal = off")
                west.execute("SELECT pg_reload_conf()")
                time.sleep(1)
                os.kill(query_value(west, "SELECT pid FROM pg_stat_wal_receiver"), signal.SIGTERM)
        pgbench = ["pgbench", f"postgresql://postgres@127.0.0.1:{ports['home']}?sslmode=disable"]
        subprocess.run([*pgbench, "-iq", "-s32"], check=True, stderr=subprocess.DEVNULL)
        for flags in cases:
            run_case(ports, pgbench, int(seconds), flags)
    finally:
        run_lab("down", "--delete")


if __name__ == "__main__":
    run_cases(*sys.argv[1:])
