#!/usr/bin/env python3
"""Draws docs/latency-against-load.svg from docs/latency-against-load.csv."""

import csv
import math
import statistics
from collections import defaultdict
from pathlib import Path

DATA_PATH = Path(__file__).resolve().parent.parent / "docs" / "latency-against-load.csv"
WIDTH, HEIGHT = 720, 400
LEFT, RIGHT, TOP, BOTTOM = 64, 696, 40, 348
MAX_RATE, RATE_STEP = 2_000_000, 200_000
LATENCY_TICKS_MS = (0.5, 1, 2, 4, 8, 16)
TARGET_MS = 2
COLORS = ("#777777", "#c2410c", "#1d4ed8", "#15803d", "#7e22ce")

# The worst stream's p99 of each run in milliseconds, by offered rate.
Series = dict[int, list[float]]


def read_series() -> dict[str, Series]:
    series: dict[str, Series] = defaultdict(lambda: defaultdict(list))
    with DATA_PATH.open() as file:
        for row in csv.DictReader(file):
            series[row["series"]][int(row["rate"])].append(int(row["worst_stream_p99_us"]) / 1000)
    return series


def scale_rate(rate: int) -> int:
    return round(LEFT + (RIGHT - LEFT) * rate / MAX_RATE)


def scale_latency(latency_ms: float) -> int:
    """Uses a logarithmic scale, and clips to the top of the plot."""
    lowest, highest = LATENCY_TICKS_MS[0], LATENCY_TICKS_MS[-1]
    fraction = math.log(min(latency_ms, highest) / lowest, highest / lowest)
    return round(BOTTOM - (BOTTOM - TOP) * fraction)


def draw_text(x: int, y: int, text: str, anchor: str = "middle", color: str = "black") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_axes() -> list[str]:
    elements = [
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        draw_text(LEFT, 22, "Worst stream's p99: median and range of the runs", "start"),
        draw_text((LEFT + RIGHT) // 2, HEIGHT - 12, "Offered load, million commits/s"),
    ]
    for tick in LATENCY_TICKS_MS:
        y = scale_latency(tick)
        stroke = 'stroke="black" stroke-dasharray="4"' if tick == TARGET_MS else 'stroke="#ddd"'
        prefix = "&#8805; " if tick == LATENCY_TICKS_MS[-1] else ""
        elements.append(f'<path d="M{LEFT} {y}H{RIGHT}" {stroke}/>')
        elements.append(draw_text(LEFT - 6, y + 4, f"{prefix}{tick} ms", "end"))
    for rate in range(0, MAX_RATE + 1, RATE_STEP):
        elements.append(draw_text(scale_rate(rate), BOTTOM + 18, f"{rate / 1e6:g}"))
    return elements


def draw_series(index: int, name: str, series: Series) -> list[str]:
    color = COLORS[index]
    elements = [draw_text(RIGHT, BOTTOM - 79 + 17 * index, name, "end", color)]
    points = []
    for rate, runs in sorted(series.items()):
        x, y = scale_rate(rate), scale_latency(statistics.median(runs))
        span = f"M{x} {scale_latency(min(runs))}V{scale_latency(max(runs))}"
        points.append(f"{x},{y}")
        elements.append(f'<path d="{span}" stroke="{color}" opacity="0.5"/>')
        elements.append(f'<circle cx="{x}" cy="{y}" r="3" fill="{color}"/>')
    return [*elements, f'<polyline points="{" ".join(points)}" fill="none" stroke="{color}"/>']


def main() -> None:
    elements = draw_axes()
    for index, (name, series) in enumerate(read_series().items()):
        elements += draw_series(index, name, series)
    header = (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" '
        'font-family="sans-serif" font-size="13">'
    )
    DATA_PATH.with_suffix(".svg").write_text("\n".join([header, *elements, "</svg>\n"]))


if __name__ == "__main__":
    main()
