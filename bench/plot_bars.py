#!/usr/bin/env python3
"""Draws a panel of bars for each comparison: bench/plot_bars.py docs/comparisons.yaml PICTURE.png. Needs matplotlib."""
import statistics
import sys
from pathlib import Path

import matplotlib.pyplot as plt
import yaml


def main(figures, picture):
    panels = yaml.safe_load(Path(figures).read_text())
    _, grid = plt.subplots(len(panels) // 2, 2, figsize=(9, .8 * len(panels)), layout="constrained")
    for axes, (title, bars) in zip(grid.flat, panels.items(), strict=True):
        for row, (name, seconds) in enumerate(bars.items()):
            middle = statistics.median(seconds)
            axes.barh(row, middle, color="#1f6fb5" if name.startswith("braid") else "#b0b0b0")
            axes.scatter(seconds, [row] * len(seconds), color="black", s=8)
            label = f"{middle:.0f} s" if len(seconds) == 1 else f"median {middle:.0f} s"
            axes.annotate(label, (max(seconds), row), xytext=(5, 0), textcoords="offset points", va="center")
        axes.set_title(title, loc="left", fontsize=10)
        axes.set(yticks=range(len(bars)), yticklabels=list(bars), xticks=[])
        axes.margins(x=.4)
        axes.invert_yaxis()
        axes.spines[["top", "right", "bottom"]].set_visible(False)
    plt.savefig(picture, dpi=110)


if __name__ == "__main__":
    main(*sys.argv[1:])
