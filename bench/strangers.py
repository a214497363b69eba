#!/usr/bin/env python3
"""Writes a night that braid was not tuned on: a shop's clicks and orders, on a cluster whose whole shape the seed draws.

It has 2 to 12 sites of 1 to 8 nodes, any of which may hold most of the data or none; keys that are UUIDs and URLs; text and
partitioned files; and faults of every kind. judge.py judges it like any other.
"""
import argparse
import itertools
import math
from pathlib import Path

import make
import sql

CLICKS = """md5(zipf(i, 1, {users})::VARCHAR)::UUID AS visitor, t + to_microseconds(i % 1000000) AS clicked_at,
    'https://shop.example/' || ['shoes', 'bücher', 'tools', '玩具'][1 + zipf(i, 2, 4)] || '/' || hex(zipf(i, 3, 3000000)) AS url,
    CASE WHEN u(i, 4) < .3 THEN NULL ELSE zipf(i, 5, 20000) END AS campaign, -ln(1 - u(i, 6)) * 300 AS millis, i AS click,
    list_transform(range(pick(i, 7, 3)), lambda n: 'tag' || zipf(i + n, 8, 500)) AS tags"""
ORDERS = """i AS id, md5(pick(i, 9, {users})::VARCHAR)::UUID AS visitor, zipf(i, 10, 200000) AS item, t + to_microseconds(i % 1000000) AS ordered_at,
    money(i, 11) AS paid, {{'country': chr(65 + zipf(i, 12, 20)::INT), 'floor': pick(i, 13, 9)}} AS address"""
ITEMS = "i AS item, 'brand ' || zipf(i, 14, 3000) AS brand, md5(i::VARCHAR) || md5((-i)::VARCHAR) AS blurb"
RETURNS = """range * 7 AS id, ['late, again', 'said "no"', NULL][1 + pick(range, 15, 3)] AS reason"""

# A job's SQL, and what a site must send for it if that is not the same.
JOBS = {
    "pages": ["SELECT url, count(*) AS n, avg(millis) AS millis, min(clicked_at) AS first_at FROM clicks GROUP BY url"],
    "sessions": ["SELECT visitor, count(*) FILTER (gap IS NULL OR gap > INTERVAL 30 MINUTE) AS sessions FROM (SELECT visitor,\n"
                 "clicked_at - lag(clicked_at) OVER (PARTITION BY visitor ORDER BY clicked_at) AS gap FROM clicks) GROUP BY visitor",
                 "SELECT visitor, clicked_at FROM clicks"],
    "reach": ["SELECT campaign, count(DISTINCT visitor) AS visitors, quantile_disc(millis, .99) AS slow FROM clicks GROUP BY campaign",
              "SELECT campaign, visitor, millis FROM clicks"],
    "last-click": ["SELECT id, clicked_at FROM orders ASOF JOIN clicks ON orders.visitor = clicks.visitor AND ordered_at >= clicked_at",
                   "SELECT id, visitor, ordered_at FROM orders", "SELECT visitor, clicked_at FROM clicks"],
    "brands": ["SELECT brand, address.country AS country, sum(paid) AS paid FROM orders JOIN items USING (item) GROUP BY ROLLUP (1, 2)",
               "SELECT item, address.country, sum(paid) FROM orders GROUP BY ALL", "SELECT item, brand FROM items"],
    "dearest": ["SELECT id, paid, address FROM orders ORDER BY paid DESC, id"],
    "lookers": ["SELECT DISTINCT visitor FROM clicks WHERE visitor NOT IN (SELECT visitor FROM orders WHERE paid > 20)",
                "SELECT DISTINCT visitor FROM clicks", "SELECT DISTINCT visitor FROM orders WHERE paid > 20"],
    "tags": ["SELECT tag, count(*) AS n FROM (SELECT unnest(tags) AS tag FROM clicks) GROUP BY tag"],
    "slowest": ["SELECT campaign, click, url FROM clicks QUALIFY row_number() OVER (PARTITION BY campaign ORDER BY millis DESC, click) <= 3"],
    "returns": ["SELECT day, reason, count(*) AS n, sum(paid) AS paid FROM returns JOIN orders USING (id) GROUP BY ALL",
                "SELECT id, day, reason FROM returns", "SELECT id, paid FROM orders"],
}


class Strangers(make.Scenario):
    def __init__(self, seed, scale, speed):
        super().__init__(seed, scale, speed)
        count = self.rng.choice([2, 3, 3, 4, 5, 9, 12])
        self.sites = [{"name": f"shop{n}", "nodes": self.rng.randint(1, min(8, 36 // count))} for n in range(count)]
        self.weights = [1, *(self.rng.choice([0, .05, .3, 1, 4]) for _ in self.sites[1:])]
        pairs = list(itertools.combinations([site["name"] for site in self.sites], 2))
        self.mbps = {pair: math.exp(self.rng.uniform(math.log(4), math.log(100))) for pair in pairs}
        self.rtt_ms = {pair: self.rng.choice([2, 30, 120, 300, 600]) for pair in pairs}

    def spans(self, rows):
        edges = [0, *(round(rows * self.scale * x / sum(self.weights)) for x in itertools.accumulate(self.weights))]
        return [(site["name"], lo, hi) for site, lo, hi in zip(self.sites, edges, edges[1:])]

    def write_files(self, root, files):
        super().write_files(root, files)
        for site, lo, hi in self.spans(2e5):
            for day in range(3 if hi > lo else 0):
                path = root / f"data/{site}/returns/day=2027-01-0{day + 1}/0.{self.rng.choice(['csv', 'csv.gz', 'jsonl.zst'])}"
                path.parent.mkdir(parents=True)
                sql.run(f"""{self.macros} COPY (SELECT {RETURNS}
                    FROM range({lo + day}, {hi}, 3)) TO '{path.name}' (FORMAT {'json' if 'jsonl' in path.name else 'csv'})""", path.parent)

    def faults(self):
        """Each passes, and destroys only what has another copy: no job may fail."""
        at = self.rng.randrange(2, 8)
        for kind in self.rng.sample(["kill", "pause", "wipe", "rewind", "corrupt", "cut", "link"], 4):
            site = self.rng.choice(self.sites)
            node = f"{site['name']}/{self.rng.randrange(site['nodes'])}"
            if kind == "link":
                pair = self.rng.choice(list(self.mbps))
                self.event(at, link=list(pair), mbps=0, one_way=True)
                self.event(at + 15, link=list(pair), mbps=self.rate(self.mbps[pair]))
            elif kind == "cut":
                self.event(at, cut=site["name"], **{"for": "8s"})
            elif kind in ("kill", "pause") or site["nodes"] >= 4:
                self.event(at, **{kind: node}, **({} if kind == "corrupt" else {"for": "6s"}))
            at += 8


def tables_and_jobs(s):
    users = round(2e6 * s.scale)
    s.table("clicks", 10e6, lambda n: CLICKS.format(users=users))
    s.table("orders", 2e6, lambda n: ORDERS.format(users=users))
    s.table("items", 2e5, lambda n: ITEMS)
    for name, (query, *partials) in JOBS.items():
        s.job(name, query, *partials, at=s.rng.choice([0, 0, 5]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the rows")
    parser.add_argument("--speed", type=float, default=1, help="multiplies the link rates")
    args = parser.parse_args()
    s = Strangers(args.seed, args.scale, args.speed)
    tables_and_jobs(s)
    if s.rng.random() < .5:
        s.faults()
    s.write(args.dir)
