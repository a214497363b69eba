#!/usr/bin/env python3
"""Keeps what model.py needs of a run in one small file.

The run is what `BRAID_LOG=debug bench/run NAME --keep RUN` left, or `--logs RUN` of days.py or warehouse.py.
"""
import argparse
import itertools
import json
import lzma
import re
import sys
from pathlib import Path
from typing import Any

import node_logs
import where
import yaml

LINE = re.compile(r'msg="profile (\w+)" (.*)')
NAMED = re.compile(r'msg="profile plan" owner=(job-\S+) name=([\w-]+)')

SLICE = re.compile(r"job-(s[0-9a-f]{12})")


def read(run):
    """A run's processor seconds and, by site, the lines of its profile. The run is a folder, or this script's file."""
    if run.is_file():
        return json.loads(lzma.decompress(run.read_bytes()))
    if (run / "jobs").is_dir():
        return read_warehouse(run)
    logs = {}
    for path in sorted(run.glob("logs/*/*")):
        logs.setdefault(path.parent.name, []).extend(LINE.findall(path.read_text(errors="replace")))
    if not any(logs.values()):
        sys.exit(f"{run} has no profile in its logs; run it with BRAID_LOG=debug")
    return {"cpu_s": json.loads((run / "report.json").read_text())["cpu_s"], "logs": logs}


def last_night(lines: list[tuple[str, str, str]], names: dict[str, str], night_cpu_s: float) -> dict:
    """Keeps the lines of the named jobs, and of those that made the slices which they read."""
    job_of = lambda text: text.split("-")[1]
    feeds = "".join(text for _, what, text in lines if what == "feed" and job_of(text) in names)
    names = names | {job: job for job in re.findall(r"job-(s\w+)", feeds)}
    logs: dict[str, list] = {}
    for site, what, text in lines:
        if job_of(text) in names:
            logs.setdefault(site, []).append((what, re.sub(r" name=\S+", f" name={names[job_of(text)]}", text, count=1)))
    by_day = sum(float(cpu) for _, _, text in lines if job_of(text) in names and SLICE.search(text[:30]) for cpu in re.findall(r" cpu_s=(\S+)", text))
    return {"cpu_s": night_cpu_s + by_day, "logs": logs}


def read_warehouse(run: Path) -> dict:
    """The same for the last night of warehouse.py. Each job gets its file's name."""
    report = json.loads((run / "report.json").read_text())
    names = {job["id"]: job["name"] for job in report["nights"][-1]["jobs"]}
    found = sorted((line, path.parent.name) for path in run.glob("*/*.log") for line in path.read_text(errors="replace").splitlines() if LINE.search(line))
    lines = [(site, *match.groups()) for line, site in found if (match := LINE.search(line)) and line.count("msg=") == 1]  # a kill may cut one short
    return last_night(lines, names, report["figures"]["night_cpu_s"]) | {
        "scenario": report["scenario"], "scale": report["options"]["scale"], "hour_s": report["options"]["hour_s"]}


def as_text(event: node_logs.Event) -> str:
    """The fields of a line of a JSON log, as a text log has them."""
    def value(name: str, held: Any) -> str:
        return bytes(held[:4]).hex() if name in ("stage", "of") else json.dumps(f"[{' '.join(map(str, held))}]" if name == "wrote" else held)
    fields = (f"{name}={value(name, held)}" for name, held in event.items() if name not in ("time", "level", "msg", "self", "at", "site", "node", "owner"))
    return " ".join([f"owner={event['owner']}", *fields])


def read_spread(run: Path, night: Path) -> dict:
    """The same for `warehouse` on separate machines, from all that `spread-step after --profile` left."""
    timed = where.Run(run, int(next(run.glob("*/due")).read_text()), None)
    events = sorted(itertools.chain(*node_logs.read(run, node_logs.PROFILE).values()), key=lambda event: event["at"])
    lines = [(event["site"], event["msg"].removeprefix("profile "), as_text(event)) for event in events]
    return last_night(lines, {key: job.name for key, job in timed.jobs.items()}, timed.cpu_s()) | setting(night)


def setting(night: Path) -> dict:
    """The scale, the hour and the cluster of a folder that spread_warehouse_plan.py has written."""
    days = json.loads((night / "days.json").read_text())
    return {"scale": days["scale"], "hour_s": days["hour_s"], "scenario": yaml.safe_load((night / "scenario.yaml").read_text())}


def read_night(run, night, cpu_s):
    """The same for one night of days.py's logs. Slices' own jobs are left out, and so are jobs that did not run on every night before."""
    found = sorted((line, path.name.split("-")[1]) for path in run.iterdir() for line in path.read_text(errors="replace").splitlines() if LINE.search(line))
    owners = {}  # by name and job, in the order in which they began
    for owner, name in (named.groups() for line, _ in found if (named := NAMED.search(line))):
        owners.setdefault(name, {})[owner.split("-")[1]] = owner
    chosen = {f"owner={list(runs.values())[night - 1]}" for runs in owners.values() if len(runs) >= night}
    logs = {}
    for line, site in found:
        what, text = LINE.search(line).groups()
        if text.split()[0] in chosen:
            logs.setdefault(site, []).append((what, text))
    return {"cpu_s": cpu_s, "logs": logs}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("file", type=Path)
    parser.add_argument("--night", type=int, help="which of days.py's nights to keep, from 1")
    parser.add_argument("--cpu-s", type=float, default=0, help="its night_cpu_s, as days.py printed it")
    parser.add_argument("--spread", type=Path, metavar="NIGHT", help="the run has the results of all machines that played this folder's `warehouse`")
    args = parser.parse_args()
    recording = read_spread(args.run, args.spread) if args.spread else read_night(args.run, args.night, args.cpu_s) if args.night else read(args.run)
    args.file.write_bytes(lzma.compress(json.dumps(recording).encode(), preset=9 | lzma.PRESET_EXTREME))
