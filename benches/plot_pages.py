#!/usr/bin/env python3
"""Plots what the light pace's settings do, as an SVG.

    benches/plot_pages.py <benches/pages.csv >docs/images/pages.svg

Each row of the input is one run. The rows named `default` belong to every setting's panels.
"""

import csv
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import median

DEFAULTS = {"--page-seconds": 4, "--column-bytes": 204, "--channel-members": 32}
# A column of the input, its label, and the top of its axis.
MEASURES = [
    ("wait_s", "The wait, p99, s", 20),
    ("phone_mb", "A phone's day, MB", 120),
    ("relay_gb", "A relay's day, GB", 200),
]
WIDTH, HEIGHT, GAP, LEFT, TOP, INSET = 240, 130, 24, 64, 20, 22
LINE, DEFAULT, GRID = "#2563a8", "#d9730d", "#dddddd"


@dataclass(frozen=True)
class Panel:
    left: int
    top: int
    most: int
    runs: dict[int, list[float]]
    """The results at each value of the setting."""

    def x(self, value: int) -> float:
        low, high = min(self.runs), max(self.runs)
        return round(self.left + INSET + (WIDTH - 2 * INSET) * (value - low) / (high - low), 1)

    def y(self, result: float) -> float:
        return round(self.top + HEIGHT * (1 - result / self.most), 1)

    def draw(self, default: int) -> Iterator[str]:
        for level in (0, self.most / 2, self.most):
            yield f'<path d="M{self.left} {self.y(level)}h{WIDTH}" stroke="{GRID}"/>'
        points = [f"{self.x(it)},{self.y(median(self.runs[it]))}" for it in sorted(self.runs)]
        yield f'<polyline points="{" ".join(points)}" fill="none" stroke="{LINE}"/>'
        for value, results in sorted(self.runs.items()):
            x, colour = self.x(value), DEFAULT if value == default else LINE
            for result in results:
                yield f'<circle cx="{x}" cy="{self.y(result)}" r="3.5" fill="{colour}"/>'
            middle = median(results)
            label = f"{middle:.{1 if middle < 20 else 0}f}"
            yield text(x, self.y(max(results)) - 8, label, f'fill="{colour}"')


def text(x: float, y: float, words: object, attributes: str = "") -> str:
    return f'<text transform="translate({x:g} {y:g})" {attributes}>{words}</text>'


def draw(rows: list[dict[str, str]]) -> Iterator[str]:
    bottom = TOP + len(MEASURES) * (HEIGHT + GAP) - GAP
    yield (
        '<svg xmlns="http://www.w3.org/2000/svg" font-family="sans-serif" font-size="12" '
        f'text-anchor="middle" viewBox="0 0 {LEFT + len(DEFAULTS) * (WIDTH + GAP)} {bottom + 48}">'
    )
    yield '<rect width="100%" height="100%" fill="white"/>'
    for down, (measure, label, most) in enumerate(MEASURES):
        top = TOP + down * (HEIGHT + GAP)
        yield f'<text transform="translate(20 {top + HEIGHT // 2}) rotate(-90)">{label}</text>'
        for across, (setting, default) in enumerate(DEFAULTS.items()):
            panel = Panel(LEFT + across * (WIDTH + GAP), top, most, {})
            for row in rows:
                if row["setting"] in (setting, "default"):
                    value = int(row["value"] or default)
                    panel.runs.setdefault(value, []).append(float(row[measure]))
            yield from panel.draw(default)
            if across == 0:
                for level in (0, most // 2, most):
                    yield text(LEFT - 6, panel.y(level) + 4, level, 'text-anchor="end"')
            if top + HEIGHT == bottom:
                yield from (text(panel.x(it), bottom + 16, it) for it in panel.runs)
                yield text(panel.left + WIDTH / 2, bottom + 36, setting, 'font-family="monospace"')
    yield "</svg>"


if __name__ == "__main__":
    print(*draw(list(csv.DictReader(sys.stdin))), sep="\n")
