#!/usr/bin/env python3
"""Writes a scenario in which a link falls from 1 Gbps to 200 Mbps, halfway through an exchange at real speed.

Hamburg has most of the data and an uplink of 1 Gbps. Its other link has room for all that the fallen one loses,
so the fall costs the ideal nothing, and whatever it costs a run is the run's own doing.

Filling such links for 40 s takes gigabytes, and one machine must do all three sites' work meanwhile.
So the rows are wide: each has a frame of 2 kB that does not compress.
"""
import argparse
from pathlib import Path

import make

# Name, task slots on each of two nodes, share of the data.
SITES = [("hamburg", 12, .90), ("chicago", 6, .06), ("osaka", 6, .04)]
LINKS = {("hamburg", "chicago"): (1000, 100), ("hamburg", "osaka"): (800, 200), ("chicago", "osaka"): (900, 140)}
ROWS, FRAME_WORDS, ROWS_PER_FILE = 2_660_000, 256, 20_000
UPLINK_MBPS = 1000  # Hamburg's
IDEAL_S = 40


class RealDrift(make.Scenario):
    def __init__(self, seed, scale):
        super().__init__(seed, scale, speed=1)
        self.sites = [{"name": name, "nodes": 2, "cores": cores} for name, cores, _ in SITES]
        self.sites[0]["uplink_mbps"] = UPLINK_MBPS
        self.mbps = {pair: mbps for pair, (mbps, _) in LINKS.items()}
        self.rtt_ms = {pair: rtt_ms for pair, (_, rtt_ms) in LINKS.items()}
        frame = f"unhex(array_to_string([lpad(hex(h(i * {FRAME_WORDS} + j, 2)), 16, '0') FOR j IN range({FRAME_WORDS})], ''))"
        first = 0
        for site, _, share in SITES:
            end = first + round(ROWS * scale * share)
            for part, start in enumerate(range(first, end, ROWS_PER_FILE)):
                self.files.append((f"data/{site}/frames/{part:04}.parquet",
                                   f"SELECT serial(i) AS camera, pick(i, 1, 40000000) AS grams, {frame} AS frame"
                                   f" FROM range({start}, {min(end, start + ROWS_PER_FILE)}) t(i)"))
            first = end
        self.job("frame-rollup", "SELECT camera, count(*) AS n, sum(grams) AS grams, max(frame) AS frame FROM frames GROUP BY camera")
        self.event(int(IDEAL_S * scale / 2), link=["hamburg", "chicago"], mbps=200)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rows, and the time of the fall")
    args = parser.parse_args()
    RealDrift(args.seed, args.scale).write(args.dir)
