"""Inserts rows into every stream of one client machine, and checks the acknowledged ones."""

import json
import signal
import struct
import subprocess
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from machine import STREAM_KEY_PREFIX, Machine, parse_primary
from quantiles import format_quantiles
from topology import ZONES, get_database_port

WARM_UP_SECONDS = 5
MIN_PAUSE_SECONDS = 0.5
# A watch does not outlast its etcd member, and the faults hit the other zones.
WATCHED_ZONE = "west"


class Acknowledgement(NamedTuple):
    """The record of walwitness-fleet-load."""

    row_id: int
    time_microseconds: int
    latency_microseconds: int
    stream_index: int
    zone_index: int


def read_acknowledgements(path: Path) -> list[Acknowledgement]:
    return [Acknowledgement(*fields) for fields in struct.iter_unpack("<QqIHH", path.read_bytes())]


def run_load(machine: Machine, label: str, rate: float, seconds: float) -> None:
    """Offers this client's share of --rate commits/s, with Zipf exponent 0.5 over the streams."""
    topology = machine.topology
    clients = topology.list_services("client")
    [service] = machine.list_services("client")
    streams = range(clients.index(service), topology.stream_count, len(clients))
    weights = [(index + 1) ** -0.5 for index in range(topology.stream_count)]
    path = machine.work_directory / f"{label}.acknowledgements"
    if path.exists():
        raise SystemExit(f"label={label} was used before")
    watch = subprocess.Popen(
        [*machine.make_etcdctl_command(WATCHED_ZONE), "watch", "--prefix", STREAM_KEY_PREFIX],
        stdout=subprocess.PIPE,
        text=True,
    )
    primary_zones = machine.read_primary_zones()
    start_time = time.time()
    command = ["walwitness-fleet-load", str(int(start_time) % 1000000), str(seconds), str(path)]
    command += [f"{index}={rate * weights[index] / sum(weights)}" for index in streams]
    generator = subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
    )
    (machine.work_directory / "load.pid").write_text(str(generator.pid))
    generator_input, generator_output = generator.stdin, generator.stdout
    assert generator_input and generator_output

    def send_primary(index: int, zone: str) -> None:
        address, port = topology.get_database_address(index, zone), get_database_port(index)
        print(index, ZONES.index(zone), address, port, file=generator_input)

    def follow_watch() -> None:
        for index, zone in (parse_primary(line) for line in watch.stdout or () if line[0] == "{"):
            send_primary(index, zone)

    for index in streams:
        send_primary(index, primary_zones[index])
    threading.Thread(target=follow_watch, daemon=True).start()
    counters = generator_output.read().strip()
    end_time = time.time()
    watch.terminate()
    if generator.wait() != 0:
        raise SystemExit("walwitness-fleet-load has failed")
    acknowledgements = read_acknowledgements(path)
    pauses = list_pauses(acknowledgements, streams, start_time, end_time)
    latencies = [
        entry.latency_microseconds / 1000
        for entry in acknowledgements
        if entry.time_microseconds / 1e6 > start_time + WARM_UP_SECONDS
    ]
    summary = (
        f"{label}: rate={len(latencies) / (end_time - start_time - WARM_UP_SECONDS):.0f} "
        f"{counters} milliseconds: {format_quantiles(latencies, (0.5, 0.99))}"
    )
    content = json.dumps({"summary": summary, "pauses": pauses})
    (machine.log_directory / f"{label}.load.json").write_text(content)
    print(summary)


def list_pauses(
    acknowledgements: list[Acknowledgement], streams: range, start_time: float, end_time: float
) -> list[tuple[int, float, float, bool]]:
    """Returns the stream, the start and the end of each pause, and whether a commit ended it."""
    times: dict[int, list[float]] = {index: [] for index in streams}
    for entry in acknowledgements:
        times[entry.stream_index].append(entry.time_microseconds / 1e6)
    pauses = []
    for index, stream_times in times.items():
        bounds = [*(sorted(stream_times) or [start_time]), end_time]
        for begin, end in zip(bounds, bounds[1:]):
            if end - begin > MIN_PAUSE_SECONDS:
                pauses.append((index, round(begin, 3), round(end, 3), end != end_time))
    return pauses


def stop_load(machine: Machine, label: str) -> None:
    """Ends the running load, and prints its summary."""
    machine.signal_process("load", signal.SIGTERM)
    path, deadline = machine.log_directory / f"{label}.load.json", time.time() + 120
    while not (path.exists() and path.read_text().endswith("}")):
        if time.time() > deadline:
            raise SystemExit(f"the load with label={label} has not ended")
        time.sleep(0.2)
    print(json.loads(path.read_text())["summary"])


def verify_commits(machine: Machine, plant_loss: bool) -> None:
    """Looks for every acknowledged row on its stream's primary. --plant-loss hides one row."""
    expected_ids = defaultdict(set)
    acknowledgement_times = {}
    for path in machine.work_directory.glob("*.acknowledgements"):
        for entry in read_acknowledgements(path):
            expected_ids[entry.stream_index].add(entry.row_id)
            acknowledgement_times[entry.stream_index, entry.row_id] = entry.time_microseconds / 1e6
    if not expected_ids:
        raise SystemExit("this client has no acknowledged row")
    primary_zones = machine.read_primary_zones()

    def run_sql(index: int, statement: str) -> str:
        conninfo = f"host={machine.topology.get_database_address(index, primary_zones[index])}"
        conninfo += f" port={get_database_port(index)} user=application dbname=postgres"
        conninfo += " sslmode=disable connect_timeout=10 target_session_attrs=read-write"
        command = ["psql", "-XAtq", "-c", statement, "-d", conninfo]
        return subprocess.check_output(command, text=True, timeout=120)

    def list_missing_ids(index: int) -> set[int]:
        stored_ids = run_sql(index, "COPY ledger (id) TO STDOUT").split()
        return expected_ids[index] - set(map(int, stored_ids))

    planted_stream = min(expected_ids)
    planted_id = max(expected_ids[planted_stream])
    toggle_row = f"UPDATE ledger SET id = -id WHERE id IN ({planted_id}, -{planted_id})"
    try:
        if plant_loss:
            run_sql(planted_stream, toggle_row)
        with ThreadPoolExecutor(12) as executor:
            results = dict(zip(expected_ids, executor.map(list_missing_ids, expected_ids)))
    finally:
        if plant_loss:
            run_sql(planted_stream, toggle_row)
    missing_count = sum(map(len, results.values()))
    print(
        f"stream_count={len(expected_ids)} missing_count={missing_count} "
        f"acknowledged_count={sum(map(len, expected_ids.values()))}"
    )
    if missing_count > 0:
        times = [acknowledgement_times[i, row_id] for i, ids in results.items() for row_id in ids]
        print(
            f"affected_stream_count={sum(map(bool, results.values()))} "
            f"first_time={min(times):.3f} last_time={max(times):.3f}"
        )
        missing_ids = {index: sorted(ids)[:3] for index, ids in results.items() if ids}
        raise SystemExit(f"acknowledged rows are missing, by stream: {str(missing_ids)[:500]}")
