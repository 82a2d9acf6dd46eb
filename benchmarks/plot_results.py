#!/usr/bin/env python3
"""Plots staleness and received bytes from result lines, with one marker per run."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

COLORS = {"bifrost": "#0072b2", "gossipsub": "#d55e00", "iroh-gossip": "#009e73"}
DEFAULT_COLOR = "#666666"
FIELD_LABELS = {
    "p99_ms": "p99 staleness (ms)",
    "p999_ms": "p99.9 staleness (ms)",
    "bytes_per_edit": "IP bytes per edit (log scale)",
}

Run = dict[str, Any]
RunsBySystem = dict[str, list[Run]]


def read_runs(paths: list[Path]) -> dict[tuple[int, ...], RunsBySystem]:
    """Groups the runs by `period_s` in ascending order, then by system and payload."""
    periods: dict[tuple[int, ...], RunsBySystem] = {}
    for path in paths:
        for line in filter(str.strip, path.read_text().splitlines()):
            run = json.loads(line)
            label = run["system"]
            if run["payload"].isdigit():
                label += f", {run['payload']} B"
            systems = periods.setdefault(tuple(run.get("period_s", ())), {})
            systems.setdefault(label, []).append(run)
    return dict(sorted(periods.items()))


def draw_panel(axes: Axes, systems: RunsBySystem, field: str) -> None:
    """Draws `field` of each run, in one row per system.

    A null percentile falls on a missed delivery, and is an arrow at the right edge.
    """
    for row_index, runs in enumerate(systems.values()):
        color = COLORS.get(runs[0]["system"], DEFAULT_COLOR)
        for value in (run[field] for run in runs if field in run):
            if value is None:
                transform = axes.get_yaxis_transform()
                axes.plot(0.98, row_index, ">", color=color, transform=transform)
            else:
                axes.plot(value, row_index, "o", color=color, alpha=0.6)
    axes.set_yticks(range(len(systems)), list(systems))
    axes.set_ylim(len(systems) - 0.5, -0.5)
    axes.grid(alpha=0.3)


def format_x_axis(axes: Axes, field: str) -> None:
    """Sets the label and the scale that all panels of `field` share."""
    axes.set_xlabel(FIELD_LABELS[field])
    if field == "bytes_per_edit":
        axes.set_xscale("log")
        axes.set_xlim(left=min(100, axes.get_xlim()[0]))
    else:
        axes.set_xlim(left=0)
    axes.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.xaxis.set_minor_formatter(NullFormatter())


def draw_figure(periods: list[RunsBySystem], titles: list[str]) -> Figure:
    """Draws one row of panels per period, and one column per field that any run has."""
    runs = [run for systems in periods for group in systems.values() for run in group]
    fields = [field for field in FIELD_LABELS if any(field in run for run in runs)]
    height_inches = 0.6 + sum(0.5 + 0.3 * len(systems) for systems in periods)
    figure = Figure(figsize=(9, height_inches), layout="constrained")
    grid = figure.subplots(
        len(periods), len(fields), sharex="col", sharey="row", squeeze=False
    )
    for row, systems, title in zip(grid, periods, titles, strict=True):
        row[0].set_title(title, loc="left", fontsize="medium", fontweight="bold")
        for axes, field in zip(row, fields, strict=True):
            draw_panel(axes, systems, field)
    for axes, field in zip(grid[-1], fields, strict=True):
        format_x_axis(axes, field)
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="JSON Lines files")
    parser.add_argument("--output", type=Path, required=True, help="PNG or SVG file")
    parser.add_argument(
        "--title",
        action="append",
        dest="titles",
        help="repeat once for each period, in ascending order; default: its seconds",
    )
    arguments = parser.parse_args()
    periods = read_runs(arguments.results)
    if not periods:
        parser.error("the files in `results` have no result line")
    titles = arguments.titles or [
        f"{period[0]} to {period[1]} s" if period else "" for period in periods
    ]
    if len(titles) != len(periods):
        parser.error(f"expected {len(periods)} --title options, got {len(titles)}")
    draw_figure(list(periods.values()), titles).savefig(arguments.output, dpi=130)


if __name__ == "__main__":
    main()
