#!/usr/bin/env python3
"""Plots p99 staleness against received bytes, from the result lines of compare.sh."""

import argparse
import json
from collections import defaultdict
from pathlib import Path
from statistics import median

from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

COLORS = {"bifrost": "#0072b2", "gossipsub": "#d55e00", "iroh-gossip": "#009e73"}
# The longest one-way delay between two sites.
LATENCY_LIMIT_MS = 60

Points = dict[tuple[str, str], list[tuple[float, float]]]


def read_points(paths: list[Path]) -> Points:
    """Returns (bytes_per_edit, p99_ms) of each run, by system and payload."""
    points: Points = defaultdict(list)
    for path in paths:
        for line in filter(str.strip, path.read_text().splitlines()):
            run = json.loads(line)
            if run["p99_ms"] is None:
                raise SystemExit(f"{path}: p99_ms of {run['system']} is infinite")
            point = (run["bytes_per_edit"], run["p99_ms"])
            points[run["system"], run["payload"]].append(point)
    return points


def draw_figure(points: Points) -> Figure:
    """Draws one marker per run; those of fixed-size payloads are hollow."""
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for (system, payload), runs in points.items():
        byte_counts, latencies_ms = zip(*runs, strict=True)
        color = COLORS.get(system, "#666666")
        is_fixed_size = payload.isdigit()
        fill_color = "none" if is_fixed_size else color
        axes.scatter(byte_counts, latencies_ms, edgecolors=color, facecolors=fill_color)
        axes.annotate(
            f"{system}, {payload} B" if is_fixed_size else system,
            (median(byte_counts), max(latencies_ms)),
            xytext=(0, 8),
            textcoords="offset points",
            horizontalalignment="center",
            color=color,
        )
    axes.axhline(LATENCY_LIMIT_MS, color="gray", linestyle=":", label="direct path")
    axes.set(xscale="log", yscale="log", ylabel="p99 staleness (ms)")
    axes.set_xlabel("IP bytes received per peer and edit")
    axes.set_xticks([300, 1000, 3000, 10_000, 30_000])
    axes.set_yticks([50, 100, 200, 500, 1000])
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        axis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)
    axes.legend(loc="upper left")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, nargs="+", help="JSON Lines files")
    parser.add_argument("--output", type=Path, required=True, help="PNG or SVG file")
    arguments = parser.parse_args()
    draw_figure(read_points(arguments.results)).savefig(arguments.output, dpi=130)


if __name__ == "__main__":
    main()
