#!/usr/bin/env python3
"""Writes several days of Tallowmere Freight, for days.py. The seed draws the data, the links and the jobs' parameters."""
import argparse
import itertools
import math
import os
import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, timedelta
from functools import partial
from pathlib import Path

import freight
import freight_days
import sql
import yaml
from make import SITES

FIRST_DAY = date(2027, 1, 1)
ZONES = [1, -6, 9, 5.5, -3, 1, 11]  # each site's hours from UTC


@dataclass
class Shape:
    cold: int  # nights before the one that is scored
    day_s: int
    volume: float  # multiplies a day's rows, but not the numbers of sensors, cards, customers and SKUs
    windows: dict[str, int]  # how many days each of those jobs reads


SHAPES = {
    "windows": Shape(3, 30, .13, {"cards": 30, "customers": 30, "stock": 14, "repeat-disputes": 30, "sensors": 30, "journeys": 14}),
    "all-at-once": Shape(2, 30, 1.4, {}),
}


def swinging(low: float, period: float, phase: float, at: float) -> float:
    """A link's rate at a time. It is mostly near its lowest, and peaks at four times that."""
    return round(low * 4 ** math.sin(phase + math.pi * at / period) ** 6, 2)


class Days:
    def __init__(self, shape: Shape, seed: int, scale: float, changed: float = 0, scored: int = 1) -> None:
        self.changed = changed
        self.shape, self.seed, self.scale, self.rng = shape, seed, scale, random.Random(seed)
        self.days = range(shape.cold + scored)
        self.macros = freight.macros(seed) + freight_days.macros(scale, shape.volume, [self.hours("shipments", n) for n in range(len(SITES))])
        self.copies: list[tuple[str, str]] = []  # a folder and its rows

    def hours(self, table: str, n: int) -> list[int]:
        """Site n's rows in each hour of UTC. There are four times as many at 14:00, local time, as at 02:00."""
        rows = freight_days.TABLES[table][0] * self.scale * self.shape.volume * SITES[n][2]
        return [math.ceil(rows / 24 * (1 + .6 * math.cos((hour + .5 + ZONES[n] - 14) * math.pi / 12))) for hour in range(24)]

    def folder(self, top: str, table: str, n: int, day: int) -> str:
        """Plans the files of a site's day."""
        counts = list(enumerate(self.hours(table, n)))
        # i numbers the rows of all days. `clock` is in hours, from far enough back to be positive.
        source = f"""(SELECT *, {n} AS site, '{SITES[n][0]}' AS region, (({day + 100} * 24 + hour) * 16 + {n})::BIGINT * 10000000000 + j AS i,
            {day + 100} * 24 + hour + j / size AS clock, TIMESTAMP '{FIRST_DAY + timedelta(day)}' + to_seconds(hour * 3600 + j * 3600 // size) AS t
            FROM (SELECT *, unnest(range(size)) AS j FROM (VALUES {str(counts)[1:-1]}) v(hour, size)))"""
        path, columns = f"{top}/{SITES[n][0]}/{table}/day={FIRST_DAY + timedelta(day)}", freight_days.TABLES[table][1]
        self.copies.append((path, f"SELECT {columns}, lpad(hour::VARCHAR, 2, '0') AS hour FROM {source}"))
        return path

    def history(self) -> None:
        """A table has as many days as its longest window needs, and at least one."""
        for table, n in itertools.product(freight_days.TABLES, range(len(SITES))):
            longest = max([2, *(days for name, days in self.shape.windows.items() if f" {table} " in freight_days.WINDOWS[name])])
            for day in range(1 - longest, 0):
                self.folder("data", table, n, day)
        self.copies.append(("data/hamburg/routes", freight_days.ROUTES))

    def loads(self, day: int) -> list[dict]:
        """Each site loads each table once, at the day's end."""
        loads = []
        for table, (n, (site, _, _)) in itertools.product(freight_days.TABLES, enumerate(SITES)):
            path = self.folder("later", table, n, day)
            loads.append({"at": 1, "site": site, "table": table, "path": path})
        return loads

    def network(self) -> dict:
        """Links that swing fourfold for half an hour, and are mostly near their lowest rate; and a node fault each day."""
        pairs = list(itertools.combinations([name for name, _, _ in SITES], 2))
        # Hamburg's six links set the night's length, so they are the slowest on every seed.
        lowest = [.5] * 6 + self.rng.sample([.5 * 2 ** (k / 14) ** 3 for k in range(15)], 15)
        links, events = [], []
        for pair, low in zip(pairs, lowest):
            period, phase = self.rng.uniform(40, 100), self.rng.uniform(0, math.pi)
            rate = partial(swinging, low, period, phase)
            links.append({"between": list(pair), "mbps": rate(0), "rtt_ms": self.rng.randrange(30, 250)})
            events += [(at, {"link": list(pair), "mbps": rate(at)}) for at in range(self.rng.randrange(1, 11), 1800, 10)]
        for day, fault in zip(self.days, itertools.cycle(["wipe", "pause", "kill"])):
            at = round(.6 * self.shape.day_s + day * (self.shape.day_s + 75))
            events.append((at, {fault: f"{self.rng.choice(SITES[:5])[0]}/{self.rng.randrange(2)}", "for": "10s"}))
        return {"sites": [{"name": name, "nodes": 2, "cores": math.ceil(nodes / 2)} for name, nodes, _ in SITES], "links": links,
                "events": [{"at": f"{at}s", **what} for at, what in sorted(events, key=lambda event: event[0])]}

    def jobs(self, day: int) -> dict[str, str]:
        today = FIRST_DAY + timedelta(day)
        jobs = freight_days.one_day(day, day >= self.shape.cold) | freight_days.lesser(random.Random(self.seed))
        when = dict.fromkeys(jobs, f"day = DATE '{today}'")
        for name, days in self.shape.windows.items():
            jobs[f"window-{name}"] = freight_days.WINDOWS[name]
            when[f"window-{name}"] = f"day BETWEEN DATE '{today - timedelta(days - 1)}' AND DATE '{today}'"
        recurring = [name for name in jobs if not name.startswith("new-")]
        if self.changed < 0:
            jobs = {name: jobs[name] for name in recurring if name != "daily-overloads"}
        # Every so-manyth job is taken, so that large and small ones change alike. The new filter passes nearly every row.
        for n, name in enumerate(recurring if day >= self.shape.cold else []):
            if math.floor((n + 1) * self.changed + .5) > math.floor(n * self.changed + .5):
                for table, column in freight_days.TIMES.items():
                    jobs[name] = jobs[name].replace(f"{table} WHERE ", f"{table} WHERE hash({column}) % 1000 <> 0 AND ")
        return {name: query.format(when=when[name], date=today) for name, query in jobs.items()}

    def write(self, root: Path) -> None:
        def copy(path: str, select: str) -> None:
            (root / path).mkdir(parents=True)
            sql.run(f"SET threads = 1; {self.macros} COPY ({select}) TO '{path}/data_0.parquet' (FORMAT parquet, COMPRESSION zstd)", root)

        for day in self.days:
            (root / f"nights/{day + 1}").mkdir(parents=True)
            for name, query in self.jobs(day).items():
                (root / f"nights/{day + 1}/{name}.sql").write_text(query + "\n")
        plan = {"day_s": self.shape.day_s, "days": [{"scored": day >= self.shape.cold, "loads": self.loads(day)} for day in self.days]}
        for name, content in (("scenario", self.network()), ("days", plan)):
            (root / f"{name}.yaml").write_text(yaml.safe_dump(content, default_flow_style=None, sort_keys=False, width=200))
        self.history()
        sql.program()
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(copy, *zip(*self.copies)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=SHAPES)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rows and the keys")
    parser.add_argument("--changed", type=float, default=0, metavar="SHARE",
                        help="of the recurring jobs, which are edited for the scored night; -1 also leaves out the jobs that are new every night")
    parser.add_argument("--scored", type=int, choices=range(1, 6), default=1, help="how many nights follow the cold ones")
    args = parser.parse_args()
    Days(SHAPES[args.name], args.seed, args.scale, args.changed, args.scored).write(args.dir)
