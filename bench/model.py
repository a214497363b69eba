#!/usr/bin/env python3
"""Writes a scenario for `braid lab predict`: no data, but a profile of its jobs, taken from real runs.

A run is what `BRAID_LOG=debug bench/run NAME --seed N --scale X --keep RUN` left, or record.py's file
of that. It may have another seed and scale: each job is played by a recorded job of its kind, with its
sizes multiplied. One run must take everything to grow with the data. A smaller one of the same seed
shows what does not.
"""
import argparse
import json
import math
import random
import re
import sys
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from scipy.optimize import nnls

import make
import record

FIELD = re.compile(r'(\w+)=("(?:[^"\\]|\\.)*"|\S+)')
SITES = [name for name, _, _ in make.SITES]
CHECKING = 1e-9  # seconds for a node to hash a byte of a task's input
# The planner keeps a stage in one group while it is small. This one it would have cut.
TOO_LARGE_FOR_ONE_GROUP = 8 << 20


def short(name):
    return bytes(name[:4]).hex()


def lines(recording):
    """Yields each line of a recording, parsed."""
    for site, logged in recording["logs"].items():
        for what, text in logged:
            line = {key: json.loads(value) if value[0] == '"' else value for key, value in FIELD.findall(text)}
            for key in line.keys() - {"owner", "name", "stage", "of", "op", "wrote", "json", "sliced"}:
                line[key] = float(line[key])
            if what == "task":
                line["sliced"] = line.get("sliced") == "true"
                line["wrote"] = [int(size) for size in line["wrote"].strip("[]").split()]
            yield what, SimpleNamespace(site=SITES.index(site), **line)


class Stage:
    """What a run showed of one stage of one job."""

    def __init__(self):
        self.spec, self.layout, self.sites, self.heads, self.overlaps, self.scans, self.tasks = None, None, [], [], [], {}, {}
        self.slices = {}  # the attempts that each side read, by its number as text

    def hear(self, what, line):
        if what == "scan":
            self.scans[line.side, line.site] = line
        elif what == "task":  # a rerun replaces the first
            self.tasks[line.op, line.site * (line.op != "reduce"), line.of, line.kind, line.batch, line.group, line.cover] = line
        elif what == "feed":
            self.sites, self.slices = [SITES.index(site) for site in line.json["Sites"]], line.json.get("Slices") or {}
        else:
            self.layout, self.overlaps = short(line.json["ID"]), line.json["Overlaps"] or []
            self.heads = [head["Share"] for head in line.json.get("Heads") or []]

    def ran(self, op):
        return [t for t in self.tasks.values() if t.op == op and (op == "map" or t.of == self.layout)]

    def own_combines(self):
        """The tasks that made each site's own pieces, of its head or its rest or both; but not those that then merged the two."""
        owners = [*self.sites, *(self.sites[share] for share in self.heads)]
        own = [t for t in self.ran("combine") if all(site == t.site for bit, site in enumerate(owners) if int(t.cover) >> bit & 1)]
        apart = {(t.site, t.group + i) for t in own if int(t.cover).bit_count() == 1 for i in range(len(t.wrote))}
        return [t for t in own if int(t.cover).bit_count() == 1 or (t.site, t.group) not in apart]

    def piece_bytes(self):
        return sum(sum(t.wrote) for t in self.own_combines()) or sum(t.tight for t in self.ran("map"))

    def part_bytes(self):
        return sum(t.wrote[0] for t in self.ran("reduce"))

    def slabs(self):
        slabs = np.zeros((len(SITES), max((int(t.group) + len(t.wrote) for t in self.own_combines()), default=0)))
        for t in self.own_combines():
            slabs[t.site, int(t.group):int(t.group) + len(t.wrote)] += t.wrote
        return slabs

    def flows(self, site):
        """For each side: mapped rows, bytes and tight bytes; and its share of the site's pieces' rows and bytes."""
        sides = range(len(self.spec["Sides"] or []))
        mapped = [sum((np.array([t.rows, t.wrote[0], t.tight]) for t in self.ran("map") if (t.site, t.side) == (site, s)), np.zeros(3)) for s in sides]
        made = [t for t in self.own_combines() if t.site == site]
        shrinks = [bool(side["Combine"]) for side in self.spec["Sides"] or []]
        rows = [sum(m[0] for m, s in zip(mapped, shrinks) if s == these) for these in (False, True)]
        left = min(1, max(0, sum(t.rows for t in made) - rows[False]) / max(1, rows[True])) if made else 1
        kept = [m * (left if s else 1) for m, s in zip(mapped, shrinks)]
        tighter = sum(sum(t.wrote) for t in made) / max(1, sum(k[2] for k in kept)) if made else 1
        return [np.array([*m, k[0], k[2] * tighter]) for m, k in zip(mapped, kept)]

    def packing(self):
        packs = self.ran("pack")
        if not packs:
            return 1, 0
        return nnls(np.array([[t.first, t.first - t.read] for t in packs]), np.array([t.wrote[0] for t in packs], float))[0]

    def shared(self):
        """The overlaps, with covers of sites in place of shares."""
        total = sum(o["Bytes"] for o in self.overlaps) or 1
        return [{"Cover": sum(1 << site for site in {site for share, site in enumerate(self.sites) if o["Cover"] >> share & 1}),
                 "Share": o["Bytes"] / total} for o in self.overlaps]


class Run:
    def __init__(self, text):
        recording = record.read(Path(text.rpartition("@")[0]))
        self.scale, self.stages, self.plans, names = scale_of(text), defaultdict(Stage), defaultdict(list), {}
        for what, line in lines(recording):
            if what in ("scan", "task"):
                self.stages[line.owner, line.stage].hear(what, line)
                continue
            names[line.name], line.json = line.owner, json.loads(line.json)
            if what == "plan":
                self.plans[line.owner].append([short(spec["ID"]) for spec in line.json])
                for spec in line.json:
                    self.stages[line.owner, short(spec["ID"])].spec = spec
            else:
                self.stages[line.owner, short(line.json["Stage"])].hear(what, line)
        self.owners = dict(sorted(names.items()))
        self.tasks = [t for stage in self.stages.values() for t in stage.tasks.values()]
        # Nodes fetch, hash, carry and decide besides, and that too is charged to the tasks.
        besides = recording["cpu_s"] - sum(t.cpu_s + CHECKING * t.read for t in self.tasks if t.cpu_s)
        self.overhead = max(0, besides) / sum(t.cpu_s > 0 for t in self.tasks)
        self.least = {op: np.median([t.cpu_s for t in self.tasks if t.op == op and t.cpu_s and t.read < 50e3] or [.005]) for op in sorted({t.op for t in self.tasks})}
        self.usual = {op: self.cost(op, [t for t in self.tasks if t.op == op]) for op in self.least}

    def cost(self, op, tasks):
        """A task costs what the run's least ones of its sort did, and the rest is for its bytes."""
        tasks = [t for t in tasks if t.cpu_s]  # the others were reused, and the simulator has its own such
        if not tasks:
            return {"Task": self.overhead, "Byte": CHECKING}
        mean = sum(t.cpu_s for t in tasks) / len(tasks)
        fixed = min(mean, self.least[op])
        return {"Task": self.overhead + fixed, "Byte": CHECKING + (mean - fixed) * len(tasks) / max(1, sum(t.read for t in tasks))}

    def tables(self):
        tables = defaultdict(lambda: np.zeros((len(SITES), 2)))
        for stage in self.stages.values():
            for (side, site), scan in stage.scans.items():
                tables[stage.spec["Sides"][int(side)]["Scan"]["Table"]][site] = scan.rows, scan.bytes
        return tables

    def history(self, name):
        """Yields each plan under which a job began a stage that the next one dropped, with those stages; and its last."""
        owner = self.owners[name]
        plans = self.plans[owner]
        for plan, following in zip(plans, plans[1:]):
            if dropped := [s for s in plan if s not in following and self.stages[owner, s].tasks]:
                yield plan, dropped
        yield plans[-1], []

    def alike(self, name):
        return [recorded for recorded in self.owners if kind(recorded) == kind(name)]

    def find(self, name, title):
        """The stage of a job that has this title."""
        owner = self.owners.get(name)
        stages = (self.stages[owner, s] for plan in reversed(self.plans[owner]) for s in plan)
        return next((stage for stage in stages if stage.spec["Title"] == title and stage.tasks), None)

    def window(self, name, title, side):
        """The share of a table that jobs of this kind read. A filter keeps a split more, at each site, than its share."""
        stages = filter(None, (self.find(recorded, title) for recorded in self.alike(name)))
        scans = [scan for stage in stages for (s, _), scan in stage.scans.items() if s == side and scan.splits > 1]
        return sum(max(0, scan.kept - 1) for scan in scans) / sum(scan.splits - 1 for scan in scans) if scans else 1


def scale_of(run):
    return float(run.rpartition("@")[2])


def kind(name):
    return name.rstrip("0123456789")


class Model:
    def __init__(self, run, smaller, scale):
        self.run, self.smaller, self.times = run, smaller, scale / run.scale
        self.stages, self.jobs = {}, {}
        owners = defaultdict(set)
        for owner, stage in run.stages:
            owners[stage].add(owner)
        self.common = {stage for stage in owners if len(owners[stage]) > 1}

    def power(self, now, before):
        """The power of the data by which a size grows, given what it was in the smaller run. Nearly in proportion counts as in proportion."""
        if not now or not before:
            return 1
        power = math.log(now / before) / math.log(self.run.scale / self.smaller.scale)
        return 1 if power > .85 else max(0, power)

    def powers(self, name, stage):
        """Those of a stage's pieces, and of its parts."""
        before = self.smaller and self.smaller.find(name, stage.spec["Title"])
        return self.power(stage.piece_bytes(), before and before.piece_bytes()), self.power(stage.part_bytes(), before and before.part_bytes())

    def reading(self, name, stage, side):
        """The share of its input that a side reads, and what its maps cost."""
        return self.run.window(name, stage.spec["Title"], side), self.run.cost("map", [t for t in stage.ran("map") if t.side == side])

    def packing(self, stage):
        return stage.packing()

    def tables(self):
        before = self.smaller.tables() if self.smaller else {}
        return {name: [amount(*held) for held in table * self.times ** self.power(table[:, 0].sum(), name in before and before[name][:, 0].sum())]
                for name, table in self.run.tables().items()}

    def rename(self, value, job):
        """Gives stages new ids, so that jobs played by one recording have no more in common than the recorded jobs had."""
        if isinstance(value, dict):
            return {key: self.rename(item, job) for key, item in value.items()}
        if not isinstance(value, list) or len(value) != 12 or not all(isinstance(n, int) for n in value):
            return [self.rename(item, job) for item in value] if isinstance(value, list) else value
        return value if not any(value) or short(value) in self.common else list(random.Random(f"{job}{value}").randbytes(12))

    def add(self, name, recorded):
        owner, ids = self.run.owners[recorded], {}
        history = list(self.run.history(recorded))
        for s in (s for plan, _ in history for s in plan):
            stage = self.run.stages[owner, s]
            spec = self.rename(stage.spec, name)
            ids[s] = spec["ID"]
            if tuple(ids[s]) not in self.stages:
                self.stages[tuple(ids[s])] = self.stage(recorded, stage, spec)
        self.jobs[name] = [{"Stages": [ids[s] for s in plan], "Until": [ids[s] for s in dropped]} for plan, dropped in history]

    def stage(self, name, stage, spec):
        pieces, parts = (self.times ** power for power in self.powers(name, stage))
        parts = min(parts, max(pieces, 1))
        spec.update(Bytes=round(spec["Bytes"] * pieces), Single=spec["Single"] and stage.piece_bytes() * pieces < TOO_LARGE_FOR_ONE_GROUP)
        by_site, sides = np.array([stage.flows(site) for site in range(len(SITES))]), []
        for s, side in enumerate(spec["Sides"] or []):
            flows = by_site[:, s] if side["Scan"] else by_site[:, s].sum(axis=0, keepdims=True)
            mapped = max(self.times, pieces) if side["Combine"] else pieces
            window, cost = self.reading(name, stage, s)
            sides.append({
                "Window": window, "Cost": cost,
                "Flows": [{"Mapped": amount(*f[:2] * mapped), "Tight": f[2] * mapped, "Pieces": amount(*f[3:] * pieces)} for f in flows]})
        # A few small tasks say little of what a byte costs.
        costs = {op: self.run.cost(op, stage.ran(op)) if sum(t.read for t in stage.ran(op)) > 1e6 else usual for op, usual in self.run.usual.items()}
        packs, saves = self.packing(stage)
        return {"Spec": spec, "Sides": sides, "Slabs": stage.slabs().tolist(), "Overlaps": stage.shared(), "Packs": packs, "Saves": saves,
                "Parts": amount(sum(t.rows for t in stage.ran("reduce")) * parts, stage.part_bytes() * parts), "Costs": costs}


class WarmModel(Model):
    """Jobs that read slices. The simulator has no slices, so a site's share is what the recorded site mapped: its new rows, and its slices' parts.

    Each range of keys then lies mostly at its home, and the router leaves it there. journal/reference-night.md lists what that leaves out.
    """

    def __init__(self, run, cold, scale):
        super().__init__(run, None, scale)
        self.cold, self.stored = cold, {name: sum(held["Bytes"] for held in table) for name, table in cold.tables().items()}

    def powers(self, name, stage):
        like = self.cold.run.find(name, stage.spec["Title"])
        return self.cold.powers(name, like) if like else (1, 1)

    def reading(self, name, stage, side):
        """The whole table's splits stand for the slices' parts, and share the recorded maps' cost."""
        _, cost = super().reading(name, stage, side)
        if scan := stage.spec["Sides"][side]["Scan"]:
            cost["Byte"] *= sum(t.read for t in stage.ran("map") if t.side == side) * self.times / self.stored[scan["Table"]]
        return 1, cost

    def packing(self, stage):
        """The slices are no input of a simulated pack, so it shrinks a part as the recorded ones did, whatever its bases."""
        saved = sum(t.first - t.wrote[0] for t in {t.group: t for t in stage.ran("pack")}.values())
        return 1 - saved / max(1, stage.part_bytes()), 0


def amount(rows, size):
    return {"Rows": rows, "Bytes": size}


def write_scenario(root, name, seed, scale, speed):
    scenario = make.Scenario(seed, scale, speed)
    make.SCENARIOS[name](scenario)
    scenario.files = []
    scenario.write(root)


def enlarged(runs, scale):
    run, *smaller = sorted(map(Run, runs), key=lambda run: -run.scale)
    return Model(run, smaller[0] if smaller else None, scale)


def write_profile(root, models, split_rows=0):
    """Adds profile.json to a scenario's folder. The first model gives the tables, and the last that has a job's kind gives the job.

    Recorded jobs of a kind take turns.
    """
    turns, jobs = defaultdict(int), {}
    for name in sorted(path.stem for path in root.glob("jobs/*.sql")):
        model = next((model for model in reversed(models) if model.run.alike(name)), None) or sys.exit(f"no recorded job is like {name}")
        alike = model.run.alike(name)
        model.add(name, alike[turns[kind(name)] % len(alike)])
        turns[kind(name)], jobs[name] = turns[kind(name)] + 1, model.jobs[name]
    stages = {id: stage for model in models for id, stage in model.stages.items()}
    profile = {"Sites": SITES, "Tables": models[0].tables(), "Stages": list(stages.values()), "Jobs": jobs, "SplitRows": split_rows}
    save_profile(root, profile)


def save_profile(root: Path, profile: dict) -> None:
    (root / "profile.json").write_text(json.dumps(profile) + "\n")


def merged_share(stage: dict) -> float:
    """What is left of all sites' pieces of a profile's stage once they are merged."""
    apart = sum(overlap["Share"] * overlap["Cover"].bit_count() for overlap in stage["Overlaps"])
    return 1 / apart if apart and any(side["Combine"] for side in stage["Spec"]["Sides"]) else 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=make.SCENARIOS)
    parser.add_argument("dir", type=Path, help="if it has a scenario already, as from spread.py, only the profile is added")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--speed", type=float, default=1)
    parser.add_argument("--run", action="append", required=True, metavar="RUN@SCALE", help="once, or twice with one seed")
    args = parser.parse_args()
    if not (args.dir / "scenario.yaml").exists():
        write_scenario(args.dir, args.name, args.seed, args.scale, args.speed)
    write_profile(args.dir, [enlarged(args.run, args.scale)])
