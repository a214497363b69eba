#!/usr/bin/env python3
"""Adds a day to a partitioned table for many nights. On some it compares the bytes and times of a write with those of its query alone. Needs root.

Bytes are the kernel's counts on all links, with the ledger's writes and the cluster's own chatter. The table is checked against DuckDB's.
"""
import argparse
import random
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import sql
from days import Lab, side_by_side
from reads import seconds
from trips import TIMED, WAYS, write_scenario

DIGEST = "SELECT count(*), sum(hash(day, k, n, v)) FROM ({})"


def day_of(night: int) -> str:
    return f"DATE '2020-01-01' + {night}"


def query_of(night: int, table: str = "t") -> str:
    return f"SELECT {day_of(night)} AS day, k, count(*) AS n, sum(hash(v, {night}) % 1000)::BIGINT AS v FROM {table} GROUP BY k"


class Nights:
    def __init__(self, lab: Lab, sites: str, root: Path) -> None:
        self.lab, self.sites, self.root = lab, sites, root
        self.rows = self.digest = 0

    def sent(self) -> float:
        return sum(self.lab.megabytes().values())

    def want(self, query: str) -> list[int]:
        views = "CREATE VIEW t AS FROM 'data/*/t/0.parquet'; CREATE VIEW few AS FROM t WHERE v < 100;"
        return [int(number) for number in sql.run(views + DIGEST.format(query), self.root)[0]]

    def note(self, query: str) -> None:
        rows, digest = self.want(query)
        self.rows, self.digest = self.rows + rows, self.digest + digest

    def fill(self, nights: range, table: str) -> None:
        side_by_side(lambda n: self.lab.at(self.sites[n % len(self.sites)], "sql", f"INSERT INTO daily {query_of(n, table)}"), nights, 8)
        for first in range(0, len(nights), 50):
            self.note(" UNION ALL ".join(query_of(n, table) for n in nights[first:first + 50]))

    def await_compaction(self) -> None:
        """One that is due begins once the table has rested for a minute."""
        seen: list[str] | None = None
        now: list[str] = []
        while seen != now or any("running" in job or "waiting" in job for job in now):
            time.sleep(75)
            seen, now = now, [line for line in self.lab.at(self.sites[0], "jobs").splitlines() if " -1 " in line]  # their priority

    def measure(self, night: int, turns: int) -> None:
        query, one_day = query_of(night), f"FROM daily WHERE day = {day_of(night)}"
        steps = {
            "the query alone": ("submit", query),
            "INSERT": ("sql", f"INSERT INTO daily {query}"),
            "INSERT OVERWRITE": ("sql", f"INSERT OVERWRITE daily PARTITION (day) {query}"),
            "a job on one day": ("sql", DIGEST.format(one_day)),
            "a direct read": ("sql", f"{one_day} AND k = 0"),
        }
        want = ",".join(map(str, self.want(query)))
        took: dict[str, list[float]] = defaultdict(list)
        sent: dict[str, list[float]] = defaultdict(list)
        for turn in range(turns):
            for name, (way, text) in steps.items():
                before, site = self.sent(), self.sites[turn % len(self.sites)]
                printed = self.lab.run("exec", site, "--", "bash", "-c", TIMED.format(WAYS[way]), self.lab.braid, text, f"n{time.time_ns()}")
                sent[name].append(self.sent() - before)
                took[name].append(seconds(printed))
                if name == "a job on one day" and printed.splitlines()[1] != want:
                    sys.exit(f"a wrong day on night {night}")
        self.note(query)
        for name in steps:
            s, t = sent[name], took[name]
            print(f"night {night:4}  {name:17} {statistics.median(s):6.2f} MB ({min(s):.2f} to {max(s):.2f})",
                  f"{sum(s) / sum(sent['the query alone']):5.2f} x  {statistics.median(t):.2f} s ({min(t):.2f} to {max(t):.2f})", flush=True)

    def check(self) -> None:
        began = time.monotonic()
        if self.lab.at(self.sites[0], "sql", DIGEST.format("FROM daily")).splitlines()[1] != f"{self.rows},{self.digest}":
            sys.exit("a wrong table")
        print(f"all {self.rows} rows are right, by a job of {time.monotonic() - began:.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--braid", default=str(Path(__file__).parent.parent / "bin/braid"))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--nights", type=int, nargs="+", default=[10, 400], help="those that are measured")
    parser.add_argument("--small", action="store_true", help="give the other nights few rows, to reach ten years soon")
    for flag, default in {"rtt": 100, "mbps": 100, "sites": 3, "nodes": 1, "rows": 300_000, "keys": 200_000, "turns": 6}.items():
        parser.add_argument("--" + flag, type=int, default=default)
    args = parser.parse_args()
    sites = "abcdefghijklmnop"[:args.sites]
    with tempfile.TemporaryDirectory() as scratch:
        root = Path(scratch) / "scenario"
        write_scenario(root, sites, args)
        lab = Lab(args.braid, Path(scratch))
        with lab.up(root):
            print(f"seed {args.seed}")
            lab.at(sites[0], "sql", "CREATE VIEW few AS FROM t WHERE v < 100")
            lab.at(sites[0], "sql", f"CREATE TABLE daily PARTITIONED BY (day) AS {query_of(0)} LIMIT 0")
            nights, last = Nights(lab, sites, root), 0
            for night in sorted(args.nights):
                before, between = nights.sent(), range(last + 1, night)
                nights.fill(between, "few" if args.small else "t")
                inserted = nights.sent()
                nights.await_compaction()
                print(f"{len(between)} nights sent {inserted - before:.1f} MB, and then {nights.sent() - inserted:.1f} MB went while compaction caught up")
                nights.measure(night, args.turns)
                nights.check()
                last = night


if __name__ == "__main__":
    main()
