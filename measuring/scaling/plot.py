#!/usr/bin/env python3
"""Draws capacity, and CPU for each message, against the number of nodes.

Usage: measuring/scaling/plot.py measuring/scaling/runs.csv > journal/scaling-at-0.4.0.svg
"""
import csv
import math
import sys
from collections.abc import Callable, Iterator
from html import escape
from typing import NamedTuple

PLOT_WIDTH, PLOT_HEIGHT, LEFT, TOP, GAP = 380, 190, 60, 70, 80
HELD_COLOUR, MISSED_COLOUR = "#1f5fa8", "#c8600a"
MAX_P99_MS = 2000


class Run(NamedTuple):
    nodes: int
    node_cores: int
    rate: float
    held: bool
    nanos: float | None


def read(row: dict[str, str]) -> Run:
    rate = float(row["offered_per_s"])
    held = row["answers"] == "right" and float(row["delay_p99_ms"]) < MAX_P99_MS
    nanos = float(row["debugger_cores"]) * 1e9 / rate if row["debugger_cores"] else None
    return Run(int(row["nodes"]), int(row["node_cores"]), rate, held, nanos)


def text(x: float, y: float, words: str, anchor: str = "start", extra: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" {extra}>{escape(words)}</text>'


def line(points: list[tuple[float, float]], colour: str) -> str:
    places = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{places}" fill="none" stroke="{colour}"/>'


def mark(x: float, y: float, held: bool) -> str:
    """A miss is drawn to the right, since another run may have held the same rate."""
    if held:
        return f'<circle cx="{x:.1f}" cy="{y:.1f}" r="4" fill="{HELD_COLOUR}"/>'
    return f'<path d="M{x + 7:.1f} {y - 4:.1f}l8 8m0 -8l-8 8" stroke="{MISSED_COLOUR}" stroke-width="1.5"/>'


def draw_plot(left: int, top: int, title: str, runs: list[Run], value: Callable[[Run], float | None]) -> Iterator[str]:
    sizes = sorted({run.nodes for run in runs})
    values = {run: number for run in runs if (number := value(run)) is not None}
    most = max(values.values())
    power = 10 ** math.floor(math.log10(most / 5))
    step = next(power * k for k in (1, 2, 5, 10) if power * k * 5 >= most)
    ticks = [step * i for i in range(math.ceil(most / step) + 1)]

    def x_of(nodes: int) -> float:
        return left + PLOT_WIDTH * nodes / (sizes[-1] + 1)

    def y_of(number: float) -> float:
        return float(top + PLOT_HEIGHT * (1 - number / ticks[-1]))

    yield text(left, top - 14, title, extra='font-weight="bold"')
    for tick in ticks:
        yield line([(left, y_of(tick)), (left + PLOT_WIDTH, y_of(tick))], "#e4e4e4")
        yield text(left - 6, y_of(tick) + 4, f"{tick:,g}", "end")
    peaks = []
    for nodes in sizes:
        yield text(x_of(nodes), top + PLOT_HEIGHT + 18, f"{nodes} nodes", "middle")
        if held := [run for run in runs if run.held and run.nodes == nodes]:
            peaks.append((x_of(nodes), y_of(values[max(held, key=lambda run: run.rate)])))
        else:
            yield text(x_of(nodes), y_of(0) - 8, "none held", "middle", f'fill="{MISSED_COLOUR}"')
    yield line(peaks, HELD_COLOUR)
    for run, number in values.items():
        yield mark(x_of(run.nodes), y_of(number), run.held)


def draw(runs: list[Run]) -> Iterator[str]:
    kinds = sorted({run.node_cores for run in runs}, reverse=True)
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{len(kinds) * (PLOT_WIDTH + GAP)}" '
        f'height="{TOP + 2 * PLOT_HEIGHT + GAP + 30}" font-family="sans-serif" font-size="12">'
        '<rect width="100%" height="100%" fill="white"/>'
    )
    yield mark(LEFT + 4, 20, True)
    yield text(LEFT + 14, 24, "a run that held: right answers, and a p99 under 2 s. Lines join the highest rates.")
    yield mark(LEFT + 560, 20, False)
    yield text(LEFT + 582, 24, "one that did not")
    for place, cores in enumerate(kinds):
        left, name = LEFT + place * (PLOT_WIDTH + GAP), f"Nodes of {cores} cores"
        own = [run for run in runs if run.node_cores == cores]
        yield from draw_plot(left, TOP, f"{name}: millions of messages a second", own, lambda run: run.rate / 1e6)
        yield from draw_plot(left, TOP + PLOT_HEIGHT + GAP, f"{name}: ns of CPU a message", own, lambda run: run.nanos)
    yield "</svg>"


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    try:
        with open(sys.argv[1], newline="", encoding="utf-8") as file:
            print("\n".join(draw([read(row) for row in csv.DictReader(file)])))
    except (OSError, ValueError, KeyError) as problem:
        sys.exit(f"cannot plot {sys.argv[1]}: {problem!r}\n\n{__doc__}")


if __name__ == "__main__":
    main()
