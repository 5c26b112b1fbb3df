#!/usr/bin/env python3
"""Draws the CSV file of `cutwatch soak --series` as one SVG image, beside the targets.

Usage: measuring/load/plot-series.py SERIES.csv [SECONDS=LABEL...] > plots.svg

Each SECONDS=LABEL marks a moment of the run, such as a fault, in every plot.
"""
import csv
import math
import sys
from collections.abc import Callable, Iterator, Sequence
from html import escape

WIDTH, LEFT, RIGHT = 960, 70, 20
PLOT_HEIGHT, PLOT_GAP, TOP = 130, 62, 110
COLOURS = ["#1f5fa8", "#c8600a", "#5b8c2a"]
TARGET_COLOUR = "#b00020"
MIB, GIB = 2**20, 2**30
COPIES, DISK_BYTES_PER_MESSAGE = 3, 6

Rows = list[dict[str, str]]
Points = Sequence[tuple[float, float | None]]
Lines = dict[str, Points]


def column(rows: Rows, name: str, unit: float = 1) -> Points:
    """The points of one column. An empty cell is None, which breaks the line."""
    return [(float(row["seconds"]), float(row[name]) / unit if row[name] else None) for row in rows]


def plots(rows: Rows) -> list[tuple[str, bool, Lines, Lines]]:
    """For each plot: its title, whether it is logarithmic, its lines and its targets."""
    end = float(rows[-1]["seconds"])
    offered = float(rows[0]["offered_per_s"])
    disk = column(rows, "disk_bytes", GIB)
    first_disk = next((value for _, value in disk if value is not None), 0)
    disk_allowed = offered * end * COPIES * DISK_BYTES_PER_MESSAGE / GIB

    def level(value: float) -> Points:
        return [(0, value), (end, value)]

    return [
        (
            "Delay, ms",
            True,
            {"longest": column(rows, "delay_max_ms"), "p50": column(rows, "delay_p50_ms")},
            {"p50 10": level(10), "p99 25": level(25), "longest 1,000 in a fault": level(1000)},
        ),
        (
            "Resident memory of the largest, MiB",
            False,
            {"node": column(rows, "node_resident_bytes", MIB), "shipper": column(rows, "shipper_resident_bytes", MIB)},
            {"node 1,536": level(1536), "shipper 128": level(128)},
        ),
        (
            "Disk, GiB",
            False,
            {"the nodes that are up": disk},
            {"6 bytes a message for each copy": [(0, first_disk), (end, first_disk + disk_allowed)]},
        ),
        (
            "Traffic, as a share of the application's",
            False,
            {"stamps and debugger": column(rows, "traffic_share")},
            {"0.2": level(0.2)},
        ),
        (
            "The application's messages a second, millions",
            False,
            {"delivered": column(rows, "messages_per_s", 1e6)},
            {"offered": level(offered / 1e6)},
        ),
        (
            "CPU, cores",
            False,
            {"nodes and shippers": column(rows, "debugger_cores"), "busiest node": column(rows, "busiest_node_cores")},
            {"1,250,000 messages a core, on separate machines": level(offered / 1_250_000)},
        ),
    ]


def round_steps(most: float, count: int) -> list[float]:
    """Round numbers from 0 to at least `most`, in at most `count` steps."""
    power = 10 ** math.floor(math.log10(most / count))
    step = next(power * k for k in (1, 2, 5, 10) if power * k * count >= most)
    return [step * i for i in range(math.ceil(most / step) + 1)]


def text(x: float, y: float, words: str, anchor: str = "start", extra: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" {extra}>{escape(words)}</text>'


def path(points: Points, colour: str, extra: str = "") -> str:
    steps, drawing = [], False
    for x, y in points:
        if y is not None:
            steps.append(f"L{x:.1f} {y:.1f}" if drawing else f"M{x:.1f} {y:.1f}h0.1")
        drawing = y is not None
    return f'<path d="{"".join(steps)}" fill="none" stroke="{colour}" {extra}/>'


def draw_plot(
    top: float, x_of: Callable[[float], float], end: float, title: str, logarithmic: bool, lines: Lines, targets: Lines
) -> Iterator[str]:
    values = [v for points in (*lines.values(), *targets.values()) for _, v in points if v]
    most = max(values) * 1.15
    if logarithmic:
        ticks = [10.0**power for power in range(math.ceil(math.log10(most)) + 1)]
    else:
        ticks = round_steps(most, 5)

    def y_of(value: float) -> float:
        share = math.log(max(value, 1), ticks[-1]) if logarithmic else value / ticks[-1]
        return top + PLOT_HEIGHT * (1 - share)

    def placed(points: Points) -> Points:
        return [(x_of(t), None if value is None else y_of(value)) for t, value in points]

    yield text(LEFT, top - 10, title, extra='font-weight="bold"')
    for tick in ticks:
        yield path(placed([(0, tick), (end, tick)]), "#e4e4e4")
        yield text(LEFT - 6, y_of(tick) + 4, f"{tick:,g}", "end")
    for minute in round_steps(end / 60, 12):
        if minute * 60 <= end:
            yield text(x_of(minute * 60), top + PLOT_HEIGHT + 16, f"{minute:g} min", "middle")
    for place, (name, points) in enumerate(lines.items()):
        colour = COLOURS[place]
        yield path(placed(points), colour, 'stroke-width="1.5" stroke-linecap="round"')
        yield text(WIDTH - RIGHT - 150 * place, top - 10, name, "end", f'fill="{colour}"')
    for name, points in targets.items():
        yield path(placed(points), TARGET_COLOUR, 'stroke-dasharray="5 4"')
        yield text(WIDTH - RIGHT, y_of(points[-1][1] or 0) - 3, f"target: {name}", "end", f'fill="{TARGET_COLOUR}"')


def draw(rows: Rows, marks: list[tuple[float, str]]) -> Iterator[str]:
    end = float(rows[-1]["seconds"])
    every_plot = plots(rows)
    height = TOP + len(every_plot) * (PLOT_HEIGHT + PLOT_GAP)

    def x_of(seconds: float) -> float:
        return LEFT + (WIDTH - LEFT - RIGHT) * seconds / end

    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" '
        'font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>'
    )
    for place, (seconds, label) in enumerate(marks):
        y = 16 + 14 * (place % 5)
        yield path([(x_of(seconds), y - 10), (x_of(seconds), height - PLOT_GAP)], "#bbb")
        yield text(x_of(seconds) + 3, y, label, extra='fill="#555"')
    for place, plot in enumerate(every_plot):
        yield from draw_plot(TOP + place * (PLOT_HEIGHT + PLOT_GAP), x_of, end, *plot)
    yield "</svg>"


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    try:
        with open(sys.argv[1], newline="", encoding="utf-8") as file:
            rows = list(csv.DictReader(file))
        marks = [(float(at), label) for at, label in (mark.split("=", 1) for mark in sys.argv[2:])]
        print("\n".join(draw(rows, marks)))
    except (OSError, ValueError, KeyError, IndexError) as problem:
        sys.exit(f"cannot plot {sys.argv[1]}: {problem!r}\n\n{__doc__}")


if __name__ == "__main__":
    main()
