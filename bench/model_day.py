#!/usr/bin/env python3
"""Writes a day and its night for `braid lab predict`, from a real run of `warehouse`, and prints the links' bound for that night.

The run is what `BRAID_LOG=debug warehouse.py --mode copies --logs RUN` left, or record.py's file of that. Each job keeps its recorded
plan, and reads the copies, slices and outputs that it did then. Without --seed it has the run's own size, nodes and links.
"""
import argparse
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import bound
import freight_days
import make
import model
import numpy as np
import record
import reference
import yaml

Json = dict[str, Any]
SHARES = np.array([share for _, _, share in make.SITES])
# The reference night's 60 TB of text take so many bytes as splits.
STORED_BYTES = 13.6e12
# One run cannot show what grows with the data. Pieces or parts of under this share of a day's bytes are taken not to.
LEAST_GROWING = 1e-3
BEFORE = " before the night"


def total(tasks: list[SimpleNamespace], field: str) -> float:
    return float(sum(getattr(task, field) for task in tasks))


def written(tasks: list[SimpleNamespace]) -> np.ndarray:
    """Mapped rows, bytes and tight bytes, and the rows and bytes that those would be as pieces."""
    rows, tight = total(tasks, "rows"), total(tasks, "tight")
    return np.array([rows, sum(task.wrote[0] for task in tasks), tight, rows, tight])


def scanned_rows(stage: model.Stage, side: int = 0) -> float:
    """Of splits, and not of slices."""
    return total([scan for (number, _), scan in stage.scans.items() if number == side], "kept_rows")


def all_sites(stage: model.Stage, side: int) -> np.ndarray:
    return np.sum([stage.flows(site)[side] for site in range(len(SHARES))], axis=0)


def flow(sizes: np.ndarray) -> Json:
    return {"Mapped": model.amount(*sizes[:2]), "Tight": sizes[2], "Pieces": model.amount(*sizes[3:])}


def series_of(slice_attempt: str) -> str:
    return record.SLICE.match(slice_attempt)[1]  # type: ignore[index]


class DayModel(model.Model):
    """All sizes are worked out at the recorded scale, and then multiplied."""

    def __init__(self, run: model.Run, scale: float, stored_bytes: float | None) -> None:
        self.row_bytes: dict[str, np.ndarray] = {}
        for stage in run.stages.values():
            for (side, _), scan in stage.scans.items():
                sums = self.row_bytes.setdefault(stage.spec["Sides"][int(side)]["Scan"]["Table"], np.zeros(2))
                sums += scan.bytes, scan.rows
        self.day_rows = {table: rows * run.scale for table, (rows, _) in freight_days.TABLES.items()}
        self.day_bytes = float(sum(self.bytes_of(table, rows) for table, rows in self.day_rows.items()))
        super().__init__(run, None, run.scale * stored_bytes / self.day_bytes if stored_bytes else scale)
        self.night = [name for name in run.owners if not record.SLICE.match(run.owners[name])]
        self.slices = {owner: stage for (owner, _), stage in run.stages.items() if record.SLICE.match(owner)}
        self.static: dict[str, list[Json]] = {}
        self.dates: dict[str, int] = {}
        self.series: dict[str, Json] = {}
        self.writers: dict[str, str] = {}
        self.slabs: dict[str, list] = {}  # by family, or by the job whose output is divided so
        packs = [task for task in run.tasks if task.op == "pack" and task.sliced]
        self.usual_differs = sum(task.wrote[0] for task in packs) / total(packs, "first") if packs else 1

    def bytes_of(self, table: str, rows: float) -> float:
        size, count = self.row_bytes.get(table, (0, 0))
        return rows * (size / count if count else 20)

    def powers(self, name: str, stage: model.Stage) -> tuple[int, int]:
        """A stage that others read whole keeps its size, since the planner would not broadcast a larger one."""
        specs = [other.spec for (owner, _), other in self.run.stages.items() if owner == self.run.owners.get(name) and other.spec]
        wholes = [id for spec in specs for reader in (spec, *(spec["Sides"] or [])) for id in reader["Wholes"] or []]
        grows = lambda size: int(bool(stage.spec["ID"] not in wholes and size > LEAST_GROWING * self.day_bytes))
        return grows(stage.piece_bytes()), grows(stage.part_bytes())

    def reading(self, name: str, stage: model.Stage, side: int) -> tuple[float, Json]:
        return 1, self.run.cost("map", [task for task in stage.ran("map") if task.side == side])

    def map_cost(self, tasks: list[SimpleNamespace], read: float) -> Json:
        """Spreads what some maps cost over the bytes that the simulator has them read."""
        return self.run.cost("map", [SimpleNamespace(cpu_s=task.cpu_s, read=read / len(tasks)) for task in tasks])

    def add_series(self, attempts: list[str], family: str) -> str:
        """The largest of a series' slices shows what it makes of a row."""
        name = series_of(attempts[0])
        stage = max((self.slices[attempt] for attempt in attempts), key=scanned_rows)
        scan, rows = stage.spec["Sides"][0]["Scan"], scanned_rows(stage)
        if name in self.series:
            return name
        family = scan["Columns"][0]["Name"] if stage.spec["Title"].startswith("copy ") else family
        described, times = super().stage(name, stage, stage.spec), self.day_rows[scan["Table"]] / rows * self.times
        sizes = all_sites(stage, 0)
        side = {"Window": 1, "Flows": [flow(sizes * times * share) for share in SHARES], "Cost": self.map_cost(stage.ran("map"), self.bytes_of(scan["Table"], rows))}
        parts = model.amount(total(stage.ran("reduce"), "rows") * times, stage.part_bytes() * times)
        self.stages[tuple(stage.spec["ID"])] = described | {"Sides": [side], "Parts": parts, "Slabs": self.slabs.setdefault(family, described["Slabs"])}
        self.jobs[name], self.series[name] = [{"Stages": [stage.spec["ID"]]}], {"Name": name, "Table": scan["Table"], "Family": family, "Days": 1}
        return name

    def dated_side(self, stage: model.Stage, number: int, side: Json, times: float) -> None:
        """Sets the window of a side that scans a table which arrives by day, and its flows with and without slices."""
        table, attempts = stage.spec["Sides"][number]["Scan"]["Table"], stage.slices.get(str(number), [])
        tail, kept = ([task for task in stage.ran("map") if task.side == number and task.sliced == sliced] for sliced in (False, True))
        tail_rows, kept_rows = scanned_rows(stage, number), sum(scanned_rows(self.slices[attempt]) for attempt in attempts)
        days = (tail_rows + kept_rows) / self.day_rows[table]
        side["Window"], side["Cost"] = round(days) if days > .8 else days, self.map_cost(tail, self.bytes_of(table, tail_rows))
        self.dates[table] = max(self.dates.get(table, 1), int(side["Window"]))
        if not kept:
            return
        side["Series"] = self.add_series(attempts, model.short(stage.spec["ID"]))
        series, whole = self.series[side["Series"]], tail_rows + kept_rows
        series["Days"], at_home = max(series["Days"], int(side["Window"])), written(kept)
        at_home[3:] = np.maximum(all_sites(stage, number)[3:] - written(tail)[3:], at_home[3:] / 24)
        per_row = written(tail) / tail_rows if tail_rows else written(kept) / kept_rows
        side |= {"Flows": [flow(per_row * whole * times * share) for share in SHARES], "Kept": flow(at_home / kept_rows * whole * times),
                 "KeptCost": self.map_cost(kept, total(kept, "read"))}

    def output_side(self, job: str, stage: model.Stage, spec: Json, number: int, side: Json, times: float) -> None:
        """Sets a side that scans a small table, the output of another job, or the table that its own job changes."""
        scan, maps = spec["Sides"][number]["Scan"], [task for task in stage.ran("map") if task.side == number]
        table, read = scan["Table"], total(maps, "read")
        rows = read / self.bytes_of(table, 1)
        sizes = all_sites(stage, number) * times
        as_copy = total([task for task in maps if task.sliced], "read") > read / 2
        if table not in self.night:
            self.static[table] = [model.amount(rows, read) if site == 0 else model.amount(0, 0) for site in range(len(SHARES))]
        elif table != job:
            self.writers[table] = table
            made = self.stages[tuple(self.jobs[table][-1]["Stages"][-1])]
            self.slabs[table], cost = made["Slabs"], self.map_cost(maps, made["Parts"]["Bytes"] / times)
            side |= {"Flows": [flow(sizes)], "Cost": cost, "Kept": flow(sizes), "KeptCost": cost, "Series": table * as_copy}
        else:
            table = scan["Table"] = table + BEFORE
            self.static.setdefault(table, [model.amount(rows * self.times * share, read * self.times * share) for share in SHARES])
            side |= {"Flows": [flow(sizes * share) for share in SHARES], "Kept": flow(sizes), "KeptCost": side["Cost"]}
            family = next(iter((spec.get("KeyColumns") or [[]] * (number + 1))[number] or []), "")
            if as_copy and family in self.slabs:
                side["Series"], self.series[table] = table, {"Name": table, "Table": table, "Family": family}

    def stage(self, name: str, stage: model.Stage, spec: Json) -> Json:
        described, times = super().stage(name, stage, spec), self.times ** self.powers(name, stage)[0]
        for number, side in enumerate(described["Sides"]):
            if (scan := spec["Sides"][number]["Scan"]) and scan["Table"] in self.day_rows:
                self.dated_side(stage, number, side, times)
            elif scan:
                self.output_side(name, stage, spec, number, side, times)
        if read := next((side["Series"] for side in described["Sides"] if side.get("Series")), None):
            packs = [task for task in stage.ran("pack") if task.sliced]
            described |= {"Slabs": self.slabs[self.series[read]["Family"] if read in self.series else read], "Overlaps": [], "Packs": 1, "Saves": 0,
                          "Differs": sum(task.wrote[0] for task in packs) / total(packs, "first") if packs else self.usual_differs}
        return described

    def add_job(self, name: str) -> None:
        """Adds the jobs whose outputs it reads first."""
        for plan in self.run.plans[self.run.owners[name]] if name not in self.jobs else []:
            for side in (side for id in plan for side in self.run.stages[self.run.owners[name], id].spec["Sides"] or []):
                if side["Scan"] and side["Scan"]["Table"] in set(self.night) - {name}:
                    self.add_job(side["Scan"]["Table"])
        self.add(name, name)

    def profile(self, loads: int, hour_s: float) -> Json:
        for name in self.night:
            self.add_job(name)
        tables = {table: [model.amount(rows * self.times * share, self.bytes_of(table, rows * self.times * share)) for share in SHARES]
                  for table, rows in self.day_rows.items() if table in self.dates}
        day = {"Dates": self.dates, "Loads": loads, "Seconds": hour_s * 24 / loads, "Series": list(self.series.values()), "Writers": self.writers}
        return {"Sites": model.SITES, "Tables": tables | self.static, "Stages": list(self.stages.values()), "Jobs": self.jobs, "Day": day,
                "SplitRows": reference.SPLIT_ROWS}


def shuffles(profile: Json) -> list[bound.Shuffle]:
    """What the night must send: all of a side that has no slices, and the last load of one that has.

    Stages that read outputs or earlier stages count for nothing, since their rows may lie together already.
    """
    stages, found, day = {tuple(stage["Spec"]["ID"]): stage for stage in profile["Stages"]}, [], profile["Day"]
    series = {one["Name"] for one in day["Series"]}
    for plans in (plans for name, plans in profile["Jobs"].items() if name not in series):
        for stage in (stages[tuple(id)] for id in plans[-1]["Stages"]):
            sizes: dict[bool, np.ndarray] = defaultdict(lambda: np.zeros(len(SHARES)))
            for side, spec in zip(stage["Sides"], stage["Spec"]["Sides"] or []):
                if spec["Scan"] and spec["Scan"]["Table"] in day["Dates"]:
                    share = 1 / (day["Loads"] * side["Window"]) * (side["Window"] >= 1) if side.get("Series") else 1
                    held = np.array([flow["Pieces"]["Bytes"] for flow in side["Flows"]]) / 1e6
                    sizes[False], sizes[True] = sizes[False] + held, sizes[True] + held * share
            if sizes[True].any():
                output = stage["Parts"]["Bytes"] / 1e6 * (stage["Spec"]["ID"] == plans[-1]["Stages"][-1]) * sizes[True].sum() / sizes[False].sum()
                found += bound.by_home(sizes[True], np.array(stage["Slabs"]), output, min(1, model.merged_share(stage)))
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--run", default=reference.recorded("warehouse.xz"), help="by default one that is kept in recorded/")
    parser.add_argument("--seed", type=int, help="enlarge it to the reference night: 60 TB a day on 1,000 nodes, with this seed's links and faults")
    parser.add_argument("--night", type=Path, help="or give it the size, machines and links of a folder that spread_warehouse_plan.py has written")
    parser.add_argument("--shrink", type=float, default=1, help="divides its data, nodes and links alike, so that it takes about as long and is quicker to play")
    parser.add_argument("--loads", type=int, default=24, help="how many bring each table's day")
    parser.add_argument("--gateway-mbps", type=float, default=1100, help="the most that one of its links carries")
    parser.add_argument("--recurring", action="store_true", help="leave out the night's new jobs, but not its edited ones")
    args = parser.parse_args()
    recording = record.read(Path(args.run))
    like = record.setting(args.night) if args.night else recording
    day = DayModel(model.Run(f"{args.run}@{recording['scale']}"), like["scale"], args.seed and STORED_BYTES / args.shrink)
    day.night = [name for name in day.night if not (args.recurring and name.startswith("new_"))]
    profile = day.profile(args.loads, 3600 if args.seed else like["hour_s"])
    scenario = reference.cluster(args.seed, args.shrink, args.gateway_mbps) if args.seed else like["scenario"]
    (args.dir / "jobs").mkdir(parents=True, exist_ok=True)
    for name in day.night:
        (args.dir / "jobs" / f"{name}.sql").write_text("-- The simulator has this job's plan in profile.json.\n")
    (args.dir / "scenario.yaml").write_text(yaml.safe_dump(scenario | {"jobs": [{"name": name} for name in day.night]}, default_flow_style=None))
    model.save_profile(args.dir, profile)
    print(f"jobs={len(day.night)} times={day.times:.0f} bound_s={bound.seconds(scenario, shuffles(profile)):.1f}")


if __name__ == "__main__":
    main()
