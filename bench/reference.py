#!/usr/bin/env python3
"""Writes the reference night or the 5 TB exchange for `braid lab predict`: 1,000 nodes of 8 cores, on real links.

The jobs' profile comes from the real runs in recorded/. Others may be given, as for model.py: of `night`
for the night, and of `drift` or `common-keys` for the exchange.
"""
import argparse
import tempfile
from pathlib import Path

import yaml

import ideal
import judge
import make
import model

NODES, CORES = (400, 200, 150, 100, 70, 50, 30), 8
SPEED = 40  # real links, to make.py's
NIGHT, EXCHANGE_MB = 8400, 5e6  # times scale 1; of partials
# A load of a whole day makes a split for each slot (journal/split-size.md). These are the smallest tables'; the others' are a little larger.
SPLIT_ROWS = 12e6 * NIGHT / (sum(NODES) * CORES)
RECORDED = {"night": ["night-0.25.xz@0.25", "night-0.5.xz@0.5"], "exchange": ["common-keys-0.5.xz@0.5"]}
# Two kinds of job have other plans at full size, so they were recorded apart (journal/reference-night.md).
REPLANNED = ["replanned-0.5.xz@0.5", "replanned-1.xz@1"]
WARM = "third-night-0.15.xz@0.15"  # of night_days.py


def recorded(run):
    return str(Path(__file__).parent / "recorded" / run)


def scenario(root: Path, name: str, seed: int) -> dict:
    model.write_scenario(root, name, seed, 1, SPEED)
    spec = yaml.safe_load((root / "scenario.yaml").read_text())
    for site, nodes in zip(spec["sites"], NODES):
        site.update(nodes=nodes, cores=CORES)
    return spec


def cluster(seed: int, shrink: float, gateway_mbps: float) -> dict:
    """The reference night's nodes, links and events, without its jobs. `shrink` divides the nodes and the links' rates, and keeps the times."""
    with tempfile.TemporaryDirectory() as scratch:
        spec = scenario(Path(scratch), "night", seed)
    night(spec, argparse.Namespace(shrink=1, at_once=True))
    for each in spec["links"] + spec["events"]:
        if "mbps" in each:
            each["mbps"] = min(each["mbps"], gateway_mbps) / shrink
    for site in spec["sites"]:
        site["nodes"] = round(site["nodes"] / shrink)
    names = {*(site["name"] for site in spec["sites"]), *(f"{site['name']}/{n}" for site in spec["sites"] for n in range(site["nodes"]))}
    events = [event for event in spec["events"] if "link" in event or names & set(event.values())]
    return {"sites": spec["sites"], "links": spec["links"], "events": events}


def night(spec, args):
    """All its times grow with the data, and Hamburg is dark for 30 minutes from hour 1. Returns its scale."""
    for timed in spec["jobs"] + spec["events"]:
        for key in {"at", "for"} & timed.keys():
            timed[key] = f"{ideal.seconds(timed[key]) * NIGHT / SPEED / args.shrink:.3f}s"
    for job in spec["jobs"] if args.at_once or args.warm else []:
        job["at"] = "0s"
    spec["events"].append({"at": f"{3600 / args.shrink:.3f}s", "cut": "hamburg", "for": f"{1800 / args.shrink:.3f}s"})
    spec["events"].sort(key=lambda event: ideal.seconds(event["at"]))
    return NIGHT / args.shrink


def judged_sizes(seed, scale):
    """The judge's megabytes of each site's partials in `drift`, and of its output."""
    with tempfile.TemporaryDirectory() as work:
        made = make.Scenario(seed, scale, 1)
        make.drift(made)
        made.write(Path(work))
        scenario, (_, query, partials, _) = judge.Scenario(Path(work)), made.jobs[0]
        return {site: scenario.megabytes(partials, site) for site in scenario.sites}, scenario.megabytes([query])


def exchange(spec, args):
    """The links change halfway through the ideal time. Prints that time, and returns the scale."""
    scale = max(model.scale_of(run) for run in args.run)
    held, out = judged_sizes(args.seed, scale)
    times = EXCHANGE_MB / args.shrink / sum(held.values())

    def ideal_if_changed(at):
        for event in spec["events"]:
            event["at"] = f"{at:.3f}s"
        return ideal.ideal_seconds(spec, {"job": {site: n * times for site, n in held.items()}}, {"job": out * times})

    print(f"ideal_s={ideal_if_changed(ideal.least(lambda at: ideal_if_changed(at) <= 2 * at)):.2f}")
    return scale * times


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=("night", "exchange"))
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--shrink", type=float, default=1, help="divides the data, and the times of jobs and events")
    parser.add_argument("--run", action="append", metavar="RUN@SCALE", help="in place of the recorded runs")
    parser.add_argument("--at-once", action="store_true", help="submit every job at the last load, and not over 1.7 hours")
    parser.add_argument("--warm", nargs="?", const=recorded(WARM), metavar="RUN@SCALE", help="play the third of three nights; implies --at-once")
    args = parser.parse_args()
    if args.what != "night" and (args.warm or args.at_once):
        parser.error("--warm and --at-once are for the night")
    replanned = args.what == "night" and not args.run
    args.run = args.run or [recorded(run) for run in RECORDED[args.what]]
    name, enlarge = {"night": ("night", night), "exchange": ("drift", exchange)}[args.what]
    spec = scenario(args.dir, name, args.seed)
    scale = enlarge(spec, args)
    (args.dir / "scenario.yaml").write_text(yaml.safe_dump(spec, default_flow_style=None, sort_keys=False))
    split_rows = max(make.ROWS_PER_FILE, SPLIT_ROWS / args.shrink) if args.what == "night" else 0
    models = [model.enlarged(args.run, scale)]
    if args.warm:
        models.append(model.WarmModel(model.Run(args.warm), models[0], scale))
    if replanned:
        models.append(model.enlarged(map(recorded, REPLANNED), scale))
    model.write_profile(args.dir, models, split_rows)
    print(f"scale={scale:.1f}")
