#!/usr/bin/env python3
"""Computes the night of `warehouse` for a rival that hauls every load to the same two sites all day, and runs all jobs at both in DuckDB.

The bytes and the CPU time are measured on the seed's own files. The transfers are not played: they take the least time that a linear
program finds, with relays, foresight and no round trips. The rival also meets no fault, and its jobs use all its slots, so this flatters it.
"""
import argparse
import itertools
import re
import resource
import tempfile
from dataclasses import fields
from pathlib import Path

import bound
import ideal
import numpy as np
import sql
from days import pairs, side_by_side
from make import SITES
from scipy.optimize import brentq, linprog
from warehouse import FORMS
from warehouse_data import CORES, NAMES
from warehouse_jobs import RAW, with_filters
from warehouse_oracle import on, plain_statement
from warehouse_plan import Options, Plan


def hauled_mb(plan: Plan, table: str) -> np.ndarray:
    """Each site's MB of the last day, and of the files that come with the last log. Only the columns that some job names are sent."""
    text = " ".join(with_filters(model.rows) for model in plan.nights[plan.last] if model.reads(table))
    sizes = np.zeros((2, len(NAMES)))
    for n, site in enumerate(NAMES):
        due = [(str(file.path), delivery.due) for delivery in plan.data.deliveries for file in delivery.files
               if (delivery.night, delivery.site, delivery.table) == (plan.last, site, table) and not delivery.resent]
        sources = [f"read_parquet({[path for path, at in due if at >= since]}, hive_partitioning = false)" for since in (0, 24)]
        columns = [name for name, *_ in sql.run(f"DESCRIBE FROM {sources[0]}", plan.root) if re.search(rf"\b{name}\b", text)]
        sizes[:, n] = bound.parquet_mb("", [f"SELECT {', '.join(columns)} FROM {source}" for source in sources])
    return sizes


def fullest(room: dict[tuple[str, str], float], held: np.ndarray, homes: tuple[str, ...]) -> float:
    """The least use of the busiest link, as a share of its room. A byte that crosses a link once may serve both homes."""
    links, flows = list(room), list(itertools.product(NAMES, homes))
    leaves = np.array([[(site == a) - (site == b) for a, b in links] for site in NAMES])
    same, each = np.eye(len(links)), lambda count, block: np.kron(np.eye(count), block)
    # The variables are each site's flow to each home, each site's bytes on each link, and the use.
    zeros = lambda rows, columns: np.zeros((rows, columns))
    in_flows, in_bytes = len(flows) * len(links), len(NAMES) * len(links)
    kept = np.hstack([each(len(flows), leaves), zeros(len(flows) * len(NAMES), in_bytes + 1)])
    supply = [mb * ((at == site) - (at == home)) for site, mb in zip(NAMES, held) for home in homes for at in NAMES]
    shared = np.hstack([np.eye(in_flows), -each(len(NAMES), np.vstack([same] * len(homes))), zeros(in_flows, 1)])
    fits = np.hstack([zeros(len(links), in_flows), *[same] * len(NAMES), -np.array([[room[link] * bound.GOODPUT] for link in links])])
    return linprog([0] * (in_flows + in_bytes) + [1], np.vstack([shared, fits]), np.zeros(in_flows + len(links)), kept, supply).fun


def haul_seconds(scenario: dict, held: np.ndarray, homes: tuple[str, ...]) -> float:
    return float(np.exp(brentq(lambda log: np.log(fullest(ideal.capacity(scenario, np.exp(log)), held, homes)), -5, 14, xtol=.02)))


def cpu_seconds(plan: Plan) -> float:
    """Of the last night's jobs, on rows that are in DuckDB's own format already. Nothing is charged for writing their outputs to a disk."""
    answers = plan.answers()[-1]
    models = plan.nights[plan.last]
    script = "ATTACH ':memory:' AS tonight; USE tonight;" + f"ATTACH 'night{plan.last - 1}.db' AS earlier (READ_ONLY);"
    script += "".join(f"CREATE TABLE {model.name} AS FROM earlier.{model.name};" for model in models if model.create)
    script += plan.rows.views(" ".join(model.rows for model in models), plan.last)
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    sql.run(script + ";".join(on(answers.day, plain_statement(model)) for model in models), plan.rows.folder)
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--form", choices=FORMS, default="full")
    args = parser.parse_args()
    chosen: dict = FORMS[args.form] | {"seed": args.seed, "new": .15, "earlier": 2, "speed": 1}
    with tempfile.TemporaryDirectory() as scratch:
        plan = Plan(Path(scratch, "in"), Options(**{field.name: chosen[field.name] for field in fields(Options)}))
        plan.fill()
        day, last = np.sum(side_by_side(lambda table: hauled_mb(plan, table), RAW, CORES), axis=0)
        cpu_s = cpu_seconds(plan)
    scenario = plan.scenario(plan.rate) | {"events": [{"at": f"{at}s", **event} for at, event in plan.swings(0)]}
    slots = {name: count for name, count, _ in SITES}
    nights = {homes: (haul_seconds(scenario, last, homes), cpu_s / min(slots[home] for home in homes)) for homes in itertools.combinations(NAMES[:4], 2)}
    homes = min(nights, key=lambda homes: sum(nights[homes]))
    away = lambda held: float(sum(mb for site, mb in zip(NAMES, held) for home in homes if home != site))
    print(f"haul_by_day seed={args.seed} homes={'+'.join(homes)}", pairs({
        "night_s": sum(nights[homes]), "haul_s": nights[homes][0], "compute_s": nights[homes][1], "cpu_s": cpu_s, "night_mb": away(last), "all_mb": away(day),
        "day_hours": haul_seconds(scenario, day, homes) / plan.options.hour_s, "cold_bound_s": plan.bound_s,
        "copies_bound_s": bound.seconds(scenario, [shuffle.last_load(1 / 24) for model in plan.nights[plan.last] for shuffle in plan.shuffles[model.name]])}))


if __name__ == "__main__":
    main()
