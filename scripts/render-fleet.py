#!/usr/bin/python3
"""Draws docs/fleet-p99.svg from docs/results/fleet/p99.json.

Each client of a fleet run loads an equal share of every log host's streams. The file keeps, for
each window, the lowest, median and highest of the clients' p99.
"""

import argparse
import json
import re
import statistics
from pathlib import Path
from typing import Any

from load_plot import BOTTOM, COLORS, HEIGHT, LEFT, RIGHT, TOP, WIDTH, Axis, draw_text

DOCS_DIRECTORY = Path(__file__).resolve().parent.parent / "docs"
RESULTS_PATH = DOCS_DIRECTORY / "results" / "fleet" / "p99.json"
PLOT_PATH = DOCS_DIRECTORY / "fleet-p99.svg"
# A failed commit has infinite latency, which is stored and drawn as the commit timeout.
TIMEOUT_MS = 5000
AXIS = Axis("p99 of commits (ms)", (5, 15, 50, 150, 500, 1500, TIMEOUT_MS), 0)

Object = dict[str, Any]


def summarize_reports(paths: list[Path]) -> list[list[float]]:
    """Returns [start_s, lowest, median, highest] for each window."""
    rows = []
    for windows in zip(*(json.loads(path.read_text())["windows"] for path in paths), strict=True):
        values = [min(window["p99_us"] / 1000, TIMEOUT_MS) for window in windows]
        figures = (min(values), statistics.median(values), max(values))
        rows.append([windows[0]["start_s"], *(round(figure, 1) for figure in figures)])
    return rows


def draw_panel(index: int, name: str, run: Object) -> list[str]:
    rows, color = run["windows"], COLORS[index]

    def scale_time(seconds: float) -> int:
        return round(LEFT + (RIGHT - LEFT) * seconds / float(rows[-1][0]))

    def list_points(column: int) -> list[str]:
        return [f"{scale_time(row[0])},{AXIS.scale_value(row[column])}" for row in rows]

    elements = [
        f'<g transform="translate(0 {index * HEIGHT})">',
        draw_text(LEFT, 22, f"{name}. {AXIS.title}: median and range of the clients", "start"),
        draw_text((LEFT + RIGHT) // 2, HEIGHT - 12, "Scheduled send time (s)"),
    ]
    for tick in AXIS.ticks:
        y = AXIS.scale_value(tick)
        elements.append(f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>')
        label = str(tick) if tick < TIMEOUT_MS else "failed"
        elements.append(draw_text(LEFT - 6, y + 4, label, "end"))
    for seconds in range(0, int(rows[-1][0]) + 1, 10):
        elements.append(draw_text(scale_time(seconds), BOTTOM + 18, str(seconds)))
    for label, seconds in run["events"].items():
        x = scale_time(seconds)
        elements.append(f'<path d="M{x} {TOP - 8}V{BOTTOM}" stroke="black" stroke-dasharray="4"/>')
        elements.append(draw_text(x, TOP - 14, label))
    band = " ".join(list_points(1) + list_points(3)[::-1])
    elements.append(f'<polygon points="{band}" fill="{color}" opacity="0.25"/>')
    elements.append(f'<polyline points="{" ".join(list_points(2))}" fill="none" stroke="{color}"/>')
    return [*elements, "</g>"]


def draw_runs(runs: Object) -> str:
    size = f'width="{WIDTH}" height="{HEIGHT * len(runs)}"'
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="13">',
        f'<rect {size} fill="white"/>',
    ]
    for index, (name, run) in enumerate(runs.items()):
        elements += draw_panel(index, name, run)
    return "\n".join([*elements, "</svg>\n"])


def parse_event(text: str) -> tuple[str, float]:
    label, _, seconds = text.rpartition("=")
    return label, float(seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--add", metavar="NAME", help="first store a run under this name")
    parser.add_argument("--commit", help="with --add: the commit that ran")
    parser.add_argument("--event", type=parse_event, action="append", default=[],
                        metavar="LABEL=SECONDS", help="with --add: a fault, after the warm-up")
    parser.add_argument("reports", nargs="*", type=Path,
                        help="with --add: each client's output of 'walwitness-bench run --json'")
    arguments = parser.parse_args()
    if bool(arguments.add) != bool(arguments.reports):
        parser.error("--add and the reports need each other")
    runs = json.loads(RESULTS_PATH.read_text()) if RESULTS_PATH.exists() else {}
    if arguments.add:
        runs[arguments.add] = {"commit": arguments.commit, "events": dict(arguments.event),
                               "windows": summarize_reports(arguments.reports)}
        # One window per line.
        text = re.sub(r"\n {4,}|\n {3}(?=])", "", json.dumps(runs, indent=1))
        RESULTS_PATH.parent.mkdir(exist_ok=True)
        RESULTS_PATH.write_text(text + "\n")
    PLOT_PATH.write_text(draw_runs(runs))


if __name__ == "__main__":
    main()
