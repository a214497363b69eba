#!/usr/bin/env python3
"""Changes a hundredth of a state table each night, and counts the bytes on the links. Needs root and psql.

It first gives each kind of statement once, beside its target: three times the changed rows' bytes, plus 100 kB. Bytes are the kernel's
counts on all links, less the idle cluster's chatter. The table is checked against DuckDB's whenever a line is printed.
"""
import argparse
import json
import random
import statistics
import sys
import tempfile
import time
from pathlib import Path

import sql
from days import Lab
from reads import seconds
from trips import TIMED, WAYS, write_scenario

ROW = """'parcel-' || hash({0}) % 1000000000000 AS id, DATE '2027-01-01' + ({0} % 30)::INTEGER AS day, 'depot-' || hash({0}, {1}) % 1000 AS depot,
    (hash({1}, {0}) % 100000 / 100)::DECIMAL(12, 2) AS price, (hash({0}, {1}, 1) % 1000000000)::BIGINT AS seen"""
TABLES = {
    "divided": "AS SELECT id, max(day) AS day, max(depot) AS depot, max(price) AS price, max(seen) AS seen FROM first GROUP BY id",
    "plain": "AS FROM first",
    "partitioned": "PARTITIONED BY (day) AS FROM first ORDER BY day",
}
UPSERT = "MERGE INTO state s USING news n ON s.id = n.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
DIGEST = "SELECT count(*), coalesce(sum(hash(id, day, depot, price, seen)), 0) FROM {}"
SCAN = "SELECT depot, count(*), sum(price), max(seen), max(id) FROM {} GROUP BY depot"


class Twin:
    """Runs statements on the cluster and in DuckDB."""

    def __init__(self, lab: Lab, root: Path, args: argparse.Namespace) -> None:
        self.lab, self.root, self.args, self.turn = lab, root, args, 0
        self.sites = "abcdefghijklmnop"[:args.sites]
        self.chatter = 0.0  # MB a second
        self.duck("CREATE VIEW t AS FROM 'data/*/t/0.parquet'")

    def duck(self, script: str) -> list[list[str]]:
        return sql.run("ATTACH 'want.db'; USE want;" + script, self.root)

    def sent(self) -> float:
        return sum(self.lab.megabytes().values()) - self.chatter * time.monotonic()

    def timed(self, text: str) -> tuple[float, float]:
        """Gives the MB and the seconds of a statement, from each site and through each client in turn."""
        self.turn += 1
        before, way = self.sent(), WAYS[["sql", "psql"][self.turn % 2]]
        took = seconds(self.lab.run("exec", self.sites[self.turn % len(self.sites)], "--", "bash", "-c", TIMED.format(way), self.lab.braid, text))
        return self.sent() - before, took

    def both(self, text: str) -> tuple[float, float, int]:
        """Also gives the count of rows that changed."""
        changed = int(self.duck(text.replace("PARTITIONED BY (day)", ""))[0][0]) if "VIEW" not in text else len(self.duck(text))
        return *self.timed(text), changed

    def news(self, night: int, one_in: int) -> None:
        self.both(f"CREATE OR REPLACE TABLE news AS SELECT {ROW.format('n', night)} FROM (SELECT DISTINCT v + (hash(hash(v, {night}, 2)) % 20 = 0)::BIGINT * "
                  f"{night} * 1000000000 AS n FROM numbers WHERE hash(hash(v, {night})) % {one_in} = 0)")

    def check(self, after: str) -> None:
        if self.lab.at("a", "sql", DIGEST.format("state")).splitlines()[1] != ",".join(self.duck(DIGEST.format("state"))[0]):
            sys.exit(f"a wrong table after {after}")

    def compactions(self) -> list[dict]:
        jobs = map(json.loads, self.lab.at("a", "jobs", "--json", "--limit", "100").splitlines())
        return [job for job in jobs if int(job.get("priority", 0)) < 0]

    def rest(self) -> None:
        """Lets the compactions run that are due."""
        time.sleep(11)  # two looks of the lead
        while any(job["state"] in ("running", "waiting") for job in self.compactions()):
            time.sleep(.5)

    def read(self, table: str) -> tuple[float, float]:
        """The least seconds and CPU seconds of some scans."""
        figures = []
        for turn in range(5):
            before = self.lab.cpu_seconds()
            took = self.timed(SCAN.format(table) + f" HAVING count(*) FILTER (seen <> {time.time_ns()} + {turn}) > 0")[1]  # so that no map is shared
            figures.append((took, self.lab.cpu_seconds() - before))
        return min(took for took, _ in figures), min(cpu for _, cpu in figures)


def statements(twin: Twin, row_mb: float) -> None:
    rows = twin.args.rows * twin.args.sites
    cases = [
        ("MERGE, 100 rows", rows // 100, UPSERT), ("MERGE, 1%", 100, UPSERT),
        ("MERGE that also deletes", 100, UPSERT + " WHEN NOT MATCHED BY SOURCE AND s.seen % 1000 = 1 THEN DELETE"),
        ("UPDATE FROM, 1%", 100, "UPDATE state s SET price = n.price FROM news n WHERE s.id = n.id"),
        ("DELETE by a subquery, 1%", 100, "DELETE FROM state WHERE id IN (SELECT id FROM news)"),
        ("UPDATE, 1%", 0, "UPDATE state SET price = price + 1 WHERE seen % 100 = 2"), ("DELETE, 1%", 0, "DELETE FROM state WHERE seen % 100 = 3"),
        ("UPDATE, a few rows", 0, f"UPDATE state SET price = 0 WHERE seen % {rows // 3} = 4"),
    ]
    for night, (name, one_in, text) in enumerate(cases, 1000):
        if one_in:
            twin.news(night, one_in)
        if twin.args.explain:
            print(twin.lab.at("a", "sql", "EXPLAIN " + text))
        mb, took, changed = twin.both(text)
        twin.check(name)
        print(f"{name:26} {changed:8} rows {mb:7.3f} MB, target {3 * changed * row_mb + .1:7.3f} {took:5.2f} s", flush=True)


def nights(twin: Twin) -> None:
    figures, began = [], twin.sent()
    for night in range(1, max(twin.args.nights) + 1):
        twin.news(night, 100)
        figures.append(twin.both(UPSERT)[:2])
        if night % 16 == 5:  # about as often as a compaction is due; the statements leave it no time
            twin.rest()
        if night in twin.args.nights:
            twin.check(f"night {night}")
            mb, took = (statistics.median(each) for each in zip(*figures[-8:]))
            done = [job for job in twin.compactions() if job["state"] == "finished"]
            compacted = ", ".join(f"{int(job.get('link_bytes', 0)) / 1e6:.2f} for {int(job['bytes']) / 1e6:.1f}" for job in done[:4])
            print(f"night {night:3}: {mb:.3f} MB, {took:.2f} s (medians of eight); all traffic so far {twin.sent() - began:.0f} MB; the last compactions sent, in MB: {compacted}")
            twin.timed("CREATE OR REPLACE TABLE fresh AS FROM state")
            print("           a scan takes {:.2f} s and {:.2f} CPU s, and of a fresh copy {:.2f} s and {:.2f}".format(*twin.read("state"), *twin.read("fresh")), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--braid", default=str(Path(__file__).parent.parent / "bin/braid"))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--tables", nargs="+", choices=TABLES, default=list(TABLES))
    parser.add_argument("--nights", type=int, nargs="*", default=[], help="those that are measured, in place of the single statements")
    parser.add_argument("--explain", action="store_true", help="print each statement's plan")
    for flag, default in {"rtt": 100, "mbps": 100, "sites": 3, "nodes": 1, "rows": 1_000_000}.items():
        parser.add_argument("--" + flag, type=int, default=default)
    args = parser.parse_args()
    args.rows, args.keys = args.rows // args.sites, 1
    with tempfile.TemporaryDirectory() as scratch:
        root, lab = Path(scratch) / "scenario", Lab(args.braid, Path(scratch))
        write_scenario(root, "abcdefghijklmnop"[:args.sites], args)
        for n, site in enumerate("abcdefghijklmnop"[:args.sites]):
            sql.run(f"COPY (SELECT 0 AS k, range * {args.sites} + {n} + {args.seed} AS v FROM range({args.rows})) TO 'data/{site}/t/0.parquet'", root)
        with lab.up(root):
            twin = Twin(lab, root, args)
            lab.at("a", "policy", "--slices", "off", *(["--replaced", "1s"] if args.nights else []))
            twin.both("CREATE VIEW numbers AS FROM t")
            twin.both(f"CREATE VIEW first AS SELECT {ROW.format('v', 0)} FROM t")
            before = twin.sent()
            time.sleep(5)
            twin.chatter = (twin.sent() - before) / 5
            for name in args.tables:
                twin.both(f"CREATE OR REPLACE TABLE state {TABLES[name]}")
                made = json.loads(lab.at("a", "jobs", "--json", "--limit", "1"))
                print(f"seed {args.seed}, a {name} table of {int(made['bytes']) / 1e6:.1f} MB", flush=True)
                if args.nights:
                    nights(twin)
                else:
                    statements(twin, int(made["bytes"]) / int(made["rows"]) / 1e6)


if __name__ == "__main__":
    main()
