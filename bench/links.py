#!/usr/bin/env python3
"""Shows how full each site's links were over a night: bench/links.py OUT... [--picture FILE.png].

OUT is a folder with report.json, from `bench/run --keep` or `braid lab predict --out`. Several are shown side by
side, under their folders' names. A picture needs matplotlib.
"""
import argparse
import json
from pathlib import Path

import numpy as np

COLUMNS = 100  # of text, for the longest night


class Night:
    def __init__(self, out):
        report = json.loads((out / "report.json").read_text())
        self.name, self.links, self.end = out.name, report["links"], max(job["ended_s"] for job in report["jobs"])
        self.sites = list(dict.fromkeys(link["from"] for link in self.links))
        self.megabytes = sum(link["bytes"] for link in self.links) / 1e6

    def mbps(self, end, site):
        """Returns, for each second, what the links from or to a site carried and what they could have."""
        seconds = int(self.end)
        carried, capacity = np.zeros(seconds), np.zeros(seconds)
        for link in self.links:
            if link[end] == site:
                for total, series in ((carried, np.array(link["bytes_by_second"]) * 8 / 1e6), (capacity, link["mbps_by_second"])):
                    total[:len(series)] += series[:seconds]
        return carried, capacity


def show(night, step):
    print(f"{night.name}: {night.end:.0f} s, {night.megabytes:.0f} MB. Tenths of the links' rate that were used, every {step} s")
    for end in ("from", "to"):
        for site in night.sites:
            carried, capacity = night.mbps(end, site)
            tenths = (round(10 * carried[t:t + step].sum() / max(capacity[t:t + step].sum(), 1e-9)) for t in range(0, len(carried), step))
            print(f"{end:>4} {site:<9} {carried.sum() / 8:5.0f} MB {carried.sum() / capacity.sum():4.0%}", "".join(".123456789#"[min(n, 10)] for n in tenths))


def draw(nights, picture):
    import matplotlib.pyplot as plt
    sites = nights[0].sites
    _, axes = plt.subplots(len(sites), len(nights), figsize=(5.5 * len(nights), 1.1 * len(sites) + 1), sharex=True, sharey="row", squeeze=False, layout="constrained")
    for column, night in zip(axes.T, nights):
        column[0].set_title(f"{night.name}: {night.end:.0f} s, {night.megabytes:,.0f} MB")
        column[-1].set_xlabel("seconds")
        for axis, site in zip(column, sites):
            for end, sign, colour, label in (("from", 1, "#1f6fb5", "sent"), ("to", -1, "#e08a2e", "received")):
                carried, capacity = night.mbps(end, site)
                axis.stairs(sign * capacity, fill=True, color="#e3e3e3", label="the links' rate" if sign > 0 else None)
                axis.stairs(sign * np.minimum(carried, capacity), fill=True, color=colour, label=label)
            axis.yaxis.set_major_formatter(lambda mbps, _: f"{abs(mbps):g}")
            axis.spines[["top", "right"]].set_visible(False)
    for axis, site in zip(axes[:, 0], sites):
        axis.set_ylabel(f"{site}\nMbps")
    plt.figlegend(*axes[0, 0].get_legend_handles_labels(), loc="outside upper center", ncols=3, frameon=False)
    plt.savefig(picture, dpi=100)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, nargs="+")
    parser.add_argument("--picture", type=Path, help="draw them, in place of text")
    args = parser.parse_args()
    nights = [Night(out) for out in args.out]
    if args.picture:
        draw(nights, args.picture)
    else:
        for night in nights:
            show(night, int(max(night.end for night in nights) // COLUMNS) + 1)
