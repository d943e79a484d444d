"""The dimensions, axis and text of an SVG plot."""

import math
from dataclasses import dataclass

WIDTH, HEIGHT = 720, 400
LEFT, RIGHT, TOP, BOTTOM = 64, 696, 64, 348
COLORS = ("#1d4ed8", "#c2410c", "#15803d", "#7e22ce", "#777777", "#000000")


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


def draw_text(x: int, y: int, text: str, anchor: str = "middle", color: str = "black") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'
