#!/usr/bin/env python3
"""Writes and judges a bad night: make.py's `night` on small disks, with one mistake of each kind added.

The mistakes are another user's, at a lower priority, and set no limits of their own. They are drawn apart from the night,
so a seed has the same 200 good jobs, links and faults as the plain one. The night is judged right if

- the ordinary judge finds every good job right, and any bad one that finished;
- every other bad job has failed with a reason, or is named by the doctor; and
- no node died but by the scenario's events.

`last_good_s` should be within 1.25 times that of the same seed with `--bad none`.
"""
import argparse
import json
import math
import random
import sys
from pathlib import Path

import yaml

import judge
import make

PREFIX = "bad-"
SHIPS, PLACES = 300_000, 100_000


def mistakes(scale, all_disks):
    """Returns each kind's SQL, or its mapper."""
    # Each copy of the 80 million rows has 40 bytes that do not compress. Once mapped, they are as large as all disks.
    copies = math.ceil(all_disks / (80e6 * scale * 40))
    rows = ("SELECT hash(label) AS h FROM scans UNION ALL SELECT hash(frame) FROM readings"
            " UNION ALL SELECT hash(sku, depot, moved_at) FROM stock")
    return {
        "planner-killer": "SELECT count(*) AS n FROM routes x JOIN routes y USING (route, route)",
        "planner-hog": f"SELECT {'nullif(' * 40}km{', 1)' * 40} AS km FROM routes",
        "ship-place-join": "SELECT count(*) AS n FROM ship JOIN place a ON src = a.id JOIN place b ON dst = b.id WHERE a.country = b.country",
        "cross-join": "SELECT max(md5(concat(shipment, repeat(corridor, 100)))) AS h FROM shipments, routes",
        "exploding-join": "SELECT a.card, b.shipment, hash(a.card, b.card) AS pair FROM payments a JOIN payments b USING (region) WHERE a.disputed",
        "endless-recursion": "WITH RECURSIVE r(n) AS (SELECT max(km) FROM routes UNION ALL SELECT n + 1 FROM r) SELECT max(n) AS n FROM r",
        "too-large": f"SELECT hash(h, i) AS a, hash(h, i, 1) AS b, hash(h, i, 2) AS c, hash(h, i, 3) AS d, hash(h, i, 4) AS e"
                     f" FROM (SELECT h, unnest(range({copies})) AS i FROM ({rows})) ORDER BY a",
        "looping-mapper": {"mapper": "while :; do :; done"},
        "sleeping-mapper": {"mapper": "sleep 100000"},
        "flooding-mapper": {"mapper": "base64 /dev/urandom"},
    }


def shrink(s, most):
    """Leaves each site so many nodes at most, and aims the faults at those."""
    for site in s.sites:
        site["nodes"] = min(site["nodes"], most)
    for _, event in s.events:
        for kind in {"kill", "pause", "wipe"} & set(event):
            site, node = event[kind].split("/")
            event[kind] = f"{site}/{int(node) % most}"


def write(args):
    s = make.Scenario(args.seed, args.scale, args.speed)
    make.night(s)
    if args.most_nodes:
        shrink(s, args.most_nodes)
    # The fixed part is for a voter of the ledger.
    disk_mb = args.disk_mb or round(300 + 900 * args.scale)
    for site in s.sites:
        site["disk_mb"] = disk_mb
    s.files.append(("data/chicago/ship/0000.parquet", f"SELECT pick(range, 31, {PLACES}) AS src, pick(range, 32, {PLACES}) AS dst FROM range({SHIPS})"))
    s.files.append(("data/chicago/place/0000.parquet", f"SELECT range AS id, pick(range, 33, 5) AS country FROM range({PLACES})"))

    kinds = mistakes(args.scale, sum(site["nodes"] for site in s.sites) * (disk_mb << 20))
    chosen = {"all": list(kinds), "none": []}.get(args.bad, args.bad.split(","))
    if unknown := set(chosen) - set(kinds):
        sys.exit(f"there is no bad job {unknown}; use all, none, or some of {','.join(kinds)}")
    s.write(args.dir)
    path, rng = args.dir / "scenario.yaml", random.Random(f"bad-night {args.seed}")
    spec = yaml.safe_load(path.read_text())
    for kind, what in kinds.items():
        at = rng.choice([0, 0, 5, 15])
        if kind not in chosen:
            continue
        job = {"name": PREFIX + kind, "at": f"{at}s", "user": "intern", "priority": -1, "may_fail": True, "may_stall": True}
        if isinstance(what, str):
            (args.dir / f"jobs/{job['name']}.sql").write_text(what + "\n")
        else:
            job["program"] = {"table": "shipments", "reducer": "cat", **what}
        spec["jobs"].append(job)
    path.write_text(yaml.safe_dump(spec, default_flow_style=None, sort_keys=False))


def check(args):
    scenario, report = judge.Scenario(args.dir), json.loads((args.out / "report.json").read_text())
    good = [job for job in report["jobs"] if not job["name"].startswith(PREFIX)]
    bad = [job for job in report["jobs"] if job["name"].startswith(PREFIX)]
    for job in bad:
        how = f"named by the doctor: {job['doctor']}" if job.get("doctor") else f"{job['state']} at {job['ended_s']:.0f} s: {job['reason']}"
        print(f"{job['name']}: {' '.join(how.split())[:260]}", file=sys.stderr)
    # The ordinary judge takes a job that is unfinished for a fault, and so is not shown those that the doctor named.
    named = {job["name"] for job in bad if job.get("doctor")}
    scenario.jobs = [job for job in scenario.jobs if job["name"] not in named]
    figures = judge.judge(scenario, args.out.resolve())
    died = [node["name"] for node in report["nodes"] if node.get("crashes")]
    for name in died:
        print(f"node {name} died by itself")
    waits = sorted(job["ended_s"] - job["submitted_s"] for job in good)
    figures = {"good_jobs": len(good), "bad": figures["bad"] + len(died), "nodes_died": len(died),
               "mistakes_ended": sum(job["state"] != "unfinished" for job in bad), "mistakes_named": len(named), "wan_mb": figures["wan_mb"],
               "median_wait_s": waits[len(waits) // 2], "last_good_s": max(job["ended_s"] for job in good)}
    print(" ".join(f"{name}={round(value, 2)}" for name, value in figures.items()))
    sys.exit(1 if figures["bad"] else 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    verbs = parser.add_subparsers(required=True)
    maker, checker = verbs.add_parser("make"), verbs.add_parser("judge")
    maker.set_defaults(verb=write)
    maker.add_argument("dir", type=Path)
    maker.add_argument("--seed", type=int, default=1)
    maker.add_argument("--scale", type=float, default=1, help="multiplies the rows")
    maker.add_argument("--speed", type=float, default=1, help="multiplies the link rates")
    maker.add_argument("--bad", default="all", help="all, none, or kinds of mistake with commas between")
    maker.add_argument("--disk-mb", type=int, help="each node's disk; by default it follows the scale")
    maker.add_argument("--most-nodes", type=int, help="at each site, for a rehearsal on few cores; at least 2")
    checker.set_defaults(verb=check)
    checker.add_argument("dir", type=Path)
    checker.add_argument("out", type=Path)
    args = parser.parse_args()
    args.verb(args)
