#!/usr/bin/env python3
"""Plays `warehouse`, the main job's score, on any braid binary, and checks every row against plain DuckDB. Needs root.

Prints a line for each night, and the last night's figures last. Exits 1 if any answer is wrong or missing. README.md describes the scenario.
"""
import argparse
import json
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, fields
from pathlib import Path

import numpy as np
import sql
from days import Job, Lab, Refused, pairs, side_by_side
from warehouse_data import CORES
from warehouse_oracle import Answers, plant_wrong_row
from warehouse_plan import Options, Plan
from warehouse_play import Night, Player

MODES = {"cold": ["--slices", "off"], "default": [], "copies": ["--copies", "auto"]}
FULL = {"scale": 2., "links_s": 58., "hour_s": 30., "lift": 8., "earlier_day_s": 8., "lump": 0, "lesser": 34}
FORMS = {"full": FULL,
         "small": FULL | {"scale": .15, "links_s": 10., "hour_s": 16., "lift": 6., "earlier_day_s": 4., "lump": 4, "lesser": 6},
         "slow": FULL | {"hour_s": 60., "lift": 1., "earlier_day_s": 1440.}}
PLANTED = "dim_parcels"


def faults(answers: list[Answers], nights: list[Night]) -> list[str]:
    def fault(night: Night, job: Job) -> str | None:
        what = answers[night.number - 1].fault(job.name, night.results / job.name) if job.state == "finished" else f"{job.state}: {job.reason}"
        return what and f"night {night.number}, {job.name}: {what}"

    largest_first = sorted(((night, job) for night in nights for job in night.outputs()), key=lambda each: -each[1].link_mb)
    return sorted(filter(None, side_by_side(lambda each: fault(*each), largest_first, CORES)))


def summary(plan: Plan, night: Night, cold: Path | None) -> dict[str, float]:
    figures = night.figures | {"bound_s": plan.bound_s, "over_bound": night.figures["night_s"] / plan.bound_s, "new_share": plan.new_share}
    sent = sum(job.link_mb for job in night.jobs)
    figures["new_share_sent"] = sum(job.link_mb for job in night.jobs if job.name in plan.changed) / sent if sent else 0
    for name, times in (("load", night.loads_s), ("midday", [job.ended_s for job in night.middays])):
        figures[f"{name}_median_s"], figures[f"{name}_p99_s"] = np.percentile(times, [50, 99])
    if cold:
        before = json.loads(cold.read_text())["figures"]
        figures |= {"times_faster": before["night_s"] / figures["night_s"], "early_mb": figures["day_mb"] - before["day_mb"],
                    "early_unused_mb": max(0, figures["all_mb"] - before["all_mb"])}
    return figures


def report(plan: Plan, nights: list[Night], figures: dict[str, float], bad: list[str], args: argparse.Namespace) -> dict:
    described = lambda night: {
        "number": night.number, "day_start": night.dawn, "start": night.due, "submitted": night.dusk, "end": night.due + night.figures["night_s"],
        "figures": night.figures, "links_mb": night.links_mb, "night_links_mb": night.night_links_mb, "jobs": list(map(asdict, night.jobs))}
    return {"braid": args.braid, "mode": args.mode, "options": asdict(plan.options), "figures": figures, "bad": bad,
            "night_start": nights[-1].due, "night_end": nights[-1].due + figures["night_s"], "changed": sorted(plan.changed),
            "plain_mb": {model.name: plan.megabytes({model.name}) for model in plan.nights[plan.last]},
            "scenario": plan.scenario(plan.rate) | {"events": [{"at": f"{at}s", **event} for at, event in plan.events() if at >= 0]},
            "dark_site": plan.dark, "failed_node": plan.failing, "killed_site": plan.killed, "nights": list(map(described, nights))}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--braid", default="braid", help="the binary to play it on")
    add("--seed", type=int, default=random.randrange(10**6), help="a fresh one by default")
    add("--mode", choices=MODES, default="default", help="cold turns slices off, and copies sets `braid policy --copies auto`")
    add("--new", type=int, choices=range(101), default=15, metavar="PERCENT", help="of a cold night's bytes, which is new or edited on the last night")
    add("--form", choices=FORMS, default="full", help="full is the score, on 32 cores; small suits four; slow has real rates and whole days throughout")
    add("--speed", type=float, default=1, help="multiplies the links' rates; at 100 they do not bind")
    add("--earlier", type=int, choices=range(1, 60), default=2, metavar="NIGHTS", help="how many come before the one that is scored")
    add("--scale", type=float, help="multiplies the rows and the keys. This flag and the next six override the form")
    add("--links-s", type=float, help="the links are scaled so that a cold night's plain partial results need this long, but none is under 0.5 Mbps")
    add("--hour-s", type=float, help="the length of an hour at real rates")
    add("--lift", type=float, help="how many times faster links and hours are until 21:30 of the last day")
    add("--earlier-day-s", type=float, help="the length of each earlier day")
    add("--lump", type=int, choices=range(5), metavar="HOURS", help="deliver the last day's first 20 hours so many at a time, to spare the cores")
    add("--lesser", type=int, choices=range(35), metavar="JOBS", help="how many medium and small jobs there are, up to 34")
    add("--timeout", type=float, default=900, help="seconds, after which a night's jobs count as failed")
    add("--logs", type=Path, metavar="DIR", help="keep the nodes' logs, the last night's SQL and plans, and report.json there")
    add("--report", type=Path, metavar="FILE", help="write the figures, each job's end and each link's bytes as JSON")
    add("--cold", type=Path, metavar="FILE", help="the report of this seed's cold run, against which to count the gain and the unused early work")
    add("--jobs", action="store_true", help="also print when the last night's large jobs ended, and the MB that they sent")
    add("--plant", action="store_true", help=f"change one value of the fetched {PLANTED}, which the check must then report")
    args = parser.parse_args()
    vars(args).update({name: value for name, value in FORMS[args.form].items() if getattr(args, name) is None})
    args.braid = os.path.abspath(shutil.which(args.braid) or parser.error(f"there is no program {args.braid}"))
    return args


def main() -> int:
    args, began = parse(), time.monotonic()
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    sql.program()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(1) as pool:
        plan = Plan(Path(scratch, "in"), Options(**{field.name: getattr(args, field.name) for field in fields(Options)} | {"new": args.new / 100}))
        filled, answers = pool.submit(plan.fill), pool.submit(plan.answers)  # in turn, while the lab starts and the first day passes
        lab = Lab(args.braid, Path(scratch))
        player = Player(plan, lab, args.timeout)
        with lab.up(plan.root):
            try:
                player.set_up(MODES[args.mode])
                filled.result()
                print(f"seed {args.seed} is drawn:", pairs({"bound_s": plan.bound_s, "new_share": plan.new_share, "at_s": time.monotonic() - began}), flush=True)
                player.play()
            finally:
                if args.logs:
                    player.keep_logs(args.logs)
        if args.plant:
            plant_wrong_row(player.nights[-1].results / PLANTED)
        bad = faults(answers.result(), player.nights)
    last = player.nights[-1]
    figures = summary(plan, last, args.cold) | {"checked": sum(len(night.outputs()) for night in player.nights), "bad": len(bad),
                                                "run_s": time.monotonic() - began}
    for path in filter(None, [args.report, args.logs and args.logs / "report.json"]):
        path.write_text(json.dumps(report(plan, player.nights, figures, bad, args), indent=1))
    if args.jobs:
        print("ended at s/MB sent:", *(f"{job.name}{'*' * (job.name in plan.changed)}={job.ended_s:.0f}/{job.link_mb:.0f}"
                                       for job in sorted(last.jobs, key=lambda job: job.ended_s) if not job.name.startswith(("small", "medium"))))
    for line in bad:
        print(line)
    print(f"warehouse seed={args.seed} mode={args.mode} new={args.new} form={args.form} scale={args.scale:g}", pairs(figures))
    return 1 if bad else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Refused as error:
        sys.exit(str(error))
