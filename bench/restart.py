#!/usr/bin/env python3
"""Measures how much of a job is sent again when a site, or the whole cluster, is killed near its end.

For each seed it plays one job undisturbed. It then plays it again for each kind of restart, with SIGKILL at 85% of the
time that the undisturbed job took, and prints the wide-area bytes over the undisturbed job's. The judge checks every row.
$BRAID names another binary than bin/braid.
"""
import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import yaml

BENCH = Path(__file__).resolve().parent
BRAID = os.environ.get("BRAID", BENCH.parent / "bin/braid")
# Each takes the scenario's sites, of which the first drives the job and is the largest.
RESTARTS = {
    "site": lambda sites: sites[1:2],
    "driver": lambda sites: sites[:1],
    "cluster": lambda sites: sites,
}


def play(night, spec, events, keep):
    """Returns the job's seconds and its wide-area bytes."""
    (night / "scenario.yaml").write_text(yaml.safe_dump(spec | {"events": events}))
    with tempfile.TemporaryDirectory() as out:
        lab = subprocess.run([BRAID, "lab", "run", night, "--out", out, "--timeout", "10m"], capture_output=True, text=True)
        if keep:
            shutil.copytree(out, keep, ignore=shutil.ignore_patterns("results"), dirs_exist_ok=True)
        if lab.returncode or subprocess.run([sys.executable, BENCH / "judge.py", night, out], stdout=subprocess.DEVNULL).returncode:
            sys.exit(f"the run with {events} failed, or its answer is wrong\n{lab.stderr}")
        report = json.loads(Path(out, "report.json").read_text())
    if len(report.get("faults", [])) < len(events):
        sys.exit(f"the job ended before {events}; the machine's timing is too uneven")
    return report["jobs"][0]["ended_s"], sum(link["bytes"] for link in report["links"])


def measure(args, seed):
    """Yields each kind of restart with its ratio."""
    with tempfile.TemporaryDirectory() as work:
        night = Path(work, "night")
        made = ["--seed", seed, "--scale", args.scale, "--speed", args.speed]
        subprocess.run([sys.executable, BENCH / "make.py", args.scenario, night, *map(str, made)], check=True, stdout=subprocess.DEVNULL)
        spec = yaml.safe_load((night / "scenario.yaml").read_text())
        for site in spec["sites"]:
            site["nodes"] = min(site["nodes"], args.most_nodes)
        calm_s, calm = play(night, spec, [], args.keep and args.keep / f"{seed}-none")
        print(f"seed {seed}: undisturbed {calm / 1e6:.1f} MB in {calm_s:.1f} s", flush=True)
        for kind in args.restarts:
            sites = RESTARTS[kind]([site["name"] for site in spec["sites"]])
            events = [{"at": f"{args.at * calm_s:.2f}s", "kill": site, "for": args.down} for site in sites]
            took_s, sent = play(night, spec, events, args.keep and args.keep / f"{seed}-{kind}")
            print(f"seed {seed}: {kind} {sent / 1e6:.1f} MB in {took_s:.1f} s, {sent / calm:.2f} times", flush=True)
            yield kind, sent / calm


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, default=[1, 2, 3])
    parser.add_argument("--restarts", nargs="+", choices=RESTARTS, default=list(RESTARTS))
    parser.add_argument("--scenario", default="common-keys", help="one of make.py's that has one job")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--speed", type=float, default=1)
    parser.add_argument("--most-nodes", type=int, default=1000, help="at a site, for a machine of few cores")
    parser.add_argument("--at", type=float, default=0.85, help="the share of the undisturbed job's time after which to kill")
    parser.add_argument("--down", default="2s", help="how long until the nodes are started again")
    parser.add_argument("--keep", type=Path, help="a folder for each run's report and logs")
    args = parser.parse_args()
    ratios = [pair for seed in args.seeds for pair in measure(args, seed)]
    for kind in args.restarts:
        mine = [ratio for of, ratio in ratios if of == kind]
        print(f"{kind}: median {statistics.median(mine):.2f} times the bytes, of {' '.join(f'{r:.2f}' for r in mine)}")
