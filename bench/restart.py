#!/usr/bin/env python3
"""Measures how much of a job is sent again when a site, or the whole cluster, is killed near its end.

For each seed it plays one job undisturbed. It then plays it again for each kind of restart, with SIGKILL at the second in
which that job had sent 85% of its bytes, and prints the wide-area bytes over the undisturbed job's. The judge checks every row.
It also says how much had crossed before the kill, since a busy machine shifts that, and how many tasks ran.
$BRAID names another binary than bin/braid.
"""
import argparse
import itertools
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
    "node": lambda sites: [f"{sites[0]}/1"],  # which stays dead
}


def play(night, spec, events, keep):
    """Returns the run's report."""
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
    return report


def sent(report, until_s=None):
    return sum(link["bytes"] if until_s is None else sum(link["bytes_by_second"][:until_s]) for link in report["links"])


def describe(report):
    runs = {op: report["bytes"]["tasks"].get(op, {"runs": 0})["runs"] for op in ("scan", "combine", "reduce")}
    return f"{sent(report) / 1e6:.1f} MB in {report['jobs'][0]['ended_s']:.1f} s, " + ", ".join(f"{n} {op}s" for op, n in runs.items())


def measure(args, seed):
    """Yields each kind of restart with its ratio."""
    with tempfile.TemporaryDirectory() as work:
        night = Path(work, "night")
        made = ["--seed", seed, "--scale", args.scale, "--speed", args.speed]
        subprocess.run([sys.executable, BENCH / "make.py", args.scenario, night, *map(str, made)], check=True, stdout=subprocess.DEVNULL)
        spec = yaml.safe_load((night / "scenario.yaml").read_text())
        for site in spec["sites"]:
            site["nodes"] = min(site["nodes"], args.most_nodes)
        calm = play(night, spec, [], args.keep and args.keep / f"{seed}-none")
        print(f"seed {seed}: undisturbed {describe(calm)}", flush=True)
        at_s = next(s for s in itertools.count() if sent(calm, s + 1) >= args.at * sent(calm))
        for kind in args.restarts:
            back = {} if kind == "node" else {"for": args.down}
            events = [{"at": f"{at_s}s", "kill": target} | back for target in RESTARTS[kind]([site["name"] for site in spec["sites"]])]
            run = play(night, spec, events, args.keep and args.keep / f"{seed}-{kind}")
            ratio = sent(run) / sent(calm)
            print(f"seed {seed}: {kind} {describe(run)}: {ratio:.2f} times, {sent(run, at_s) / sent(calm):.2f} before the kill", flush=True)
            yield kind, ratio


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, default=[1, 2, 3])
    parser.add_argument("--restarts", nargs="+", choices=RESTARTS, default=["site", "driver", "cluster"])
    parser.add_argument("--scenario", default="common-keys", help="one of make.py's that has one job")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--speed", type=float, default=1)
    parser.add_argument("--most-nodes", type=int, default=1000, help="at a site, for a machine of few cores")
    parser.add_argument("--at", type=float, default=0.85, help="the share of the undisturbed job's bytes after which to kill")
    parser.add_argument("--down", default="2s", help="how long until the nodes are started again")
    parser.add_argument("--keep", type=Path, help="a folder for each run's report and logs")
    args = parser.parse_args()
    ratios = [pair for seed in args.seeds for pair in measure(args, seed)]
    for kind in args.restarts:
        mine = [ratio for of, ratio in ratios if of == kind]
        print(f"{kind}: median {statistics.median(mine):.2f} times the bytes, of {' '.join(f'{r:.2f}' for r in mine)}")
