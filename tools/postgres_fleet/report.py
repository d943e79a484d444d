#!/usr/bin/env python3
"""Analyzes a period in the logs of a fleet, which are in RESULT_DIRECTORY/ADDRESS/logs."""

import argparse
import json
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from datetime import datetime
from pathlib import Path
from typing import Any

from quantiles import format_quantiles
from topology import Topology

SECONDS_PER_UNIT = {"ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1, "m": 60, "h": 3600}
PHASES = ("decision", "claim", "mark", "seal", "synchronize", "activate", "notify")
Line = tuple[float, str]


@dataclass
class Period:
    topology: Topology
    result_directory: Path
    start_time: float
    end_time: float

    def read_log_lines(self, name: str) -> Iterator[Line]:
        for path in self.result_directory.glob(f"*/logs/{name}.log"):
            for line in path.read_text(errors="replace").splitlines():
                if match := re.match(r"(\d{4}-\d\d-\d\d[T ][\d:.]+)Z? (.*)", line):
                    line_time = datetime.fromisoformat(match[1] + "+00:00").timestamp()
                    if self.start_time <= line_time <= self.end_time:
                        yield line_time, match[2]


@dataclass
class Reconfigurations:
    """Those of one stream. The times are those of the last one that activated a term."""

    phase_times: dict[str, float] = field(default_factory=dict)
    step_durations: dict[str, float] = field(default_factory=dict)
    outcomes: list[str] = field(default_factory=list)


def parse_duration(text: str) -> float:
    [(value, unit)] = re.findall(r"([\d.]+)([a-z]+)", text)
    return float(value) * SECONDS_PER_UNIT[unit]


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    """Omits a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def read_stream_lines(period: Period) -> dict[int, list[Line]]:
    lines = defaultdict(list)
    for line_time, text in period.read_log_lines("controller"):
        if (match := re.match(r"\w+ stream s(\d+): (.*)", text)) and "observed term" not in text:
            lines[int(match[1])].append((line_time, match[2]))
    for path in period.result_directory.glob("*/logs/*.commands.log"):
        for record in read_json_lines(path):
            if period.start_time <= record["start_time"] <= period.end_time:
                lines[record["stream"]] += [(line[0], line[1]) for line in record["lines"]]
    return {index: sorted(entries) for index, entries in lines.items()}


def parse_reconfigurations(lines: list[Line]) -> Reconfigurations:
    """The line about the claim dates the steps of an attempt."""
    result, claim_time = Reconfigurations(), 0.0
    for line_time, text in lines:
        if "claimed term" in text:
            claim_time = line_time
        elif summary := re.search(r"cause=(\w+) total=(\S+) .*?\[([^[]*)\]$", text):
            is_activated = "activated term" in text
            result.outcomes.append(summary[1] + ("" if is_activated else " (no term)"))
            if not is_activated or not claim_time:
                continue
            steps = re.findall(r"(\w+)=(\S+)", summary[3])
            result.step_durations = {name: parse_duration(value) for name, value in steps}
            end_time = result.phase_times["claim"] = claim_time
            names = list(result.step_durations)
            first_index = names.index("claim") + 1
            for name in names[first_index:]:
                end_time = result.phase_times[name] = end_time + result.step_durations[name]
            result.phase_times["decision"] = end_time - parse_duration(summary[2])
    return result


def read_samples(period: Period, address: str) -> list[dict[str, Any]]:
    path = period.result_directory / address / "logs/monitor.log"
    samples = read_json_lines(path) if path.exists() else []
    return [s for s in samples if period.start_time <= s["time"] <= period.end_time]


def compute_rates(samples: list[dict[str, Any]]) -> dict[str, float]:
    """Returns the growth of each counter per second, or nothing for fewer than two samples."""
    if len(samples) < 2:
        return {}
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    return {name: (v - first["counters"][name]) / seconds for name, v in last["counters"].items()}


def report_tail_machines(period: Period, tail: list[list[Line]]) -> None:
    """Prints the machines of the primaries and log hosts that the lines of `tail` activated."""
    topology = period.topology
    counts: Counter[str] = Counter()
    for lines in tail:
        text = " ".join(text for _, text in lines if "activated term" in text)
        pattern = r"primary=s(\d+)-(\w+) log_host=host-(\w+)-(\d+)"
        for index, zone, host_zone, rank in re.findall(pattern, text)[:1]:
            counts[topology.get_database_address(int(index), zone)] += 1
            counts[topology.list_services("log_host", host_zone)[int(rank)].address] += 1
    roles = {service.address: service.role for service in topology.services}
    for address, count in counts.most_common(4):
        rates = compute_rates(read_samples(period, address))
        shares = (f"{name}={value:.0f}" for name, value in rates.items() if "percent" in name)
        print(f"{count} of the last {len(tail)} on {roles[address]} {address}:", *shares)


def report_event(period: Period) -> None:
    """Prints when the reconfigured streams finished each phase, counted from START_TIME."""
    lines, origin = read_stream_lines(period), period.start_time
    parsed = {index: parse_reconfigurations(entries) for index, entries in lines.items()}
    streams = {index: entry for index, entry in parsed.items() if entry.outcomes}
    for phase in PHASES:
        times = (e.phase_times[phase] for e in streams.values() if phase in e.phase_times)
        print(f"{phase:13}", format_quantiles(value - origin for value in times))
    connect_times: dict[int, float] = {}
    for line_time, text in sorted(period.read_log_lines("log_host")):
        match = re.search(r"stream s(\d+): receiving from primary", text)
        if match and int(match[1]) in streams:
            connect_times.setdefault(int(match[1]), line_time - origin)
    print("connect      ", format_quantiles(connect_times.values()))
    pauses: list[tuple[int, float, float, bool]] = [
        pause
        for path in period.result_directory.glob("*/logs/*.load.json")
        for pause in json.loads(path.read_text())["pauses"]
        if pause[2] > origin and pause[1] < period.end_time
    ]
    # The longest pause of each stream that was reconfigured.
    longest = {p[0]: p for p in sorted(pauses, key=lambda p: p[2] - p[1]) if p[0] in streams}
    print("last commit  ", format_quantiles(p[1] - origin for p in longest.values()))
    print("first commit ", format_quantiles(p[2] - origin for p in longest.values() if p[3]))
    print("its pause    ", format_quantiles(p[2] - p[1] for p in longest.values()))
    other_pauses = [p for p in pauses if p is not longest.get(p[0])]
    print("other pauses ", format_quantiles(p[2] - p[1] for p in other_pauses))
    print("streams without a further commit:", sum(not pause[3] for pause in pauses))
    for step in dict.fromkeys(name for e in streams.values() for name in e.step_durations):
        durations = (e.step_durations[step] for e in streams.values() if step in e.step_durations)
        print(f"duration of {step:12}", format_quantiles(durations))
    print("streams by causes:", dict(Counter(", ".join(e.outcomes) for e in streams.values())))
    latest = sorted(longest.values(), key=lambda pause: -pause[2])
    if latest:
        tail = [lines[pause[0]] for pause in latest[: len(latest) // 10 + 1]]
        report_tail_machines(replace(period, end_time=latest[0][2]), tail)
    for index, _, end_time, _ in latest[:3]:
        print(f"stream {index} commits again at {end_time - origin:.2f}")
        for line_time, text in lines[index][:10]:
            print(f"  {line_time - origin:.2f} {text[:300]}")


def report_machines(period: Period) -> None:
    """Prints each group's mean and highest rates per second, and its cores by process class."""
    rates: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    cores: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for service in period.topology.services:
        samples = read_samples(period, service.address)
        if len(samples) < 2:
            continue
        first, last, group = samples[0], samples[-1], f"{service.role}@{service.zone}"
        seconds = last["time"] - first["time"]
        for name, rate in compute_rates(samples).items():
            rates[group][name].append(rate)
        for name, ticks in last["ticks"].items():
            cores[group][name] += (ticks - first["ticks"].get(name, 0)) / 100 / seconds
    for group, counters in rates.items():
        print(group, *(f"{n}={statistics.mean(v):.0f}/{max(v):.0f}" for n, v in counters.items()))
        print("  cores:", *(f"{n}={v:.2f}" for n, v in cores[group].items() if v > 0.02))


def report_messages(period: Period) -> None:
    """Prints the controllers' most frequent kinds of message."""
    groups = defaultdict(list)
    for line_time, text in sorted(period.read_log_lines("controller")):
        kind = re.sub(r"[0-9A-F]*\d[\w./]*|east|west|home", "#", text)[:80]
        groups[kind].append((line_time - period.start_time, text))
    for lines in sorted(groups.values(), key=len, reverse=True)[:20]:
        print(f"{len(lines):5d} {lines[0][0]:.1f}..{lines[-1][0]:.1f}s {lines[0][1][:260]}")


def main() -> None:
    reports = {"event": report_event, "machines": report_machines, "messages": report_messages}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--site-directory", type=Path, required=True)
    parser.add_argument("--result-directory", type=Path, required=True)
    parser.add_argument("report", choices=reports)
    parser.add_argument("start_time", type=float, help="Unix time")
    parser.add_argument("seconds", type=float)
    arguments = parser.parse_args()
    topology = Topology(arguments.site_directory / "topology.json")
    end_time = arguments.start_time + arguments.seconds
    period = Period(topology, arguments.result_directory, arguments.start_time, end_time)
    reports[arguments.report](period)


if __name__ == "__main__":
    main()
