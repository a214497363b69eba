#!/usr/bin/env python3
"""Draws the journal's runs, which have `ideal_s`: bench/plot.py journal/pictures/runs.txt PICTURE.png. Needs matplotlib."""
import sys
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt


def main(lines, picture):
    runs = defaultdict(list)
    for line in Path(lines).read_text().splitlines():
        name, *figures = line.split()
        runs[name].append(dict(figure.split("=") for figure in figures if "=" in figure))
    _, axes = plt.subplots(figsize=(7.5, 3.2), layout="constrained")
    for row, figures in enumerate(runs.values()):
        for key, colour, label in (("haul_s", "#b0b0b0", "hauling the input over direct links"), ("makespan_s", "#1f6fb5", "braid, measured")):
            ratios = [float(f[key]) / float(f["ideal_s"]) for f in figures]
            axes.scatter(ratios, [row] * len(ratios), color=colour, alpha=.75, label=None if row else label)
    axes.axvline(1, color="black", linewidth=.8)
    axes.set(xscale="log", xlabel="time over the ideal for the links (a dot for each seed; left is better)", yticks=range(len(runs)), yticklabels=list(runs))
    axes.set_xticks([.2, .5, 1, 2, 5, 10, 20], ["0.2", "0.5", "1", "2", "5", "10", "20"])
    axes.minorticks_off()
    axes.invert_yaxis()
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(loc="lower center", bbox_to_anchor=(.5, 1), ncols=2, frameon=False)
    plt.savefig(picture, dpi=110)


if __name__ == "__main__":
    main(*sys.argv[1:])
