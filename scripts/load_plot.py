"""Draws a figure against the offered load, as SVG."""

import math
import statistics
from dataclasses import dataclass

WIDTH, HEIGHT = 720, 400
LEFT, RIGHT, TOP, BOTTOM = 64, 696, 64, 348
MAX_RATE, RATE_STEP = 2_000_000, 200_000
LEGEND_SPACING = 108
COLORS = ("#1d4ed8", "#c2410c", "#15803d", "#7e22ce", "#777777", "#000000")

# The value of each run, by offered rate.
Series = dict[int, list[float]]


@dataclass
class Axis:
    """A logarithmic axis. Values outside its ticks are clipped."""

    title: str
    ticks: tuple[float, ...]
    target: float

    def scale_value(self, value: float) -> int:
        lowest, highest = self.ticks[0], self.ticks[-1]
        fraction = math.log(min(max(value, lowest), highest) / lowest, highest / lowest)
        return round(BOTTOM - (BOTTOM - TOP) * fraction)


def scale_rate(rate: int) -> int:
    return round(LEFT + (RIGHT - LEFT) * min(rate, MAX_RATE) / MAX_RATE)


def draw_text(x: int, y: int, text: str, anchor: str = "middle", color: str = "black") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_axes(axis: Axis) -> list[str]:
    target_y = axis.scale_value(axis.target)
    elements = [
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        draw_text(LEFT, 22, f"{axis.title}: median and range of the runs", "start"),
        draw_text((LEFT + RIGHT) // 2, HEIGHT - 12, "Offered load, million commits/s"),
    ]
    for tick in axis.ticks:
        y = axis.scale_value(tick)
        prefix = "&#8805; " if tick == axis.ticks[-1] else ""
        elements.append(f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>')
        elements.append(draw_text(LEFT - 6, y + 4, f"{prefix}{tick}", "end"))
    for rate in range(0, MAX_RATE + 1, RATE_STEP):
        elements.append(draw_text(scale_rate(rate), BOTTOM + 18, f"{rate / 1e6:g}"))
    elements.append(f'<path d="M{LEFT} {target_y}H{RIGHT}" stroke="black" stroke-dasharray="4"/>')
    return elements


def draw_series(axis: Axis, index: int, name: str, series: Series) -> list[str]:
    color = COLORS[index]
    elements = [draw_text(LEFT + LEGEND_SPACING * index, 44, name, "start", color)]
    points = []
    for rate, runs in sorted(series.items()):
        x, y = scale_rate(rate), axis.scale_value(statistics.median(runs))
        span = f"M{x} {axis.scale_value(min(runs))}V{axis.scale_value(max(runs))}"
        points.append(f"{x},{y}")
        elements.append(f'<path d="{span}" stroke="{color}" opacity="0.5"/>')
        elements.append(f'<circle cx="{x}" cy="{y}" r="3" fill="{color}"/>')
    return [*elements, f'<polyline points="{" ".join(points)}" fill="none" stroke="{color}"/>']


def draw_plot(axis: Axis, series_by_name: dict[str, Series]) -> str:
    elements = draw_axes(axis)
    for index, (name, series) in enumerate(series_by_name.items()):
        elements += draw_series(axis, index, name, series)
    header = (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" '
        'font-family="sans-serif" font-size="13">'
    )
    return "\n".join([header, *elements, "</svg>\n"])
