#!/usr/bin/env python3
"""Prints one JSON line of this machine's cumulative resource counters per second."""

import json
import os
import re
import time
from collections import Counter
from pathlib import Path

# The first text that occurs in a command line gives the process's class.
PROCESS_CLASSES = (
    ("walwitness controller", "controller"),
    ("walwitness serve", "log_host"),
    ("etcd --", "etcd"),
    ("postgres agent", "agent"),
    ("walwitness-fleet-load", "client"),
    ("postgres: application", "application_session"),
    ("postgres: walwitness_admin", "admin_session"),
    ("postgres: walwitness", "witness_session"),
    ("postgres: wal", "wal_process"),
    ("postgres: ", "postgres_background"),
    ("/postgres -D", "postmaster"),
)
# A backend has the postmaster's command line at first.
MIN_AGE_TICKS = 200


def read_text(path: str) -> str:
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""


def read_process_fields(directory: str) -> list[str]:
    """Returns the fields of `stat` from the state on, or none if the process has ended."""
    return read_text(f"{directory}/stat").rpartition(") ")[2].split()


class ProcessSampler:
    """Accumulates CPU ticks by class. The machine's other ticks are short-lived processes'."""

    def __init__(self) -> None:
        self.processes: dict[str, tuple[str, int]] = {}
        self.ticks: Counter[str] = Counter()

    def sample_processes(self) -> Counter[str]:
        uptime_ticks = float(read_text("/proc/uptime").split()[0]) * 100
        processes = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            fields = read_process_fields(f"/proc/{pid}")
            if not fields or uptime_ticks - int(fields[19]) < MIN_AGE_TICKS:
                continue
            ticks = int(fields[11]) + int(fields[12])
            name, last_ticks = self.processes.get(pid) or (classify_process(pid), ticks)
            self.ticks[name] += ticks - last_ticks
            processes[pid] = (name, ticks)
            if name == "controller" and (thread := read_process_fields(f"/proc/{pid}/task/{pid}")):
                key, ticks = f"{pid}/main", int(thread[11]) + int(thread[12])
                self.ticks["controller_loop"] += ticks - self.processes.get(key, ("", ticks))[1]
                processes[key] = ("", ticks)
        self.processes = processes
        return self.ticks


def classify_process(pid: str) -> str:
    command = read_text(f"/proc/{pid}/cmdline").replace("\0", " ")
    return next((name for text, name in PROCESS_CLASSES if text in command), "other")


def sample_machine() -> dict[str, float]:
    """The counters whose names end in _percent grow by 100 per second at saturation."""
    cpu = [int(value) / (os.cpu_count() or 1) for value in read_text("/proc/stat").split()[1:9]]
    tcp_lines = [line for line in read_text("/proc/net/snmp").splitlines() if line[:4] == "Tcp:"]
    tcp = dict(zip(tcp_lines[0].split(), tcp_lines[1].split()))
    interface_lines = read_text("/proc/net/dev").splitlines()[2:]
    disks = [
        fields
        for fields in map(str.split, read_text("/proc/diskstats").splitlines())
        if re.fullmatch(r"[vs]d[a-z]|nvme\d+n\d+", fields[2])
    ]
    return {
        "busy_percent": sum(cpu[index] for index in (0, 1, 2, 5, 6)),
        "iowait_percent": cpu[4],
        "steal_percent": cpu[7],
        "disk_percent": max((int(disk[12]) / 10 for disk in disks), default=0),
        "written_megabytes": max((int(disk[9]) * 512 / 1e6 for disk in disks), default=0),
        "sent_megabytes": max(int(line.split(":")[1].split()[8]) for line in interface_lines) / 1e6,
        "received_megabytes": max(int(x.split(":")[1].split()[0]) for x in interface_lines) / 1e6,
        "accept_count": int(tcp["PassiveOpens"]),
        "connect_count": int(tcp["ActiveOpens"]),
    }


def main() -> None:
    sampler = ProcessSampler()
    while True:
        sample = {"time": time.time(), "counters": sample_machine()}
        print(json.dumps(sample | {"ticks": sampler.sample_processes()}), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
