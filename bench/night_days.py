#!/usr/bin/env python3
"""Writes the eight large jobs of `night` over three days, for days.py. The third night's tasks are what `reference.py --warm` enlarges.

The first day's rows are there from the start, and the others arrive in five loads, of which the last has one hour. Hourly loads would
be sliced at the same hours, but a few cores cannot take so many in minutes. The links are those of the seed's `backlog`, but steady.
"""
import argparse
import math
import re
from datetime import timedelta
from pathlib import Path

import freight
import make
import sql
import yaml
from make_days import FIRST_DAY

DAYS = 3
# Each load's first hour, and when in the day it is due. The gaps are for making its slices.
LOADS = {0: 0, 12: .4, 18: .65, 21: .83, 23: 1}


def write_day(root: Path, day: int, scenario: make.Scenario) -> list[dict]:
    """Writes a day's rows and jobs, and returns its loads."""
    today, tables = FIRST_DAY + timedelta(day), set()
    loads: dict[str, dict] = {}
    length = 1 if day == DAYS - 1 else .1  # only the last day has slices to wait for
    for path, select in scenario.files:
        _, site, table, name = Path(path).with_suffix("").parts
        if table == "routes":  # only small jobs read it
            continue
        tables.add(table)
        folder = f"{'later' if day else 'data'}/{site}/{table}/day={today}"
        (root / folder).mkdir(parents=True, exist_ok=True)
        rows = select.replace("SELECT ", f"SELECT {[max(h for h in LOADS if h <= hour) for hour in range(24)]}[1 + hour(t)] AS batch, ", 1)
        sql.run(f"SET threads = 1; {scenario.macros} COPY ({rows}) TO '{folder}' "
                f"(PARTITION_BY batch, FILENAME_PATTERN '{name}-', OVERWRITE_OR_IGNORE, FORMAT parquet, COMPRESSION zstd)", root)
        loads |= {f"{folder}/batch={hour}": {"at": at * length, "site": site, "table": table} for hour, at in LOADS.items()}
    (root / f"nights/{day + 1}").mkdir(parents=True)
    for name, query, *_ in freight.JOINS + freight.LARGE:
        dated = re.sub(rf"(FROM|JOIN) ({'|'.join(tables)})\b", rf"\1 (FROM \2 WHERE day = DATE '{today}')", query)
        (root / f"nights/{day + 1}/{name}.sql").write_text(dated + "\n")
    return [{"path": path, **load} for path, load in loads.items()] if day else []


def write(root: Path, seed: int, scale: float, day_s: int) -> None:
    scenarios = [make.Scenario(seed + 1000 * day, scale, 1) for day in range(DAYS)]
    for scenario in scenarios:
        make.backlog(scenario)
    days = [{"scored": day == DAYS - 1, "loads": write_day(root, day, scenario)} for day, scenario in enumerate(scenarios)]
    first = scenarios[0]
    network = {"sites": [{"name": name, "nodes": 2, "cores": math.ceil(nodes / 2)} for name, nodes, _ in make.SITES],
               "links": [{"between": list(pair), "mbps": first.shaped(first.rate(mbps)), "rtt_ms": first.rtt_ms[pair]}
                         for pair, mbps in first.mbps.items()]}
    for name, content in (("scenario", network), ("days", {"day_s": day_s, "days": days})):
        (root / f"{name}.yaml").write_text(yaml.safe_dump(content, default_flow_style=None, sort_keys=False, width=200))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rows, as for make.py")
    parser.add_argument("--day-s", type=int, default=180, help="the length of the third day, which must leave time for its slices")
    args = parser.parse_args()
    write(args.dir, args.seed, args.scale, args.day_s)
