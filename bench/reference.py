#!/usr/bin/env python3
"""Writes the reference night or the 5 TB exchange for `braid lab predict`, from what sizes.py wrote.

Neither fits in the simulator whole. --shrink divides the data, and --slow divides link rates and
task slots alike. The clock then runs shrink/slow times too fast, and events are moved to match.
Round trips, timeouts and a slot's speed stay as they are, so they weigh that much more.
"""
import argparse
import json
import shutil
from pathlib import Path

import yaml

import ideal
from sizes import scaled

NODES, CORES = (400, 200, 150, 100, 70, 50, 30), 8
SPEED = 40  # real links, to make.py's
NIGHT, EXCHANGE = 8400, 5e12  # times scale 1; bytes of partials


def ideal_seconds(spec, sizes):
    held = {name: {site: n / 1e6 for site, n in size["held"].items()} for name, size in sizes.items()}
    return ideal.ideal_seconds(spec, held, {name: size["out"] / 1e6 for name, size in sizes.items()})


def night(spec, sizes, shrink, slow):
    """From `night`: all its times grow with the data, and Hamburg is dark for 30 minutes from hour 1."""
    hour = 3600 * slow / shrink
    for timed in spec["jobs"] + spec["events"]:
        for key in {"at", "for"} & timed.keys():
            timed[key] = f"{ideal.seconds(timed[key]) * NIGHT / SPEED * slow / shrink:.3f}s"
    spec["events"].append({"at": f"{hour:.3f}s", "cut": "hamburg", "for": f"{hour / 2:.3f}s"})
    spec["events"].sort(key=lambda event: ideal.seconds(event["at"]))
    return {name: scaled(size, NIGHT / shrink) for name, size in sizes.items()}


def exchange(spec, sizes, shrink, slow):
    """From `drift`: the links change halfway through the ideal time."""
    total = sum(sum(size["held"].values()) for size in sizes.values())
    sizes = {name: scaled(size, EXCHANGE / shrink / total) for name, size in sizes.items()}

    def ends_by_twice(at):
        for event in spec["events"]:
            event["at"] = f"{at:.3f}s"
        return ideal_seconds(spec, sizes) <= 2 * at

    ends_by_twice(ideal.least(ends_by_twice))  # the ideal depends on when they change
    return sizes


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=("night", "exchange"))
    parser.add_argument("dir", type=Path, help="written by sizes.py, at scale 1 and speed 1")
    parser.add_argument("out", type=Path)
    parser.add_argument("--shrink", type=float, default=1)
    parser.add_argument("--slow", type=float, default=1)
    args = parser.parse_args()
    spec = yaml.safe_load((args.dir / "scenario.yaml").read_text())
    cores = max(1, round(CORES / args.slow))
    for site, nodes in zip(spec["sites"], NODES):
        site.update(nodes=round(nodes * CORES / args.slow / cores), cores=cores)
    for link in spec["links"] + [event for event in spec["events"] if "mbps" in event]:
        link["mbps"] *= SPEED / args.slow
    enlarge = night if args.what == "night" else exchange
    sizes = enlarge(spec, json.loads((args.dir / "sizes.json").read_text()), args.shrink, args.slow)
    shutil.copytree(args.dir, args.out)
    (args.out / "scenario.yaml").write_text(yaml.safe_dump(spec, default_flow_style=None, sort_keys=False))
    (args.out / "sizes.json").write_text(json.dumps(sizes, indent=1) + "\n")
    print(f"ideal_s={ideal_seconds(spec, sizes):.2f} clock_times={args.shrink / args.slow:g}")
